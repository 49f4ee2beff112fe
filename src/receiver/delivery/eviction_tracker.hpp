// The messages of one ownership that were dropped from memory, and when each is pulled again.
#pragma once

#include <map>
#include <optional>

#include "receiver/delivery/delivery.hpp"

namespace pullwire {

/// The sender takes an evicted message for received until it is pulled. The first evicted ordered
/// message is the *head*. If the head has been released for long, it is pulled alone, and its
/// successors follow only once it is settled or held.
class EvictionTracker {
 public:
  /// Each kind also pulls the unordered messages that are due.
  enum class PullKind : std::uint8_t { unordered, head, all_ordered };

  void add_message(const Delivery& delivery);
  /// Returns whether it has removed the last evicted message.
  bool remove_messages(SequenceRange sequences);
  void record_verdicts(Instant now, const StreamId& stream_id, SequenceRange sequences);
  bool has_messages() const { return !sequences_.empty() || head_; }
  std::optional<std::uint64_t> get_head_ticket() const {
    return head_ ? std::optional(head_->ticket) : std::nullopt;
  }
  /// Returns the head if it was pulled alone and has no verdict yet.
  std::optional<MessageId> find_pulled_head() const {
    return head_id_ && !sequences_.contains(head_id_->sequence) ? head_id_ : std::nullopt;
  }
  /// Delays the pull of the head's successors.
  void postpone_successors(Instant now);

  /// The connection has no incomplete message below `complete_sequence`.
  void record_progress(Instant now, std::uint64_t received_bytes, std::uint64_t complete_sequence);
  bool has_due_messages(Instant now) const { return is_head_due(now) || has_due_unordered(now); }
  /// Requires `has_due_messages`. Returns nothing if the pull must wait.
  std::optional<PullKind> select_pull(Instant now, bool has_waiting_unordered,
                                      std::optional<std::uint64_t> oldest_partial);
  /// These remove and return the sequences to pull. Unless `kind` is `unordered`, first evict the
  /// head's successors.
  IntervalSet take_due_sequences(Instant now, PullKind kind);
  IntervalSet take_all_sequences();
  /// `admitted_sequence` is that of the connection before the pull.
  void record_pull(Instant now, std::uint64_t admitted_sequence);

 private:
  bool is_head_due(Instant now) const { return head_ && now >= head_->due_time; }
  bool has_due_unordered(Instant now) const {
    return !unordered_.empty() && now >= unordered_.begin()->first;
  }

  IntervalSet sequences_;
  /// Once the head has been pulled alone, its due time is that of its successors.
  std::optional<RetryState> head_;
  /// Set until the head has a verdict.
  std::optional<MessageId> head_id_;
  /// The unordered sequences by due time. One that has left `sequences_` was cancelled.
  std::multimap<Instant, std::uint64_t> unordered_;
  /// The partial message whose completion the due messages wait for.
  std::optional<std::uint64_t> awaited_sequence_;
  /// When the latest pull began, and what had been admitted then; 0 once that is complete again.
  Instant pull_time_;
  std::uint64_t pulled_end_sequence_ = 0;
  /// The connection's received bytes, and when they last changed.
  std::uint64_t received_bytes_ = 0;
  Instant progress_time_;
  Instant next_pull_time_ = Instant::min();
};

}  // namespace pullwire
