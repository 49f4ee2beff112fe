// One connection's messages that are only in the outbox, behind those in its SendQueue.
#pragma once

#include <deque>
#include <map>

#include "sender/messages/send_queue.hpp"
#include "store/outbox/outbox_store.hpp"

namespace pullwire {

/// Keeps ranges, so that its size does not depend on the number of messages.
class MessageBacklog {
 public:
  /// Recovered messages are flagged, and count as submitted at `now`. The first one was submitted
  /// at `original_time`.
  MessageBacklog(Instant now, const RecoveredConnection& recovered, Instant original_time);

  bool empty() const { return sequences_.empty(); }
  bool contains(std::uint64_t sequence) const { return sequences_.contains(sequence); }
  /// These four require a message.
  std::uint64_t get_first_sequence() const { return sequences_.front().begin; }
  Instant get_first_submit_time() const { return time_marks_.front().time; }
  /// Returns the `original_submit_time` of the first message. Until a read has reached it, that may
  /// be the time of an earlier message.
  Instant get_first_original_time() const {
    return get_first_sequence() < recovered_end_sequence_
               ? min_original_time_
               : std::max(min_original_time_, get_first_submit_time());
  }
  /// Returns whether the first message is a cancellation, which has no payload to read.
  bool is_first_cancelled() const { return cancelled_.contains(get_first_sequence()); }
  /// Returns whether it has more than cancellations below `end_sequence`.
  bool has_message_below(std::uint64_t end_sequence) const {
    return sequences_.subtract(cancelled_).find_first({0, end_sequence}).has_value();
  }
  /// Returns the sequences for which no outcome has arrived.
  IntervalSet get_unanswered_sequences() const { return sequences_.subtract(answered_); }

  void add_message(Instant now, std::uint64_t sequence);
  /// No message that is left has an `original_submit_time` before `time`.
  void raise_original_time(Instant time) {
    min_original_time_ = std::max(min_original_time_, time);
  }
  void cancel_message(std::uint64_t sequence) { cancelled_.insert_value(sequence); }
  void erase_message(std::uint64_t sequence) { sequences_.erase({sequence, sequence + 1}); }
  /// Keeps outcomes until their messages, whose tags they need, have been read. Returns false if
  /// it has no room for a part of `run`.
  bool add_outcomes(const OutcomeRun& run, std::uint64_t stored_sequence);
  /// Removes the first message, and sets the submit time and the flag of `message`, which has its
  /// tag. Returns its outcome, if that has arrived.
  std::optional<OutcomeRun> take_first_message(OutgoingMessage& message);

  // These may flag more messages than they are asked to.
  void flag_sequences(Interval sequences);
  /// Flags the messages below `end_sequence` that were submitted until `time`.
  void flag_submitted_messages(Instant time, std::uint64_t end_sequence);
  /// Flags the present messages whose tags are at most `ceiling`.
  void flag_tags_through(std::uint64_t ceiling);

 private:
  /// No message from `sequence` on was submitted before `time`.
  struct TimeMark {
    std::uint64_t sequence;
    Instant time;
  };

  IntervalSet sequences_;
  IntervalSet cancelled_;
  IntervalSet flagged_;
  std::deque<TimeMark> time_marks_;
  Duration mark_spacing_{};
  std::uint64_t recovered_end_sequence_;
  Instant min_original_time_;
  std::uint64_t flagged_tag_ceiling_ = 0;
  std::uint64_t flagged_tag_end_sequence_ = 0;
  IntervalSet answered_;
  /// The outcomes of `answered_`, by the end of their sequences.
  std::map<std::uint64_t, OutcomeRun> outcomes_;
};

}  // namespace pullwire
