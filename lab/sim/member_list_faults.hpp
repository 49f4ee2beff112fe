// Random edits of the member list in a world with lanes.
#pragma once

#include <map>

#include "lab/sim/world.hpp"

namespace pullwire::sim {

/// Schedules edits until the world heals, and counts them in `counts`. A restore of the database or
/// of an outbox then brings an earlier list back.
void schedule_list_edits(SeededSource random, World& world,
                         std::map<std::string, std::uint64_t>& counts);

/// May pause members for good, whether they are listed or not. The first seed keeps running.
void retire_members(SeededSource random, World& world);

}  // namespace pullwire::sim
