#include "receiver/delivery/eviction_tracker.hpp"

#include <utility>

#include "receiver/delivery/retry_schedule.hpp"
#include "wire/frames.hpp"

namespace pullwire {
namespace {

constexpr Duration kMaxPullPause = 5s;
/// Replaces kMaxPullPause while bytes keep arriving.
constexpr Duration kMaxBusyPullPause = 20s;
/// The successors of a message that was pulled alone follow once it has been held for this long.
constexpr Duration kMaxHeadHoldTime = 2s;
/// A window lists the ranges between those of a pull, and of the incomplete messages.
constexpr std::size_t kMaxPulledRanges = kMaxKeptRanges / 2;

}  // namespace

void EvictionTracker::add_message(const Delivery& delivery) {
  const RetryState& retry = delivery.retry;
  if (!delivery.is_ordered) {
    unordered_.emplace(retry.due_time, delivery.id.sequence);
  } else if (!head_ || retry.ticket <= head_->ticket) {
    head_ = retry;
    head_id_ = delivery.id;
  }
  sequences_.insert_value(delivery.id.sequence);
}

bool EvictionTracker::remove_messages(SequenceRange sequences) {
  if (!sequences_.find_first(sequences)) {
    return false;
  }
  sequences_.erase(sequences);
  if (sequences_.empty()) {
    unordered_.clear();
  }
  return sequences_.empty();
}

void EvictionTracker::record_verdicts(Instant now, const StreamId& stream_id,
                                      SequenceRange sequences) {
  if (head_id_ && head_id_->stream_id == stream_id && head_id_->sequence >= sequences.begin &&
      head_id_->sequence < sequences.end) {
    head_id_.reset();
    head_->due_time = now;
  }
}

void EvictionTracker::postpone_successors(Instant now) {
  head_->due_time = now + kMaxHeadHoldTime;
}

void EvictionTracker::record_progress(Instant now, std::uint64_t received_bytes,
                                      std::uint64_t complete_sequence) {
  if (std::exchange(received_bytes_, received_bytes) != received_bytes) {
    progress_time_ = now;
  }
  if (complete_sequence < pulled_end_sequence_) {
    next_pull_time_ = now + std::min(2 * (now - pull_time_), kMaxBusyPullPause);
  } else {
    pulled_end_sequence_ = 0;
  }
}

std::optional<EvictionTracker::PullKind> EvictionTracker::select_pull(
    Instant now, bool has_waiting_unordered, std::optional<std::uint64_t> oldest_partial) {
  // Admission starts at the lowest sequence, so new messages get memory only between two pulls.
  // A held message can stall a pull indefinitely, so kMaxPullPause counts from the last progress.
  // A pull behind a rate cap can take minutes, so the head's wait has a limit of its own.
  if (now < std::min(next_pull_time_, progress_time_ + kMaxPullPause) &&
      (!is_head_due(now) || (has_waiting_unordered && is_long_blocker(now, *head_) &&
                             now < head_->due_time + kMaxBusyPullPause))) {
    return std::nullopt;
  }
  // A pull restarts the partial messages behind the first evicted one, so one completes before it.
  if (oldest_partial &&
      oldest_partial <=
          std::exchange(awaited_sequence_, oldest_partial).value_or(*oldest_partial)) {
    return std::nullopt;
  }
  if (!is_head_due(now)) {
    return PullKind::unordered;
  }
  // Only a message that has been handed over keeps its ticket, and so passes the eviction's
  // blocker.
  return head_id_ && !find_pulled_head() && head_->delivery_count != 0 &&
                 is_long_blocker(now, *head_) && sequences_.count_values() > 1
             ? PullKind::head
             : PullKind::all_ordered;
}

IntervalSet EvictionTracker::take_due_sequences(Instant now, PullKind kind) {
  IntervalSet due;
  if (kind == PullKind::head) {
    due.insert_value(head_id_->sequence);
    postpone_successors(now);
  } else if (kind == PullKind::all_ordered) {
    head_.reset();
    head_id_.reset();
    due = sequences_;
    for (const auto& [due_time, sequence] : unordered_) {
      due.erase({sequence, sequence + 1});
    }
  }
  while (has_due_unordered(now) && due.size() < kMaxPulledRanges) {
    const std::uint64_t sequence = unordered_.extract(unordered_.begin()).mapped();
    if (sequences_.contains(sequence)) {
      due.insert_value(sequence);
    }
  }
  sequences_ = sequences_.subtract(due);
  awaited_sequence_.reset();
  return due;
}

IntervalSet EvictionTracker::take_all_sequences() {
  head_.reset();
  head_id_.reset();
  unordered_.clear();
  awaited_sequence_.reset();
  return std::exchange(sequences_, {});
}

void EvictionTracker::record_pull(Instant now, std::uint64_t admitted_sequence) {
  pull_time_ = progress_time_ = now;
  pulled_end_sequence_ = admitted_sequence;
}

}  // namespace pullwire
