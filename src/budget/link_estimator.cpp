#include "budget/link_estimator.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr std::uint32_t kMinSampleCount = 16;
constexpr double kMinRateFraction = 1.0 / 64;
constexpr double kBackoffFactor = 0.96;
constexpr double kMaxDecreaseFactor = 0.75;
constexpr double kExcessLossFraction = 0.03;
constexpr double kBaselineGain = 1.0 / 256;

}  // namespace

LinkEstimator::LinkEstimator(double link_rate, double buffer_bytes)
    : link_rate_(link_rate),
      buffer_time_(from_seconds(buffer_bytes / link_rate)),
      rate_(link_rate) {}

void LinkEstimator::add_observation(Instant now, const LinkObservation& observation) {
  interval_.arrived_bytes += observation.arrived_bytes;
  interval_.lost_bytes += observation.lost_bytes;
  interval_.loss_event_count += observation.loss_event_count;
  interval_.min_queue_delay = std::min(interval_.min_queue_delay, observation.min_queue_delay);
  interval_.session_change_count += observation.session_change_count;
  const Duration interval = std::max<Duration>(10ms, 2 * buffer_time_);
  const Duration elapsed = now - interval_start_;
  if (elapsed >= (interval_.session_change_count >= kMinSampleCount ? interval : 10 * interval)) {
    finish_interval(now);
    interval_ = {};
    interval_start_ = now;
  }
}

void LinkEstimator::finish_interval(Instant now) {
  const auto arrived = static_cast<double>(interval_.arrived_bytes);
  const auto lost = static_cast<double>(interval_.lost_bytes);
  const double elapsed_seconds = to_seconds(now - interval_start_);
  bool is_congested = false;
  if (interval_.session_change_count >= kMinSampleCount) {
    const double delay_seconds = to_seconds(interval_.min_queue_delay);
    const double loss_fraction = lost / (arrived + lost + 1);
    is_congested = delay_seconds > baseline_delay_seconds_ +
                                       to_seconds(std::max<Duration>(1ms, buffer_time_ / 2)) ||
                   (interval_.loss_event_count >= kMinSampleCount &&
                    loss_fraction > 2 * baseline_loss_fraction_ + kExcessLossFraction);
    baseline_delay_seconds_ += (delay_seconds - baseline_delay_seconds_) * kBaselineGain;
    baseline_loss_fraction_ += (loss_fraction - baseline_loss_fraction_) * kBaselineGain;
  }
  if (is_congested) {
    congestion_time_ = now;
    rate_ =
        std::clamp(kBackoffFactor * arrived / elapsed_seconds, kMaxDecreaseFactor * rate_, rate_);
  } else {
    // The increase accelerates, so that the estimate lingers near a limit but leaves a stale one.
    const double calm_intervals = to_seconds(now - congestion_time_) / elapsed_seconds;
    rate_ *= 1 + std::min(0.1, 0.002 + 0.0002 * calm_intervals);
  }
  rate_ = std::clamp(rate_, link_rate_ * kMinRateFraction, link_rate_);
}

}  // namespace pullwire
