// Finds out whether a network limits the rate of UDP more than that of TCP.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// To UDP alone, a throttle looks like a slow line. So a route that stays saturated gets a TCP path
/// for a short trial, and keeps it for a while if that is much faster.
class ThrottleDetector {
 public:
  struct Sample {
    /// Whether data waits that the route may carry, and whether it has credit.
    bool is_backlogged = false;
    bool is_uplink_limited = false;
    /// The UDP uplink's estimate in bytes per second.
    double udp_rate = 0;
    /// The acknowledged bytes of the TCP path; 0 if there is none.
    std::uint64_t tcp_bytes = 0;
    /// A trial fills the buffer of a line that is merely slow, which delays urgent messages.
    bool has_urgent_lane = false;
  };

  /// Returns whether the route should have a TCP path.
  bool add_sample(Instant now, const Sample& sample);

 private:
  enum class Phase : std::uint8_t { idle, saturated, trial, throttled, backoff };

  void enter_phase(Phase phase, Instant end_time);
  bool must_postpone_trial(Instant now, const Sample& sample) const;
  void observe_saturation(Instant now, const Sample& sample);
  void observe_trial(Instant now, const Sample& sample);

  Phase phase_ = Phase::idle;
  Instant phase_end_time_;
  Instant saturation_time_;
  /// Whether the latest verdict was that UDP is throttled.
  bool was_throttled_ = false;
  /// The samples of the saturated phase that had credit, less those that had none.
  std::int64_t limited_balance_ = 0;
  /// `udp_rate` before the trial.
  double udp_rate_ = 0;
  /// The start of the trial's current measurement.
  Instant measurement_time_;
  std::uint64_t measurement_bytes_ = 0;
  std::uint32_t verdict_count_ = 0;
};

}  // namespace pullwire
