// Sends a session's packets that carry no data: requests, polls and probes.
#pragma once

#include "sender/session/control_allowance.hpp"
#include "sender/session/session_writer.hpp"

namespace pullwire {

/// The receiver never retransmits. Each of its packets is a snapshot, and the sender polls for
/// another when it has waited too long for credit, admission or an outcome.
class ControlTransmitter {
 public:
  ControlTransmitter(Instant now, SessionState& state, SessionWriter& writer)
      : state_(state), writer_(writer), start_time_(now), progress_time_(now) {}

  /// Restarts the backoff of the polls.
  void mark_progress(Instant now);
  /// While the receiver is presumed to have lost the session, paths are probed as if it were idle.
  void set_presumed_reset(bool is_presumed_reset) { is_presumed_reset_ = is_presumed_reset; }
  /// Probes every path at the next call, outside the allowance.
  void request_probes() { are_probes_due_ = true; }
  bool are_probes_due() const { return are_probes_due_; }
  /// Call before `window` replaces the session's.
  void apply_window(Instant now, const WindowFrame& window);
  /// Returns when it should next be called.
  Instant send_control(Instant now, TransmitQueue& output);
  void send_close(Instant now, const Error& error, TransmitQueue& output);

 private:
  /// A packet that the control allowance limits.
  struct Task {
    enum class Kind : std::uint8_t { status, poll, probe, mtu_probe };

    Instant time = kNever;
    Kind kind = Kind::status;
    SenderPath* path = nullptr;
  };

  /// Returns whether the session waits for the receiver, or has just sent data.
  bool is_active(Instant now) const;
  void update_roles(Instant now);
  /// Returns whether `path` is a backup that has carried no packet yet.
  bool is_unused_backup(const SenderPath& path) const;
  /// Asks for a status if the demand has risen. Returns when a postponed one is due.
  Instant request_credit(Instant now);
  Instant get_poll_time() const;
  Task find_next_task(Instant now) const;
  void run_task(Instant now, const Task& task, TransmitQueue& output);
  void send_due_frames(Instant now, TransmitQueue& output);
  void send_probe(Instant now, SenderPath& path, TransmitQueue& output);
  void send_mtu_probe(Instant now, SenderPath& path, TransmitQueue& output);

  SessionState& state_;
  SessionWriter& writer_;
  ControlAllowance allowance_;
  /// From 0 to 1. Sessions whose packets were lost together must not repeat them together.
  double phase_ = state_.context.random.draw_fraction();
  Instant start_time_;
  Instant progress_time_;
  Instant poll_time_;
  std::uint32_t poll_count_ = 0;
  bool is_presumed_reset_ = false;
  bool are_probes_due_ = false;
};

}  // namespace pullwire
