// Decides which of a session's messages get memory, and takes it back from a stalled sender.
#pragma once

#include "base/ring_buffer.hpp"
#include "receiver/reassembly.hpp"

namespace pullwire {

/// While memory is plentiful the window is open, and a message is admitted when its first frame
/// arrives. Otherwise the sender lists its messages' sizes and waits for the budget's round robin.
/// A frame that finds no room is trimmed: the receiver revokes the window, which voids the packet
/// acks from there on, and pulls the message later.
class Admission {
 public:
  Admission(Instant now, ShardContext& context, SenderRecord& sender, Reassembly& reassembly);
  ~Admission() { release_slow_charge(); }
  Admission(const Admission&) = delete;
  Admission& operator=(const Admission&) = delete;

  /// Sets the memory fields of `window`, which the sender is about to be told.
  void fill_window(Instant now, WindowFrame& window);
  /// Returns whether the sender was told something that no longer holds and should hear so now.
  bool is_window_outdated() const;
  /// Returns whether messages wait for memory that has not been requested from the budget.
  bool needs_request() const { return !waiting_sizes_.empty() && !has_request_; }

  void handle_status(const StatusFrame& status);
  /// Ignores entries at or above `end_sequence`.
  void handle_waiting_list(const WaitingFrame& frame, std::uint64_t end_sequence);
  /// For a frame whose message has no memory. Returns whether the frame can now be added.
  bool admit_on_arrival(Instant now, const DataFrame& frame);

  /// Returns the bytes to request from the budget, or 0.
  std::uint64_t take_request(Instant now, Instant receive_time);
  /// Admits waiting messages against `bytes` that the budget reserved; returns their total size.
  std::uint64_t apply_grant(std::uint64_t bytes);

  /// Revokes reservations that make too little progress while others wait for memory.
  /// `credit_limit` is the session's cumulative link credit.
  void check_progress(Instant now, std::uint64_t credit_limit);
  void revoke_from(std::uint64_t sequence);

 private:
  bool is_suspended() const;
  bool should_open() const;
  /// Returns whether the sender's quota and its bound on incomplete messages leave room.
  bool fits_sender_limits(std::uint64_t charge) const;
  void drop_admitted_entries();
  /// Fails while the session holds a charge already.
  bool try_charge_slow_pool(Instant now, std::uint64_t bytes);
  void release_slow_charge();

  ShardContext& context_;
  SenderRecord& sender_;
  Reassembly& reassembly_;
  Duration round_trip_time_{};

  std::uint64_t epoch_ = 0;
  std::uint64_t echoed_epoch_ = 0;
  std::uint64_t revoked_sequence_ = 0;
  /// What the sender was last told, and since when it has been told "closed".
  std::uint64_t told_epoch_ = 0;
  bool was_told_open_ = false;
  Instant closed_time_;

  /// The sizes of the messages from `waiting_sequence_` on.
  RingBuffer<std::uint32_t> waiting_sizes_;
  std::uint64_t waiting_sequence_ = 0;
  bool has_request_ = false;

  /// The state at the start of the current measurement of progress.
  Instant progress_time_;
  std::uint64_t progress_bytes_ = 0;
  std::uint64_t progress_credit_limit_ = 0;
  std::uint64_t progress_admitted_sequence_ = 0;
  std::uint32_t stall_count_ = 0;
  bool is_slow_ = false;
  std::uint64_t slow_charge_ = 0;
  Instant slow_charge_time_;
  /// The first refusal by the slow pool since the last charge.
  Instant slow_wait_start_ = kNever;
};

}  // namespace pullwire
