#include "sender/uplink_model.hpp"

#include <algorithm>
#include <utility>

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr double kMinRate = 8'000;
/// Below this rate a sender's runs may be too short to give a sample, so a rate that one bad sample
/// lowered would never rise. It grows by kUnmeasuredGrowth in each round without a queue.
constexpr double kMinMeasurableRate = 100'000;
constexpr double kUnmeasuredGrowth = 1.05;
constexpr double kProbeGain = 1.2;
constexpr double kAccelerationGain = 2;
/// Growth by this factor without meeting the bottleneck shows that the old limit is gone.
constexpr double kAccelerationThreshold = 1.4;
/// The weight of a saturated sample.
constexpr double kSampleGain = 0.35;
constexpr double kMinWindow = 6'000;
constexpr Duration kMinTargetDelay = 2ms;
constexpr double kMinTargetBytes = 1'500;
/// The bounds on the factor by which an overflow lowers a measured rate.
constexpr double kMinBackoff = 0.5;
constexpr double kRecurringBackoff = 0.85;
/// A busy sender empties the queue this often, which keeps the minimum delay true.
constexpr Duration kMinEmptyingInterval = 2s;
constexpr Duration kMaxEmptyingInterval = 4s;
constexpr int kEmptyingRoundTrips = 16;
/// While the competing window is the limit, its pacing rate is what binds. The flight may exceed it
/// by this factor, as acks come in batches. Bursts are short, because the buffer is nearly full.
constexpr double kCompetingFlightFactor = 1.25;
constexpr Duration kCompetingBurstTime = 1ms;

Duration get_base_target_delay(Duration round_trip_time) {
  return std::max(kMinTargetDelay, round_trip_time / 8);
}

Duration scale_duration(Duration duration, double factor) {
  return from_seconds(to_seconds(duration) * factor);
}

}  // namespace

std::unique_ptr<UplinkController> make_uplink_controller() {
  return std::make_unique<UplinkModel>();
}

bool UplinkModel::is_accelerating() const {
  return rate_ > kAccelerationThreshold * saturated_rate_;
}

double UplinkModel::get_pacing_rate() const {
  if (competing_window_.is_upper_bound()) {
    return competing_window_.get_rate();
  }
  const double gain = is_accelerating() ? kAccelerationGain : kProbeGain;
  return std::max(kProbeGain * competing_window_.get_rate(),
                  rate_ * (1 + (gain - 1) * queue_scale_.get_factor()));
}

Duration UplinkModel::get_target_delay(Duration round_trip_time) const {
  return std::max(get_base_target_delay(round_trip_time), from_seconds(kMinTargetBytes / rate_));
}

Duration UplinkModel::scale_burst_time(Duration burst_time) const {
  return std::min(scale_duration(burst_time, queue_scale_.get_factor()),
                  competing_window_.is_upper_bound() ? kCompetingBurstTime : Duration::max());
}

double UplinkModel::get_window(Duration round_trip_time) const {
  if (competing_window_.is_upper_bound()) {
    // The window is for the nearest receiver, whose acks end the rounds.
    return kCompetingFlightFactor *
           std::max(competing_window_.get_bytes(),
                    competing_window_.get_rate() * to_seconds(round_trip_time));
  }
  const double seconds = to_seconds(2 * round_trip_time + 10ms);
  const double proven_window =
      std::max(initial_window_, kAccelerationGain * proven_rate_ * seconds);
  return std::max(competing_window_.get_bytes(),
                  std::min(proven_window, std::max(kMinWindow, get_pacing_rate() * seconds)));
}

Instant UplinkModel::get_queue_release_time(Duration round_trip_time) const {
  if (is_emptying_) {
    return drain_time_ + get_target_delay(round_trip_time);
  }
  if (competing_window_.is_upper_bound() ||
      static_cast<double>(bytes_in_flight_) < competing_window_.get_bytes()) {
    return {};
  }
  const Duration target =
      is_accelerating() ? round_trip_time / 2 + kMinTargetDelay : get_target_delay(round_trip_time);
  return drain_time_ - scale_duration(target, queue_scale_.get_factor());
}

std::uint64_t UplinkModel::get_allowance(Instant now, Duration burst_time,
                                         Duration round_trip_time) const {
  const double room = get_window(round_trip_time) - static_cast<double>(bytes_in_flight_);
  const Duration burst = scale_burst_time(burst_time);
  const Duration lead =
      std::max({now, pacing_time_, get_queue_release_time(round_trip_time)}) - now;
  // Waiting for half a burst keeps batches large and wake-ups few.
  if (room <= 0 || lead > burst / 2) {
    return 0;
  }
  if (probe_gap_ != Duration()) {
    return 1;
  }
  return static_cast<std::uint64_t>(std::min(room, to_seconds(burst - lead) * get_pacing_rate())) +
         1;
}

Instant UplinkModel::get_next_send_time(Duration burst_time, Duration round_trip_time) const {
  if (static_cast<double>(bytes_in_flight_) >= get_window(round_trip_time)) {
    return kNever;
  }
  return std::max(pacing_time_, get_queue_release_time(round_trip_time)) -
         scale_burst_time(burst_time) / 8;
}

UplinkMark UplinkModel::add_packet(Instant now, std::uint32_t wire_size) {
  if (drain_time_ <= now) {
    drain_time_ = busy_start_time_ = now;
    busy_start_bytes_ = sent_bytes_;
    is_emptying_ = false;
    pacing_time_ = std::max(pacing_time_, now + std::exchange(probe_gap_, {}));
  }
  drain_time_ = std::max(drain_time_, now) + from_seconds(wire_size / rate_);
  pacing_time_ = std::max(pacing_time_, now) + from_seconds(wire_size / get_pacing_rate());
  sent_bytes_ += wire_size;
  bytes_in_flight_ += wire_size;
  return {sent_bytes_, busy_start_time_, busy_start_bytes_, drain_time_ - now};
}

void UplinkModel::handle_acked(const SentPacket& packet) {
  const bool was_lost = packet.state == SentPacket::State::lost;
  ++round_.acked_count;
  round_.acked_bytes += packet.wire_size;
  round_.lost_count -= was_lost && round_.lost_count != 0 ? 1 : 0;
  if (packet.uplink_mark.sent_bytes > backoff_bytes_) {
    losses_.count_packets(1, 0);
    if (was_lost) {
      losses_.retract_loss();
    }
  }
}

void UplinkModel::handle_lost(const SentPacket& packet) {
  ++round_.lost_count;
  losses_.count_packets(0, packet.uplink_mark.sent_bytes > backoff_bytes_ ? 1 : 0);
}

void UplinkModel::add_feedback(Instant now, UplinkFeedback feedback) {
  // The delays come from one receiver's clock, and must not block the other connections for long.
  const Duration max_delay = std::max(0ns, now - feedback.send_time);
  feedback.queue_delay = std::clamp(feedback.queue_delay, 0ns, max_delay);
  // The path's minimum may be that of a small packet, and transmission time is no queue.
  feedback.excess_delay =
      std::clamp(feedback.excess_delay - from_seconds(kMinTargetBytes / rate_), 0ns, max_delay);
  // An ack of another connection may already have reported a later packet.
  const bool is_latest = feedback.sent_bytes > corrected_bytes_;
  if (is_latest) {
    competing_window_.add_feedback(now, feedback, rate_);
  }
  if (feedback.rate_sample) {
    update_rate(*feedback.rate_sample);
  }
  ++round_.feedback_count;
  round_.min_queue_delay = std::min(round_.min_queue_delay, feedback.queue_delay);
  round_.max_excess_delay = std::max(round_.max_excess_delay, feedback.excess_delay);
  round_.total_excess_delay += feedback.excess_delay;
  round_.had_lower_minimum = round_.had_lower_minimum || feedback.has_lower_minimum;
  if (is_latest) {
    correct_queue(feedback);
  }
  if (feedback.sent_bytes > round_.start_bytes) {
    finish_round(now, feedback);
  }
}

void UplinkModel::update_rate(const RateSample& sample) {
  if (sample.saturated_rate) {
    const double gain = saturated_rate_ == 0 ? 1 : kSampleGain;
    rate_ = saturated_rate_ = std::max(kMinRate, rate_ + (*sample.saturated_rate - rate_) * gain);
  } else {
    rate_ = std::clamp(sample.min_rate, rate_, 2 * rate_);
    // A short run is too noisy to overrule a measurement, but better than a guess.
    if (saturated_rate_ == 0) {
      rate_ = std::min(rate_, std::max({kMinRate, proven_rate_, sample.max_rate}));
    }
  }
  proven_rate_ = std::min(rate_, std::max(proven_rate_, sample.min_rate));
}

void UplinkModel::correct_queue(const UplinkFeedback& feedback) {
  corrected_bytes_ = feedback.sent_bytes;
  const auto get_drain_time = [this](Instant start, std::uint64_t start_bytes) {
    return start + from_seconds(static_cast<double>(sent_bytes_ - start_bytes) / rate_);
  };
  drain_time_ = get_drain_time(feedback.send_time + feedback.queue_delay, feedback.sent_bytes);
  if (busy_start_bytes_ >= feedback.sent_bytes) {
    drain_time_ = std::max(drain_time_, get_drain_time(busy_start_time_, busy_start_bytes_));
  }
}

void UplinkModel::finish_round(Instant now, const UplinkFeedback& feedback) {
  UplinkRound round = std::exchange(round_, {.start_time = now, .start_bytes = sent_bytes_});
  round.end_time = now;
  round.sent_bytes = sent_bytes_ - round.start_bytes;
  round.round_trip_time = now - feedback.send_time;
  round.queue_delay = feedback.queue_delay;
  round.jitter = feedback.jitter;
  if (const std::optional<double> overflow_share = losses_.finish_round()) {
    back_off(1 - *overflow_share);
  } else {
    queue_scale_.add_clean_round();
    if (round.was_limited && round.lost_count == 0 && rate_ < kMinMeasurableRate &&
        round.min_queue_delay < from_seconds(kMinTargetBytes / rate_ / 4)) {
      rate_ *= kUnmeasuredGrowth;
    }
  }
  if (saturated_rate_ != 0) {
    pacing_time_ = std::max(pacing_time_, now) + competing_window_.finish_round(round, rate_);
  }
  const Duration max_busy_time = std::clamp(kEmptyingRoundTrips * round.round_trip_time,
                                            kMinEmptyingInterval, kMaxEmptyingInterval);
  if (now > busy_start_time_ + max_busy_time) {
    is_emptying_ = true;
    probe_gap_ = get_max_ack_delay(round.round_trip_time - round.queue_delay) * 3 / 2;
  } else if (round.had_lower_minimum && feedback.sent_bytes > busy_start_bytes_) {
    is_emptying_ = true;
  }
}

void UplinkModel::back_off(double delivered_share) {
  const bool is_guess = saturated_rate_ == 0;
  queue_scale_.add_overflow(delivered_share, is_guess);
  const double max_factor = queue_scale_.is_overflow_recurring() ? kRecurringBackoff : 1;
  const double rate = is_guess ? std::max(proven_rate_, rate_ * delivered_share)
                               : rate_ * std::clamp(delivered_share, kMinBackoff, max_factor);
  rate_ = saturated_rate_ = std::max(rate, kMinRate);
  proven_rate_ = std::min(proven_rate_, rate_);
  initial_window_ = std::max(kMinWindow, initial_window_ * delivered_share);
  backoff_bytes_ = sent_bytes_;
}

}  // namespace pullwire
