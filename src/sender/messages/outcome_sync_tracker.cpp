#include "sender/messages/outcome_sync_tracker.hpp"

namespace pullwire {

void OutcomeSyncTracker::add_outcomes(const SendQueue& queue, SequenceRange sequences) {
  // All sequences beyond the queue form one range, so that a receiver cannot grow the set.
  later_sequences_.insert({std::min(sequences.begin, queue.get_next_sequence()), sequences.end});
}

std::uint64_t OutcomeSyncTracker::update_synced_index(const SendQueue& queue,
                                                      std::uint64_t outcome_index) {
  while (synced_index_ != outcome_index) {
    if (synced_index_ == awaited_index_) {
      awaited_index_ = outcome_index;
      std::swap(awaited_sequences_, later_sequences_);
    }
    std::uint64_t end = queue.get_first_sequence();
    for (const Interval& range : awaited_sequences_) {
      end = std::max(end, range.begin);
      while (end < std::min(range.end, queue.get_next_sequence()) &&
             queue.get_message(end).state == OutgoingMessage::State::completed) {
        synced_end_ = std::max(synced_end_, ++end);
      }
      if (end < range.end) {
        break;
      }
    }
    awaited_sequences_.erase({0, end});
    if (!awaited_sequences_.empty()) {
      break;
    }
    synced_index_ = awaited_index_;
  }
  return synced_end_ > queue.get_first_sequence() ? synced_index_ : 0;
}

}  // namespace pullwire
