// A connection as its session sees it: what the receiver has admitted, and what it was told.
#pragma once

#include "sender/messages/backlog_meter.hpp"
#include "sender/messages/outbox_writer.hpp"
#include "sender/messages/outcome_sync_tracker.hpp"
#include "sender/session/member_list_assembler.hpp"
#include "sender/session/repair_queue.hpp"

namespace pullwire {

/// An upper bound on a data packet's wire bytes other than positions, with IPv6 and a status.
constexpr std::uint64_t kMaxPacketOverhead = 320;

/// Includes the headers of full packets at the smallest MTU.
constexpr std::uint64_t estimate_wire_size(std::uint64_t position_count) {
  return position_count == 0 ? 0 : position_count + position_count / 16 + kMaxPacketOverhead;
}

/// Lives from an accepted attach to the detach. The queue outlives it.
class AttachedConnection {
 public:
  /// Only an active connection sends data. A draining one asks its receiver to drain.
  enum class Mode : std::uint8_t { active, paused, draining };

  /// `is_open` is the first window, from the attach reply.
  AttachedConnection(ConnectionId id, SendQueue& queue, bool is_open)
      : queue_(queue), window_{.connection_id = id, .is_open = is_open} {}

  ConnectionId get_id() const { return window_.connection_id; }
  SendQueue& get_queue() const { return queue_; }
  RepairQueue& get_repairs() { return repairs_; }
  MemberListAssembler& get_member_lists() { return member_lists_; }
  const ConnectionWindowFrame& get_window() const { return window_; }
  std::uint64_t get_outcome_index() const { return received_outcomes_.find_absent(0); }
  void set_mode(Mode mode) { mode_ = mode; }
  /// See `ConnectionStatusFrame::transfer_nonce`.
  void set_transfer_nonce(std::uint32_t nonce) { transfer_nonce_ = nonce; }
  bool is_draining() const { return mode_ == Mode::draining; }
  /// From now on it begins no further message, so that a move finds none under way.
  void stop_new_messages();
  void resume_new_messages() { end_sequence_ = kMaxCounter; }
  /// Returns whether a message that it may still transmit has no outcome.
  bool has_begun_messages() const {
    return queue_.find_pending_message({0, end_sequence_}) != nullptr;
  }
  /// These set the fields of ConnectionStatusFrame.
  void acknowledge_loss() { is_acknowledgement_due_ |= !std::exchange(acknowledges_loss_, true); }
  void set_lease_extension(Duration extension) { lease_extension_ = extension; }
  void set_backlog_meter(const BacklogMeter& meter) { meter_ = &meter; }
  Duration get_lease_extension() const { return lease_extension_; }
  /// Returns whether a flag has changed since its last status, or the reported input has ended,
  /// which no outcome tells the receiver.
  bool is_status_due() const {
    return is_draining() != has_requested_drain_ || is_acknowledgement_due_ ||
           (has_reported_input_ && !meter_->has_unsent_input());
  }
  bool has_due_frames() const {
    return is_waiting_list_due() || are_cancellations_due() || is_status_due() || is_report_due() ||
           member_lists_.is_ack_due();
  }
  /// Returns whether it has nothing to send or to wait for, besides its next status.
  bool is_idle() const {
    return queue_.get_first_sequence() == queue_.get_next_sequence() && mode_ == Mode::active &&
           announcements_.empty() && repairs_.get_queued_bytes() == 0 && !has_due_frames();
  }
  /// Returns the wire bytes that it could send if the session had credit.
  std::uint64_t get_backlog() const;
  /// Returns when the oldest byte of that backlog was submitted, or kNever.
  Instant find_oldest_unsent_time() const {
    return queue_.find_oldest_unsent_time(get_sendable_end());
  }
  /// `session_limiter` is no_path, link_budget or uplink: what limits data that may be sent.
  Limiter get_limiter(Limiter session_limiter) const;

  /// Takes the newest window. Returns the position from which it voids all acks, if it does.
  std::optional<std::uint64_t> apply_window(const ConnectionWindowFrame& window);
  /// Acknowledges `frame` if the ledger has retained all of its runs; otherwise the receiver
  /// repeats it. Returns whether that acknowledges a new run.
  bool count_outcomes(const OutcomesFrame& frame, bool is_retained);
  /// Returns whether the receiver may be waiting for a status before it sends further outcomes.
  bool are_outcomes_unreported() const;
  /// From now on it sends no data.
  void handle_detach(const DetachFrame& frame);
  /// Returns the receiver's detach frame once no outcome that precedes it is missing, or null.
  const DetachFrame* find_final_detach() const;

  void announce_message(Instant now, std::uint64_t size, Duration delay);
  /// Ends the oldest announcement, as its message has been submitted.
  void finish_announcement();
  /// Returns the announced bytes to ask for now, and lowers `deadline` to the next change.
  std::uint64_t update_announcements(Instant now, Duration round_trip_time, Instant& deadline);
  /// Returns the wire bytes of the messages that are expected to be stored within
  /// `round_trip_time`. Lowers `deadline` to the time at which that number grows.
  std::uint64_t count_syncing_bytes(Instant now, Duration round_trip_time,
                                    const OutboxWriter::SyncForecast& forecast,
                                    Instant& deadline) const;

  /// Returns the size of what `write_data_prefix` writes.
  std::size_t get_data_prefix_size() const;
  /// Names the connection for the data frames that follow.
  void write_data_prefix(ByteWriter& writer) const;
  /// Fills `writer` with data frames and returns their positions. `is_congested` is the session's.
  Interval write_data_frames(Instant now, ByteWriter& writer, const RepairConditions& conditions,
                             bool is_congested);
  ConnectionStatusFrame make_status(Instant now, Limiter session_limiter);
  /// Returns whether its latest status has given the receiver a lease that outlasts new data.
  bool has_recent_status(Instant now) const { return now < status_time_ + kReceiverLease / 2; }
  bool are_cancellations_due() const { return queue_.has_unsent_cancellations() && can_send(); }
  void write_cancellations(ByteWriter& writer) { queue_.write_cancel_frames(writer, get_id()); }
  /// Takes an encoded GatewayReport, which replaces one that was not sent.
  void queue_report(Instant now, std::vector<std::byte> bytes) {
    report_ = std::move(bytes);
    report_time_ = now;
  }
  bool is_report_due() const { return !report_.empty(); }
  /// Returns whether the report has fit. It stays due until `clear_report`.
  bool write_report(Instant now, ByteWriter& writer) const;
  void clear_report() { report_.clear(); }
  bool is_waiting_list_due() const;
  /// Writes as much of the list as fits.
  void write_waiting_list(ByteWriter& writer);
  /// Lets the next list start from the first message that waits.
  void restart_waiting_list() { listed_sequence_ = 0; }

 private:
  struct Announcement {
    std::uint64_t size = 0;
    Instant due_time;
  };

  /// Returns the end of the positions that the receiver lets the sender transmit.
  std::uint64_t get_sendable_end() const;
  /// Returns ConnectionStatusFrame::later_outcomes.
  Interval find_later_outcomes() const;
  /// Returns zeros if the receiver can keep the previous report. `limiter` is that of the status.
  BacklogReport take_backlog_report(Instant now, Limiter limiter);
  bool can_send() const { return mode_ == Mode::active && !detach_; }

  SendQueue& queue_;
  const BacklogMeter* meter_ = nullptr;
  bool has_reported_input_ = false;
  /// Of the latest report.
  std::array<std::uint64_t, 3> reported_counts_{};
  Instant report_repeat_time_ = Instant::min();
  Instant status_time_ = Instant::min();
  ConnectionWindowFrame window_;
  RepairQueue repairs_;
  MemberListAssembler member_lists_;
  std::vector<std::byte> report_;
  Instant report_time_;
  OutcomeSyncTracker sync_tracker_;
  /// Scratch storage of `write_data_frames`.
  std::vector<std::uint64_t> finished_sequences_;
  /// Indexes of the receiver's outcome log.
  IntervalSet received_outcomes_;
  /// The first index of the latest frame.
  std::uint64_t latest_outcome_index_ = 0;
  /// The replies and rejection reasons that have arrived since the last status.
  std::size_t unreported_outcome_bytes_ = 0;
  bool has_dropped_outcomes_ = false;
  /// The receiver was told the sizes of the messages below this.
  std::uint64_t listed_sequence_ = 0;
  Instant cancellation_repeat_time_ = Instant::min();
  RingBuffer<Announcement> announcements_;
  std::optional<DetachFrame> detach_;
  Mode mode_ = Mode::active;
  /// See `stop_new_messages`.
  std::uint64_t end_sequence_ = kMaxCounter;
  std::uint32_t transfer_nonce_ = 0;
  bool has_requested_drain_ = false;
  bool acknowledges_loss_ = false;
  bool is_acknowledgement_due_ = false;
  Duration lease_extension_{};
};

}  // namespace pullwire
