// One connection's messages without an outcome, and which of their bytes are still to be sent.
#pragma once

#include <optional>

#include "base/ring_buffer.hpp"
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
  Instant submit_time;
  bool is_ordered = true;
  /// Whether a receiver may have handed it over in an earlier session or run.
  bool may_repeat = false;
  State state = State::pending;

  /// Whether its last byte was transmitted in the current session.
  bool was_transmitted = false;
  std::uint32_t size = 0;
  std::uint32_t unordered_run = 0;
  /// The most payload bytes that one of its frames has carried.
  std::uint32_t max_fragment_size = 0;
  std::uint64_t position = 0;
};

/// Messages are laid end to end in a space of positions: kHeaderPositions for the frame header,
/// then one per payload byte. A packet carries one interval of positions, on any path.
class SendQueue {
 public:
  static constexpr std::uint64_t kHeaderPositions = 16;

  explicit SendQueue(std::uint64_t first_sequence)
      : first_sequence_(first_sequence), stored_sequence_(first_sequence) {}

  /// Returns the sequence of the oldest message that is not completed.
  std::uint64_t get_first_sequence() const { return first_sequence_; }
  std::uint64_t get_stored_sequence() const { return stored_sequence_; }
  std::uint64_t get_next_sequence() const { return first_sequence_ + messages_.size(); }
  /// Returns whether a stored message is not completed.
  bool has_stored_messages() const { return first_sequence_ < stored_sequence_; }
  OutgoingMessage& get_message(std::uint64_t sequence) {
    return messages_[sequence - first_sequence_];
  }
  const OutgoingMessage& get_message(std::uint64_t sequence) const {
    return messages_[sequence - first_sequence_];
  }
  /// Returns where `sequence` starts; sequences outside the queue map to its ends.
  std::uint64_t get_position(std::uint64_t sequence) const;

  void push_message(OutgoingMessage message);
  /// Makes the oldest message that is not yet stored sendable.
  void mark_next_stored();
  /// Stops sending the message and frees its payload.
  void mark_answered(std::uint64_t sequence);
  void mark_completed(std::uint64_t sequence);

  /// Returns how many positions below `end_position` wait to be sent.
  std::uint64_t count_unsent(std::uint64_t end_position) const;
  /// Returns when the oldest message with such a position was submitted, or kNever.
  Instant find_oldest_unsent_time(std::uint64_t end_position);
  /// Returns the header fields of the frame at `offset` of the message.
  DataFrame make_frame(std::uint64_t sequence, std::uint32_t offset) const;
  /// Fills `writer` with data frames from below `end_position`, and returns their positions.
  /// Appends to `finished_sequences` the messages whose last byte it writes for the first time.
  Interval write_data_frames(ByteWriter& writer, std::uint64_t end_position,
                             std::vector<std::uint64_t>& finished_sequences);
  void mark_acked(Interval positions);
  /// Queues the unacked part of `positions` ahead of new data, and returns its size.
  std::uint64_t mark_lost(Interval positions);
  /// Forgets that anything from `sequence` on was sent or acked.
  void rewind_to(std::uint64_t sequence);
  /// With `was_drained`, the receiver handed over no message that is still pending.
  void end_session(bool was_drained);

  /// Returns whether the receiver has all bytes of a stored message, or had them.
  bool is_acked(std::uint64_t sequence) const;

 private:
  Interval get_positions(std::uint64_t sequence) const;
  std::uint64_t find_sequence(std::uint64_t position);

  RingBuffer<OutgoingMessage> messages_;
  std::uint64_t first_sequence_;
  std::uint64_t stored_sequence_;
  std::uint64_t end_position_ = 0;
  std::uint32_t unordered_run_ = 0;
  /// The end of the last stored ordered message.
  std::uint64_t ordered_end_position_ = 0;
  /// Caches the result of `find_sequence`.
  std::uint64_t cursor_sequence_ = 0;
  /// Retransmissions, and short messages that overtake a long one.
  IntervalSet urgent_;
  IntervalSet unsent_;
  IntervalSet acked_;
};

}  // namespace pullwire
