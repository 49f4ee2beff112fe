// One connection's messages without an outcome, and which of their bytes are still to be sent.
#pragma once

#include <optional>

#include "base/ring_buffer.hpp"
#include "store/outbox/fingerprint_copies.hpp"
#include "wire/data_extensions.hpp"
#include "wire/frames.hpp"

namespace pullwire {

struct OutgoingMessage {
  enum class State : std::uint8_t {
    pending,
    /// The outcome is known but not yet in the outbox.
    answered,
    completed,
  };

  SharedPayload payload;
  std::uint64_t tag = 0;
  /// A recovered message counts as submitted at the start.
  Instant submit_time;
  /// For statistics: the submit time even if it precedes the start, and the size before
  /// compression, even if the message was cancelled or damaged before it was read.
  Instant original_submit_time;
  std::uint32_t original_size = 0;
  bool is_ordered = true;
  /// Whether a receiver may have handed it over in an earlier session or run.
  bool may_repeat = false;
  State state = State::pending;
  /// Tells the receiver to skip the sequence, and has no payload.
  bool is_cancelled = false;
  /// Its outcome is not reported to the application.
  bool is_silent = false;
  Cancellation cancellation = Cancellation::none;
  /// These two are as in StoredMessage.
  bool has_headers = false;
  std::uint64_t expiry_time = 0;
  /// The queue sets its `previous_value`.
  MessageFingerprint fingerprint;
  /// Caches the CRC-32C of `payload` for one transmission.
  mutable std::optional<std::uint32_t> checksum;

  /// Whether its last byte was transmitted in the current session.
  bool was_transmitted = false;
  /// Whether its payload is only in the outbox.
  bool is_unloaded = false;
  std::uint32_t size = 0;
  std::uint32_t unordered_run = 0;
  /// The most payload bytes that one of its frames has carried.
  std::uint32_t max_fragment_size = 0;
  std::uint64_t sequence = 0;
  std::uint64_t position = 0;
  /// As in DataFrame.
  std::uint32_t saved_size = 0;

  /// Returns the bytes of its payload that count against `send_buffer`.
  std::uint64_t get_buffered_size() const { return is_cancelled || is_unloaded ? 0 : size; }
};

/// Messages are laid end to end in a space of positions: kHeaderPositions for the frame header,
/// then one per payload byte. A packet carries one interval of positions, on any path.
/// Its memory follows the number of messages without an outcome, however old the first one is.
class SendQueue {
 public:
  static constexpr std::uint64_t kHeaderPositions = 27;

  explicit SendQueue(std::uint64_t first_sequence, Priority priority = Priority::normal)
      : priority_(priority), stored_sequence_(first_sequence), next_sequence_(first_sequence) {}

  Priority get_priority() const { return priority_; }

  /// Returns the sequence of the oldest message that is not completed.
  std::uint64_t get_first_sequence() const {
    return messages_.empty() ? next_sequence_ : messages_.front().sequence;
  }
  std::uint64_t get_stored_sequence() const { return stored_sequence_; }
  std::uint64_t get_next_sequence() const { return next_sequence_; }
  /// Returns one past the highest sequence that a frame has named.
  std::uint64_t get_announced_sequence() const { return announced_sequence_; }
  void mark_announced(std::uint64_t end_sequence) {
    announced_sequence_ = std::max(announced_sequence_, end_sequence);
  }
  /// The messages from `first_sequence` on have got identities that no receiver knows.
  void reset_announced(std::uint64_t first_sequence) { announced_sequence_ = first_sequence; }
  /// Returns whether the latest pending unordered message has yet to be admitted or acked.
  bool has_waiting_unordered(std::uint64_t admitted_sequence) const {
    return has_later_unordered() ||
           (!unordered_.empty() &&
            (unordered_.back().end > admitted_sequence || !is_acked(unordered_.back().end - 1)));
  }
  /// Returns whether an unordered message has yet to enter the queue.
  bool has_later_unordered() const { return unordered_end_ > next_sequence_; }
  /// `end_sequence` is one past the connection's last unordered message.
  void set_unordered_end(std::uint64_t end_sequence) { unordered_end_ = end_sequence; }
  /// The `max_message_size` of the latest receiver.
  std::uint64_t get_receiver_size_limit() const { return receiver_size_limit_; }
  void set_receiver_size_limit(std::uint64_t size) { receiver_size_limit_ = size; }
  /// One past the last message that a durable outbox has accepted, in the backlog too; else 0.
  std::uint64_t get_accepted_sequence() const { return accepted_sequence_; }
  void set_accepted_sequence(std::uint64_t sequence) { accepted_sequence_ = sequence; }
  /// Returns whether a stored message is not completed.
  bool has_stored_messages() const { return get_first_sequence() < stored_sequence_; }
  /// A sequence that the queue does not hold reads as a completed message of size 0.
  const OutgoingMessage& get_message(std::uint64_t sequence) const;
  /// Returns the fingerprint of a message that the queue holds or has compacted away, or 0.
  std::uint32_t get_fingerprint(std::uint64_t sequence) const;
  /// Returns the first message in `sequences` that is pending, or null. Any change of the queue
  /// invalidates it.
  OutgoingMessage* find_pending_message(Interval sequences);
  /// Calls `visit` for each pending message in `sequences`. It must not change the queue.
  template <typename Visit>
  void visit_pending_messages(Interval sequences, const Visit& visit) {
    for (std::size_t index = find_index(sequences.begin);
         index < messages_.size() && messages_[index].sequence < sequences.end; ++index) {
      if (messages_[index].state == OutgoingMessage::State::pending) {
        visit(messages_[index]);
      }
    }
  }
  IntervalSet get_pending_sequences() const;
  /// Returns the first message that will still get a completion, or null.
  const OutgoingMessage* find_unreported_message() const;
  bool has_unreported_message(std::uint64_t end_sequence) const {
    const OutgoingMessage* message = find_unreported_message();
    return message != nullptr && message->sequence < end_sequence;
  }
  /// Returns where `sequence` starts; sequences outside the queue map to its ends.
  std::uint64_t get_position(std::uint64_t sequence) const;

  void push_message(OutgoingMessage message);
  /// Counts the sequences up to `sequence` as completed. All messages must be stored.
  void skip_to(std::uint64_t sequence);
  /// Stops sending the message and frees its payload. Without a `cause` it must not be stored yet,
  /// becomes silent, and is announced when it is stored.
  void cancel_message(std::uint64_t sequence, Cancellation cause = Cancellation::none);
  /// Lets the receiver hear of a cancelled message, if the queue has it and it is pending.
  void announce_cancellation(std::uint64_t sequence);
  bool has_unsent_cancellations() const { return !unsent_cancellations_.empty(); }
  /// Writes as many of those as fit.
  void write_cancel_frames(ByteWriter& writer, ConnectionId connection_id);
  void repeat_cancellations() { unsent_cancellations_ = cancellations_; }
  /// No cancel frame will name both `sequence` and its predecessor.
  void mark_stream_start(std::uint64_t sequence) { stream_starts_.insert_value(sequence); }
  /// Makes the oldest message that is not yet stored sendable.
  void mark_next_stored();
  /// Stops sending the message and frees its payload.
  void mark_answered(std::uint64_t sequence);
  void mark_completed(std::uint64_t sequence);

  /// Frees the payload of a stored, pending message.
  void unload_payload(std::uint64_t sequence);
  /// Without a `payload`, the message is cancelled as damaged.
  void reload_payload(std::uint64_t sequence, std::optional<SharedPayload> payload);
  /// Returns the first stored, pending message from `sequence` on that is not unloaded, or null.
  const OutgoingMessage* find_loaded_message(std::uint64_t sequence);
  bool has_unloaded_messages() const { return !unloaded_.empty(); }
  /// Returns the unloaded messages that must be sent. Nothing may be sent from the first one on.
  const IntervalSet& get_missing_payloads() const { return missing_payloads_; }
  /// As in the latest ConnectionWindowFrame.
  bool is_throttled() const { return is_throttled_; }
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }

  /// Returns how many positions below `end_position` wait to be sent.
  std::uint64_t count_unsent(std::uint64_t end_position) const;
  /// Returns when the oldest message with such a position was submitted, or kNever.
  Instant find_oldest_unsent_time(std::uint64_t end_position) const;
  /// Returns the header fields of the frame at `offset` of the message.
  DataFrame make_frame(std::uint64_t sequence, std::uint32_t offset) const;
  /// The frames state the lifetime of their messages from `time`, which is like an `expiry_time`.
  void set_expiry_clock(Instant now, std::uint64_t time) {
    expiry_clock_ = time;
    expiry_clock_time_ = now;
  }
  /// The frames count each lifetime from `time`, which is the zero of the session clock.
  void set_session_start_time(Instant time) { session_start_time_ = time; }
  /// Fills `writer` with data frames from below `end_position`, and returns their positions.
  /// Appends to `finished_sequences` the messages whose last byte it writes for the first time.
  Interval write_data_frames(ByteWriter& writer, std::uint64_t end_position,
                             std::vector<std::uint64_t>& finished_sequences);
  void mark_acked(Interval positions);
  /// Queues the unacked part of `positions` ahead of new data, and returns its size.
  std::uint64_t mark_lost(Interval positions);
  /// Forgets that anything from `sequence` on was sent or acked, except the acked messages of
  /// `kept_sequences`. A flagged one of those counts as acked, if it has been announced.
  void rewind_to(std::uint64_t sequence, const IntervalSet& kept_sequences = {});
  /// With `was_drained`, the receiver handed over no message that is still pending.
  void end_session(bool was_drained);

  /// Returns whether the receiver has all bytes of a stored message, or had them.
  bool is_acked(std::uint64_t sequence) const;

 private:
  /// Knows the number of its values, which every send and every packet asks for.
  class PositionSet {
   public:
    const IntervalSet& get_intervals() const { return intervals_; }
    std::uint64_t get_count() const { return count_; }
    std::uint64_t count_within(Interval positions) const;
    std::uint64_t insert(Interval positions);
    void erase(Interval positions);

   private:
    IntervalSet intervals_;
    std::uint64_t count_ = 0;
  };

  /// Returns the index of the first message whose sequence is at least `sequence`.
  std::size_t find_index(std::uint64_t sequence) const;
  std::size_t find_index_at_position(std::uint64_t position) const;
  OutgoingMessage& access_message(std::uint64_t sequence);
  void erase_unloaded(std::uint64_t sequence);
  /// The frame's extensions are valid until the next call. Unless it `is_whole_message`, they have
  /// the checksum by which the receiver rejects fragments of two runs of a reverted sender.
  DataFrame make_message_frame(const OutgoingMessage& message, std::uint32_t offset,
                               bool is_whole_message) const;

  Priority priority_;
  std::uint64_t expiry_clock_ = 0;
  Instant expiry_clock_time_;
  Instant session_start_time_;
  mutable ExtensionBuffer extension_buffer_{};
  /// In sequence order. Completed ones are removed from the front at once, and otherwise in bulk.
  RingBuffer<OutgoingMessage> messages_;
  std::size_t completed_count_ = 0;
  /// Where `find_unreported_message` continues.
  mutable std::uint64_t unreported_sequence_ = 0;
  FingerprintCopies compacted_fingerprints_;
  OutgoingMessage absent_message_{.state = OutgoingMessage::State::completed};
  std::uint64_t stored_sequence_;
  std::uint64_t next_sequence_;
  std::uint64_t announced_sequence_ = 0;
  std::uint64_t end_position_ = 0;
  std::uint32_t unordered_run_ = 0;
  /// Of the message before `next_sequence_`.
  std::uint32_t last_fingerprint_ = 0;
  /// The end of the last stored ordered message.
  std::uint64_t ordered_end_position_ = 0;
  /// The message of the last data frame.
  std::uint64_t cursor_sequence_ = 0;
  /// Retransmissions, and short messages that overtake a long one.
  PositionSet urgent_;
  PositionSet unsent_;
  IntervalSet acked_;
  IntervalSet unloaded_;
  IntervalSet missing_payloads_;
  bool is_throttled_ = false;
  std::uint64_t unordered_end_ = 0;
  std::uint64_t accepted_sequence_ = 0;
  std::uint64_t receiver_size_limit_ = kMessageSizeLimit;
  /// The sequences of the stored unordered messages that are pending.
  IntervalSet unordered_;
  /// The sequences of the announced cancellations without an outcome.
  IntervalSet cancellations_;
  IntervalSet unsent_cancellations_;
  IntervalSet stream_starts_;
};

}  // namespace pullwire
