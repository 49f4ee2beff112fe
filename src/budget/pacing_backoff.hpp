// Slows each sender's packets while several senders keep losing a large part of them.
#pragma once

#include <optional>
#include <unordered_map>

#include "budget/link_observation.hpp"

namespace pullwire {

struct PacingLimits {
  /// Bytes per second.
  double max_rate = 0;
  std::uint64_t max_burst_bytes = 0;
  /// Each loss causes probes, which add to the overload.
  Duration min_control_interval{};
};

/// The bursts of several receivers' senders overflow a shallow buffer that they share, although no
/// receiver sees the link busy. OverflowDetector takes that for random loss. This leaves the grant
/// rate alone, so many senders still fill the link. See journal/bugs/shared-buffer-overflows.md.
class PacingBackoff {
 public:
  /// Returns the reduced form of the usual limits, or nothing while there is no backoff.
  std::optional<PacingLimits> get_limits(double max_rate, std::uint64_t max_burst_bytes) const;
  void add_sample(const SenderSample& sample);
  void update_factor(Instant now, Duration round_trip_time);

 private:
  bool is_loss_common() const;
  void handle_heavy_loss(double loss);
  void handle_light_loss(double loss, Duration interval_length);
  void decrease_factor(double excess_loss);

  /// Of the interval since `start_time_`.
  double arrived_bytes_ = 0;
  double missing_bytes_ = 0;
  std::unordered_map<const void*, double> missing_bytes_by_sender_;
  Instant start_time_;
  Instant check_time_;

  double factor_ = 1;
  /// The consecutive intervals with heavy loss, and the loss of the first.
  std::uint32_t lossy_interval_count_ = 0;
  double initial_loss_ = 0;
  /// The loss that slower pacing has not reduced.
  double random_loss_ = 0;

  /// The state before a loss was classified as random. If the full rate then raises the loss, it
  /// does depend on the pacing, and this state is restored.
  struct SuspendedBackoff {
    double factor = 1;
    double random_loss = 0;
    std::uint32_t remaining_interval_count = 0;
  };
  std::optional<SuspendedBackoff> suspended_backoff_;
};

}  // namespace pullwire
