#include "sender/connection/throttle_detector.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr Duration kSaturationTime = 2s;
/// The same for a sender with an urgent lane, unless its UDP was throttled before.
constexpr Duration kPostponedSaturationTime = 5min;
constexpr Duration kTrialTime = 2s;
constexpr Duration kMeasurementTime = 500ms;
/// UDP that is this fast gets no trial, so a fleet that drains an outage opens few connections.
constexpr double kMaxThrottledRate = 50_mbit;
constexpr double kMinTcpGain = 2;
/// A verdict holds this long. Each further one holds twice as long, up to 16 times.
constexpr Duration kVerdictLifetime = 1min;
constexpr std::uint32_t kMaxLifetimeExponent = 4;

}  // namespace

bool ThrottleDetector::add_sample(Instant now, const Sample& sample) {
  if (phase_ == Phase::trial && must_postpone_trial(now, sample)) {
    enter_phase(Phase::saturated, now);
  }
  if (phase_ == Phase::saturated) {
    observe_saturation(now, sample);
  } else if (phase_ == Phase::trial) {
    observe_trial(now, sample);
  } else if (now >= phase_end_time_) {
    limited_balance_ = 0;
    saturation_time_ = now;
    enter_phase(sample.is_backlogged ? Phase::saturated : Phase::idle,
                sample.is_backlogged ? now + kSaturationTime : now);
  }
  return phase_ == Phase::trial || phase_ == Phase::throttled;
}

void ThrottleDetector::enter_phase(Phase phase, Instant end_time) {
  phase_ = phase;
  phase_end_time_ = end_time;
}

bool ThrottleDetector::must_postpone_trial(Instant now, const Sample& sample) const {
  return sample.has_urgent_lane && !was_throttled_ &&
         now < saturation_time_ + kPostponedSaturationTime;
}

void ThrottleDetector::observe_saturation(Instant now, const Sample& sample) {
  limited_balance_ += sample.is_uplink_limited ? 1 : -1;
  if (sample.is_backlogged && (now < phase_end_time_ || must_postpone_trial(now, sample))) {
    return;
  }
  if (!sample.is_backlogged || limited_balance_ <= 0 || sample.udp_rate > kMaxThrottledRate) {
    enter_phase(Phase::idle, now);
    return;
  }
  udp_rate_ = sample.udp_rate;
  measurement_time_ = now;
  measurement_bytes_ = sample.tcp_bytes;
  enter_phase(Phase::trial, now + kTrialTime);
}

void ThrottleDetector::observe_trial(Instant now, const Sample& sample) {
  const Duration elapsed = now - measurement_time_;
  const bool is_tcp_faster =
      static_cast<double>(sample.tcp_bytes) - static_cast<double>(measurement_bytes_) >
      kMinTcpGain * udp_rate_ * to_seconds(std::max(elapsed, kMeasurementTime));
  if (is_tcp_faster || (now >= phase_end_time_ && sample.is_backlogged)) {
    was_throttled_ = is_tcp_faster;
    const std::uint32_t exponent = std::min(verdict_count_++, kMaxLifetimeExponent);
    enter_phase(is_tcp_faster ? Phase::throttled : Phase::backoff,
                now + kVerdictLifetime * (1U << exponent));
  } else if (now >= phase_end_time_) {
    // The backlog was too short for a verdict.
    enter_phase(Phase::idle, now);
  } else if (elapsed >= kMeasurementTime) {
    measurement_time_ = now;
    measurement_bytes_ = sample.tcp_bytes;
  }
}

}  // namespace pullwire
