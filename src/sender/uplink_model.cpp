#include "sender/uplink_model.hpp"

#include <algorithm>
#include <cmath>
#include <cstdio>

#include "base/tune.hpp"

namespace pullwire {
namespace {

constexpr double kMinRate = 8'000;
const double kProbeGain = TUNE(pg, 1.2);
const double kAccelerationGain = TUNE(ag, 2);
/// Growth by this factor without meeting the bottleneck shows that the old limit is gone.
const double kAccelerationThreshold = TUNE(at, 1.4);
/// The weight of a saturated sample.
const double kSampleGain = TUNE(sg, 0.35);
constexpr double kMinWindow = 6'000;
constexpr double kMinQueueBytes = 1'500;
constexpr double kMinQueueScale = 1.0 / 32;
/// The scale grows by this much more with each round trip without overflow.
const double kQueueScaleRecovery = TUNE(qr, 0.03);
/// An overflow that does not recur within this many round trips is not the buffer's fault.
constexpr std::uint32_t kRecurrenceRounds = 16;
/// A busy sender empties the queue this often, which keeps the minimum delay true.
constexpr Duration kMinEmptyingInterval = 2s;
constexpr int kEmptyingRoundTrips = 16;

Duration scale_duration(Duration duration, double factor) {
  return from_seconds(to_seconds(duration) * factor);
}

}  // namespace

bool UplinkModel::is_accelerating() const {
  return rate_ > kAccelerationThreshold * saturated_rate_;
}

double UplinkModel::get_pacing_rate() const {
  const double gain = is_accelerating() ? kAccelerationGain : kProbeGain;
  return std::max(competing_rate_, rate_ * (1 + (gain - 1) * queue_scale_));
}

Duration UplinkModel::get_target_delay(Duration round_trip_time) const {
  return std::max({from_seconds(TUNE(tmin, 0.002)),
                   scale_duration(round_trip_time, TUNE(tf, 0.125)),
                   from_seconds(kMinQueueBytes / rate_)});
}

double UplinkModel::get_window(Duration round_trip_time) const {
  const double seconds = to_seconds(2 * round_trip_time + 10ms);
  const double proven_window = std::max(initial_window_, TUNE(wg, 2) * proven_rate_ * seconds);
  return std::max(competing_window_.get_bytes(),
                  std::min(proven_window, std::max(kMinWindow, get_pacing_rate() * seconds)));
}

Instant UplinkModel::get_queue_release_time(Duration round_trip_time) const {
  if (static_cast<double>(bytes_in_flight_) < competing_window_.get_bytes()) {
    return {};
  }
  if (is_emptying_) {
    return drain_time_ + get_target_delay(round_trip_time);
  }
  const Duration target = is_accelerating() ? scale_duration(round_trip_time, TUNE(af, 0.5)) + 2ms
                                            : get_target_delay(round_trip_time);
  return drain_time_ - scale_duration(target, queue_scale_);
}

std::uint64_t UplinkModel::get_allowance(Instant now, Duration burst_time,
                                         Duration round_trip_time) const {
  const double room = get_window(round_trip_time) - static_cast<double>(bytes_in_flight_);
  const Duration burst = scale_duration(burst_time, queue_scale_);
  const Duration lead =
      std::max({now, pacing_time_, get_queue_release_time(round_trip_time)}) - now;
  // Waiting for half a burst keeps batches large and wake-ups few.
  if (room <= 0 || lead > burst / 2) {
    return 0;
  }
  return static_cast<std::uint64_t>(std::min(room, to_seconds(burst - lead) * get_pacing_rate())) +
         1;
}

Instant UplinkModel::get_next_send_time(Duration burst_time, Duration round_trip_time) const {
  if (static_cast<double>(bytes_in_flight_) >= get_window(round_trip_time)) {
    return kNever;
  }
  return std::max(pacing_time_, get_queue_release_time(round_trip_time)) -
         scale_duration(burst_time, queue_scale_) / 8;
}

UplinkMark UplinkModel::add_packet(Instant now, std::uint32_t wire_size) {
  if (drain_time_ <= now) {
    drain_time_ = busy_start_time_ = empty_time_ = now;
    busy_start_bytes_ = sent_bytes_;
    is_emptying_ = false;
  }
  drain_time_ += from_seconds(wire_size / rate_);
  pacing_time_ = std::max(pacing_time_, now) + from_seconds(wire_size / get_pacing_rate());
  sent_bytes_ += wire_size;
  bytes_in_flight_ += wire_size;
  return {sent_bytes_, busy_start_time_, busy_start_bytes_, drain_time_ - now};
}

void UplinkModel::handle_acked(const SentPacket& packet) {
  const bool was_in_flight = packet.state == SentPacket::State::in_flight;
  bytes_in_flight_ -= was_in_flight ? packet.wire_size : 0;
  acked_busy_start_time_ = packet.uplink_mark.busy_start_time;
  if (packet.uplink_mark.sent_bytes > backoff_bytes_) {
    losses_.count_packets(1, 0);
    if (!was_in_flight) {
      losses_.retract_loss();
    }
  }
}

void UplinkModel::handle_lost(const SentPacket& packet, bool is_timeout) {
  bytes_in_flight_ -= packet.wire_size;
  // A guessed rate overflows a small buffer so that a run's head arrives and its tail times out.
  const bool is_overflow_plausible =
      saturated_rate_ == 0 && packet.uplink_mark.busy_start_time == acked_busy_start_time_;
  if (packet.uplink_mark.sent_bytes > backoff_bytes_ && (!is_timeout || is_overflow_plausible)) {
    losses_.count_packets(0, 1);
    round_.had_loss = true;
  }
}

void UplinkModel::add_feedback(Instant now, const UplinkFeedback& feedback) {
  if (feedback.rate_sample) {
    update_rate(*feedback.rate_sample);
  }
  round_.min_queue_delay = std::min(round_.min_queue_delay, feedback.queue_delay);
  round_.max_queue_delay = std::max(round_.max_queue_delay, feedback.queue_delay);
  if (feedback.sent_bytes > round_.end_bytes) {
    finish_round(now, feedback);
  }
  if (feedback.sent_bytes > corrected_bytes_) {
    correct_queue(feedback);
  }
  if (TUNE(trace, 0))
    fprintf(
        stderr,
        "TR %.4f %p arr %.2f sat %d q %.1f j %.1f rtt %.1f -> rate %.2f acc %d sc %.2f mq %.1f fl "
        "%lu cw %.0f\n",
        to_seconds(now.time_since_epoch()), (void*)this,
        feedback.rate_sample
            ? feedback.rate_sample->saturated_rate.value_or(feedback.rate_sample->min_rate) / 125e3
            : 0,
        feedback.rate_sample && feedback.rate_sample->saturated_rate,
        to_seconds(feedback.queue_delay) * 1e3, to_seconds(feedback.jitter) * 1e3,
        to_seconds(now - feedback.send_time) * 1e3, rate_ / 125e3, is_accelerating(), queue_scale_,
        to_seconds(get_queue_delay(now)) * 1e3, bytes_in_flight_, competing_window_.get_bytes());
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
  drain_time_ = get_drain_time(feedback.send_time + std::max(Duration(), feedback.queue_delay),
                               feedback.sent_bytes);
  if (busy_start_bytes_ >= feedback.sent_bytes) {
    drain_time_ = std::max(drain_time_, get_drain_time(busy_start_time_, busy_start_bytes_));
  }
}

void UplinkModel::finish_round(Instant now, const UplinkFeedback& feedback) {
  const Round round = std::exchange(round_, {.end_bytes = sent_bytes_});
  if (const std::optional<double> overflow_share = losses_.finish_round()) {
    back_off(*overflow_share);
  } else {
    ++clean_round_count_;
    const double recovery =
        kQueueScaleRecovery * clean_round_count_ / std::pow(1 + overflow_count_, TUNE(op, 2));
    queue_scale_ = std::min(1.0, queue_scale_ * (1 + recovery));
    overflow_count_ =
        queue_scale_ == 1 && clean_round_count_ > kRecurrenceRounds ? 0 : overflow_count_;
  }

  const Duration round_trip_time = now - feedback.send_time;
  const Duration target = get_target_delay(round_trip_time - feedback.queue_delay);
  const bool was_queue_long =
      round.min_queue_delay > scale_duration(target, TUNE(lq, 2.5)) + feedback.jitter;
  if (!was_queue_long) {
    uncontended_rate_ = rate_;
  }
  competing_window_.finish_round({.was_queue_long = was_queue_long,
                                  .was_queue_short = round.max_queue_delay < target,
                                  .was_limited = round.was_limited,
                                  .had_loss = round.had_loss,
                                  .initial_bytes = std::min(uncontended_rate_, 4 * rate_) *
                                                   TUNE(iw, 0.7) * to_seconds(round_trip_time)});
  if (now > empty_time_ + std::max(kMinEmptyingInterval, kEmptyingRoundTrips * round_trip_time)) {
    empty_time_ = now;
    is_emptying_ = true;
    competing_window_.suspend();
  }
  competing_rate_ = kProbeGain * competing_window_.get_bytes() / to_seconds(round_trip_time + 1us);
}

void UplinkModel::back_off(double overflow_share) {
  const double delivered_share = 1 - overflow_share;
  clean_round_count_ = 0;
  overflow_count_ = std::min<std::uint32_t>(overflow_count_ + 1, TUNE(om, 8));
  if (overflow_count_ > 1 || saturated_rate_ == 0) {
    queue_scale_ =
        std::max(kMinQueueScale, queue_scale_ * std::clamp(delivered_share, 0.25, TUNE(qs, 0.6)));
  }
  rate_ = saturated_rate_ == 0 ? std::max(proven_rate_, rate_ * delivered_share)
                               : rate_ * std::max(TUNE(bo, 0.5), delivered_share);
  rate_ = saturated_rate_ = std::max(rate_, kMinRate);
  proven_rate_ = std::min(proven_rate_, rate_);
  initial_window_ = std::max(kMinWindow, initial_window_ * delivered_share);
  backoff_bytes_ = sent_bytes_;
}

}  // namespace pullwire
