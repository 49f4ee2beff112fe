// Detects lost receipts that a copy of the outbox has replaced by delivering the messages again.
#pragma once

#include "wire/attach.hpp"

namespace pullwire {

/// Removes the ranges of `mark` that precede its last kMaxMarkRangeCount.
void truncate_mark(PendingMark& mark);

/// Appends `mark` to those of one stream, which lose its sequences. At the limits, which bound the
/// size of the row, only evidence is dropped, so no false loss is found.
void add_pending_mark(std::vector<PendingMark>& marks, PendingMark mark);

/// Returns those of `confirmed` whose outcomes the outbox of `request` has from receipts that the
/// store has lost, and removes them from all marks, so that each loss is found once.
IntervalSet take_replaced_sequences(std::vector<PendingMark>& marks, const IntervalSet& confirmed,
                                    const AttachRequest& request);

}  // namespace pullwire
