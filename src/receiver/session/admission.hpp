// Decides which of a connection's messages get memory, and takes it back from a stalled sender.
#pragma once

#include "base/ring_buffer.hpp"
#include "receiver/session/reassembly.hpp"

namespace pullwire {

/// Link credit belongs to a session, so only the totals of its connections can be compared with it.
struct SessionProgress {
  std::uint64_t credit_limit = 0;
  /// The payload bytes that were new.
  std::uint64_t received_bytes = 0;
};

/// While memory is plentiful the window is open, and a message is admitted when its first frame
/// arrives. Otherwise the sender lists its messages' sizes and waits for the budget's round robin.
/// A frame that finds no room is trimmed: the receiver revokes the window, which voids the packet
/// acks from there on, and pulls the message later.
///
/// Each message also needs room in the pool of its TransferClass, which follows from its size and
/// its sender's rate. A sender that turns out slower moves to a slower pool, or is revoked.
///
/// The window of an urgent lane stays open while memory is short: its messages are admitted ahead
/// of their sender's turns, up to two turns, and the sender then gives up as many turns. It
/// therefore gets no more than its share.
class Admission {
 public:
  Admission(Instant now, ShardContext& context, SenderRecord& sender, Reassembly& reassembly);
  Admission(const Admission&) = delete;
  Admission& operator=(const Admission&) = delete;
  ~Admission();

  Priority get_priority() const { return reassembly_.get_priority(); }

  /// Sets the fields of `window`, which the sender is about to be told.
  void fill_window(Instant now, ConnectionWindowFrame& window);
  /// Returns whether the sender was told something that no longer holds and should hear so now.
  bool is_window_outdated() const;
  /// Returns whether it needs a turn that has not been requested from the budget.
  bool needs_request() const;
  /// Returns whether a listed message waits for memory that other senders compete for.
  bool is_waiting() const { return !waiting_sizes_.empty() && !is_suspended(); }

  void handle_status(const StatusFrame& status, std::uint64_t window_epoch);
  /// Ignores entries at or above `end_sequence`.
  void handle_waiting_list(const WaitingFrame& frame, std::uint64_t end_sequence);
  /// For a frame whose message has no memory. Returns whether the frame can now be added.
  bool admit_on_arrival(Instant now, const DataFrame& frame);

  /// For a message that needs no transfer. Returns whether it has got its memory.
  bool admit_complete_message(std::uint64_t sequence, const FencedMessages::Message& message);

  /// Returns what to request from the budget, which may be empty. `receive_time`, here and below,
  /// is that of the session's latest packet. `turn_factor` multiplies the size of a turn.
  MemoryRequest take_request(Instant now, Instant receive_time, double turn_factor);
  /// Admits waiting messages against what the budget reserved; returns their total size.
  std::uint64_t apply_grant(Instant now, Instant receive_time, const MemoryRequest& grant);

  /// Reclassifies or revokes reservations that make too little progress.
  void check_progress(Instant now, Instant receive_time, const SessionProgress& session);
  void revoke_from(std::uint64_t sequence);
  std::uint64_t get_epoch() const { return epoch_; }

 private:
  bool is_suspended() const;
  bool should_open() const;
  /// Returns the turn costs that one turn of the sender covers.
  std::uint64_t get_turn_size() const { return kTurnBytes * sender_.policy.weight; }
  /// Returns whether an urgent message can be admitted without delaying another sender: the
  /// application has nothing to do, and the sender has a small part of the urgent reserve.
  bool is_urgent_admission_free(std::uint64_t charge) const;
  bool may_admit_out_of_turn(std::uint64_t charge) const;
  /// Returns whether the message has got its memory.
  bool admit_out_of_turn(std::uint64_t sequence, MessageSize size);
  void admit_waiting_out_of_turn();
  bool has_pool_room(TransferClass transfer_class, std::uint64_t charge) const;
  /// Returns whether the sender's quota and its bound on incomplete messages leave room, after the
  /// connections that have waited longer.
  bool fits_sender_limits(std::uint64_t charge) const;
  /// Enters or leaves `SenderRecord::limit_waiters`.
  void update_limit_waiter(Instant now, Instant receive_time);
  void remove_limit_waiter();
  /// Returns whether a waiting message would be admitted now if there were room.
  bool is_ready_for_memory(Instant now, Instant receive_time) const;
  void drop_admitted_entries();
  void trim_frame();
  Duration get_silence_timeout() const;
  bool is_silent(Instant now, Instant receive_time) const;
  /// Returns the bytes per second at which the sender is expected to transmit.
  double estimate_rate() const;
  /// Returns how much must be admitted ahead to keep the sender busy.
  std::uint64_t get_lead_bytes() const;
  TransferClass classify_message(MessageSize size) const;
  /// Measures the sender's rate, and revokes its reservations if that is below the minimum.
  void measure_progress(Instant now, const SessionProgress& session, bool is_sender_silent);
  /// For a sender that waits for credit: returns whether it has wasted what it had been granted at
  /// `previous`. It judges only once enough has been granted.
  bool check_credit_waste(const SessionProgress& previous, const SessionProgress& session);
  std::uint64_t get_held_credit(const SessionProgress& session) const;

  ShardContext& context_;
  SenderRecord& sender_;
  Reassembly& reassembly_;
  /// From the newest status. The rate is in bytes per second, and 0 until the first.
  Duration round_trip_time_{};
  std::uint64_t reported_rate_ = 0;
  std::uint64_t spent_credit_ = 0;
  std::uint64_t backlog_ = 0;

  std::uint64_t epoch_ = 0;
  std::uint64_t echoed_epoch_ = 0;
  std::uint64_t revoked_sequence_ = 0;
  /// After a trimmed frame, the window stays closed until this sequence is reached. Frames of the
  /// open window may arrive after the echo of its revocation, and would revoke each new one.
  std::uint64_t reopening_sequence_ = 0;
  /// What the sender was last told, and since when it has been told "closed".
  std::uint64_t advertised_epoch_ = 0;
  bool is_advertised_open_ = false;
  /// Whether a waiting message was admitted out of turn since then.
  bool has_unadvertised_admission_ = false;
  Instant closed_time_;

  /// The sizes of the messages from `waiting_sequence_` on.
  RingBuffer<MessageSize> waiting_sizes_;
  std::uint64_t waiting_sequence_ = 0;
  /// The class of the request that the budget has not answered.
  std::optional<TransferClass> requested_class_;
  /// Whether that request is instead for a turn that only lowers `SenderRecord::urgent_debt`.
  bool is_repayment_requested_ = false;

  /// The state at the start of the current measurement of progress.
  Instant progress_time_;
  std::uint64_t progress_bytes_ = 0;
  SessionProgress session_progress_;
  std::uint64_t progress_admitted_sequence_ = 0;
  /// The session's state when `check_credit_waste` last judged or was not needed.
  SessionProgress judged_progress_;
  /// When the sender last had a backlog for which this receiver had granted no credit.
  Instant credit_wait_time_ = Instant::min();
  std::uint32_t stall_count_ = 0;
  bool had_incomplete_bytes_ = false;
  /// Bytes per second. Set while the sender is measured to be slow, whatever it reports.
  std::optional<double> slow_rate_;
};

}  // namespace pullwire
