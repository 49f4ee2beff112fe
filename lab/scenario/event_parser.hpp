// Reads `[[events]]` tables and path keys.
#pragma once

#include "lab/scenario/scenario.hpp"
#include "lab/scenario/table_reader.hpp"

namespace pullwire::lab {

inline constexpr std::size_t kMaxPathCount = 8;
inline constexpr std::size_t kMaxEventCount = 1000;

/// Reads the path keys that `table` has, drawing each `[low, high]` from `random`.
PathChange draw_path_keys(TableReader& table, SeededRandom random);

/// Reads the event with `index` in file order, and appends it and its repetitions to `scenario`,
/// which has its duration, gateways and aggregators.
void append_event(TableReader& table, std::size_t index, Scenario& scenario);

}  // namespace pullwire::lab
