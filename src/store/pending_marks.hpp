// Detects lost receipts that a copy of the outbox has replaced by delivering the messages again.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/interval_set.hpp"

namespace pullwire {

/// Sequences of one stream that had no verdict at an attach. Every later reply has `id`. So an
/// outbox that has one of their outcomes, but not `id`, got it from a receipt that the store lost.
struct PendingMark {
  std::uint32_t id = 0;
  IntervalSet sequences;
};

/// Appends `mark`. At the limits, which bound the size of the row, only
/// evidence is dropped, so no false loss is found.
void add_pending_mark(std::vector<PendingMark>& marks, PendingMark mark);

/// Returns those of `confirmed` that are in a mark whose id is not among `known_ids`, and removes
/// them from all marks, so that each loss is found once.
IntervalSet take_replaced_sequences(std::vector<PendingMark>& marks, const IntervalSet& confirmed,
                                    const std::set<std::uint32_t>& known_ids);

}  // namespace pullwire
