// Finds how much of the receiver's outcome log the outbox has synced.
#pragma once

#include "sender/messages/send_queue.hpp"

namespace pullwire {

/// Notes an index with the sequences received until then, and waits for those to be completed.
class OutcomeSyncTracker {
 public:
  void add_outcomes(const SendQueue& queue, SequenceRange sequences);
  /// Returns ConnectionStatusFrame::synced_outcome_index. Every run below `outcome_index` has been
  /// added.
  std::uint64_t update_synced_index(const SendQueue& queue, std::uint64_t outcome_index);

 private:
  std::uint64_t synced_index_ = 0;
  /// One past the highest sequence that was found completed above the queue's first.
  std::uint64_t synced_end_ = 0;
  std::uint64_t awaited_index_ = 0;
  IntervalSet awaited_sequences_;
  /// Those that were added after `awaited_index_` was noted.
  IntervalSet later_sequences_;
};

}  // namespace pullwire
