#include "sender/congestion/share_estimator.hpp"

#include <cmath>
#include <utility>

namespace pullwire {
namespace {

constexpr Duration kMinNoise = 200us;
constexpr double kNoisePerError = 1.5;
constexpr double kErrorGain = 1.0 / 16;
/// Multiples of the noise: a measurable queue, and a precise drop in delay.
constexpr int kQueueSignal = 3;
constexpr int kPreciseSignal = 10;
constexpr double kMinSampleGain = 0.15;
constexpr double kMaxSampleGain = 0.5;
/// After this many rounds without a queue, which is more than a cycle of BBR, the estimate returns
/// towards 1.
constexpr std::uint32_t kMaxEmptyRounds = 8;
constexpr double kReturnGain = 0.15;
/// Each overflow after a back-off lowers the estimate by this factor, down to the bound.
constexpr double kOverflowFactor = 0.6;
constexpr double kMinInferredShare = 0.3;

}  // namespace

Duration ShareEstimator::get_noise() const {
  return from_seconds(kNoisePerError * mean_error_seconds_) + kMinNoise;
}

bool ShareEstimator::has_queue(const UplinkRound& round) const {
  return round.get_mean_excess_delay() > kQueueSignal * get_noise();
}

Duration ShareEstimator::choose_pause(Duration round_trip_time) const {
  return std::min(previous_.excess_delay,
                  std::max(kPreciseSignal * get_noise(), round_trip_time / 8));
}

bool ShareEstimator::add_feedback(const UplinkFeedback& feedback, double send_rate,
                                  bool follows_pause) {
  const UplinkFeedback previous = std::exchange(previous_, feedback);
  const Duration pause =
      feedback.send_time - previous.send_time -
      from_seconds(static_cast<double>(feedback.sent_bytes - previous.sent_bytes) / send_rate);
  const double drop_seconds = to_seconds(previous.excess_delay - feedback.excess_delay);
  if (!follows_pause) {
    // An empty queue cannot drop, so no change is as expected as the predicted one.
    const double error =
        std::min(std::abs(drop_seconds - to_seconds(pause) * get_share()), std::abs(drop_seconds));
    mean_error_seconds_ += (error - mean_error_seconds_) * kErrorGain;
    if (!feedback.foreign_delay) {
      return false;
    }
  }
  // An idle period is not chosen for a long queue, so jitter must not pass for one.
  const Duration queue_delay = follows_pause ? previous.excess_delay : previous.queue_delay;
  const Duration noise = follows_pause ? get_noise() : std::max(get_noise(), 2 * feedback.jitter);
  const Duration own_delay =
      feedback.queue_delay - feedback.foreign_delay.value_or(feedback.queue_delay);
  const double unshared_drop_seconds = to_seconds(std::min(pause, queue_delay - own_delay));
  const double signal = unshared_drop_seconds / to_seconds(noise);
  if (signal < kQueueSignal / 2.0) {
    return false;
  }
  // Samples may exceed [0, 1], so that their errors cancel.
  const double sample = std::clamp(drop_seconds / unshared_drop_seconds, -0.5, 1.5);
  share_ += (sample - share_) *
            std::clamp(std::pow(signal / kPreciseSignal, 2), kMinSampleGain, kMaxSampleGain);
  return true;
}

void ShareEstimator::finish_round(const UplinkRound& round, bool is_full_after_backoff) {
  empty_round_count_ = has_queue(round) ? 0 : empty_round_count_ + 1;
  if (empty_round_count_ >= kMaxEmptyRounds) {
    share_ += (1 - share_) * kReturnGain;
  }
  if (is_full_after_backoff) {
    share_ = std::min(share_, std::max(kMinInferredShare, share_ * kOverflowFactor));
  }
}

}  // namespace pullwire
