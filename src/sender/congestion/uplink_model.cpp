#include "sender/congestion/uplink_model.hpp"

#include <algorithm>
#include <utility>

#include "wire/protocol_limits.hpp"
namespace pullwire {
namespace {

constexpr double kMinRate = 8'000;
/// The weight of a saturated sample.
constexpr double kSampleGain = 0.35;
constexpr Duration kMinTargetDelay = 2ms;
/// A busy sender empties the queue this often, which keeps the minimum delay true.
constexpr Duration kEmptyingInterval = 2s;
/// The time constant with which the bound of an overflowed buffer is lifted.
constexpr int kBufferGrowthRounds = 100;
constexpr std::uint32_t kMaxDrainingRounds = 4;
/// The burst into a buffer that is nearly full.
constexpr Duration kShortBurstTime = 1ms;

}  // namespace

std::unique_ptr<UplinkController> make_uplink_controller() {
  return std::make_unique<UplinkModel>();
}

double UplinkModel::get_pacing_rate() const {
  if (competing_window_.is_upper_bound()) {
    return std::max(kMinRate, competing_window_.get_rate());
  }
  const double gain = gain_.get_gain();
  return std::max(std::min(gain, PacingGain::kSteadyGain) * competing_window_.get_rate(),
                  gain * estimate_.rate);
}

Duration UplinkModel::get_packet_time() const {
  return from_seconds(kFullPacketBytes / estimate_.rate);
}

Duration UplinkModel::get_target_delay(Duration round_trip_time) const {
  return std::max({kMinTargetDelay, round_trip_time / 8, get_packet_time()});
}

Duration UplinkModel::scale_burst_time(Duration burst_time) const {
  return competing_window_.is_upper_bound() ? kShortBurstTime
                                            : std::min(burst_time, buffer_time_ / 2);
}

double UplinkModel::get_window(Duration round_trip_time) const {
  if (draining_round_count_ != 0) {
    return kFullPacketBytes;
  }
  if (competing_window_.is_upper_bound()) {
    // The pacing rate is what binds, as acks come in batches. The window is for the nearest
    // receiver, whose acks end the rounds.
    return PacingGain::kSteadyGain *
           std::max({kMinWindowBytes, competing_window_.get_bytes(),
                     competing_window_.get_rate() * to_seconds(round_trip_time)});
  }
  const double seconds = to_seconds(2 * round_trip_time + 10ms);
  const double proven_window =
      std::max(initial_window_, PacingGain::kStartupGain * estimate_.proven_rate * seconds);
  return std::max(competing_window_.get_bytes(),
                  std::min(proven_window, std::max(kMinWindowBytes, get_pacing_rate() * seconds)));
}

Instant UplinkModel::get_queue_release_time(Duration round_trip_time) const {
  if (is_emptying_) {
    return drain_time_ + get_target_delay(round_trip_time);
  }
  if (competing_window_.is_upper_bound() ||
      static_cast<double>(bytes_in_flight_) < competing_window_.get_bytes()) {
    return {};
  }
  const Duration target = gain_.is_accelerating() ? round_trip_time / 2 + kMinTargetDelay
                                                  : get_target_delay(round_trip_time);
  return drain_time_ - std::min(target, buffer_time_ / 4);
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
  if (probe_gap_ != Duration() || draining_round_count_ != 0) {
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
  drain_time_ = std::max(drain_time_, now) + from_seconds(wire_size / estimate_.rate);
  // Control packets are not paced. What they owe at a low rate must not outlast that rate.
  pacing_time_ = std::clamp(pacing_time_, now, now + kMaxPollInterval) +
                 from_seconds(wire_size / get_pacing_rate());
  // Packets that timed out have left the flight, but perhaps not the queue.
  const bool is_alone = static_cast<double>(sent_bytes_ - corrected_bytes_) < kFullPacketBytes;
  sent_bytes_ += wire_size;
  bytes_in_flight_ += wire_size;
  return {sent_bytes_, busy_start_time_, busy_start_bytes_, drain_time_ - now, is_alone};
}

void UplinkModel::handle_acked(const SentPacket& packet) {
  ++round_.acked_count;
  round_.acked_bytes += packet.wire_size;
  round_.lost_count -= packet.state == SentPacket::State::lost && round_.lost_count != 0 ? 1 : 0;
}

void UplinkModel::handle_lost(const SentPacket& /*packet*/) {
  ++round_.lost_count;
}

void UplinkModel::add_feedback(Instant now, UplinkFeedback feedback) {
  // The delays come from one receiver's clock, and must not block the other sessions for long.
  const Duration max_delay = std::max(0ns, now - feedback.send_time);
  feedback.queue_delay = std::clamp(feedback.queue_delay, 0ns, max_delay);
  // The path's minimum may be that of a small packet, and transmission time is no queue.
  feedback.excess_delay = std::clamp(feedback.excess_delay - get_packet_time(), 0ns, max_delay);
  // An ack of another session may already have reported a later packet.
  const bool is_latest = feedback.sent_bytes > corrected_bytes_;
  if (is_latest) {
    competing_window_.add_feedback(now, feedback, estimate_.rate);
  }
  if (feedback.rate_sample) {
    update_rate(*feedback.rate_sample);
  }
  queue_rate_ = feedback.queue_rate.value_or(queue_rate_);
  check_base_delay(feedback);
  round_.add_feedback(feedback);
  if (is_latest) {
    correct_queue(feedback);
  }
  if (feedback.sent_bytes > round_.start_bytes) {
    finish_round(now, feedback);
  }
}

void UplinkModel::update_rate(const RateSample& sample) {
  auto& [rate, proven_rate, is_saturated] = estimate_;
  if (sample.saturated_rate) {
    const double weight = std::exchange(is_saturated, true) ? kSampleGain : 1;
    rate = std::max(kMinRate, rate + (*sample.saturated_rate - rate) * weight);
    gain_.handle_saturation();
  } else {
    // A policer passes a short run at any rate, so only a probe may raise the estimate.
    rate = std::clamp(sample.min_rate, rate, std::max(1.0, gain_.get_gain()) * rate);
    // A short run is too noisy to overrule a measurement, but better than a guess.
    if (!is_saturated) {
      rate = std::min(rate, std::max({kMinRate, proven_rate, sample.max_rate}));
    }
  }
  proven_rate = std::min(rate, std::max(proven_rate, sample.min_rate));
}

void UplinkModel::check_base_delay(const UplinkFeedback& feedback) {
  draining_round_count_ = feedback.is_alone ? 0 : draining_round_count_;
  if (feedback.has_higher_base && unqueued_estimate_.rate > estimate_.rate) {
    estimate_ = unqueued_estimate_;
  }
  if (feedback.queue_delay <=
      feedback.jitter + std::min(feedback.expected_delay, get_packet_time())) {
    unqueued_estimate_ = estimate_;
  } else if (2 * estimate_.rate < unqueued_estimate_.proven_rate && !feedback.is_alone &&
             !competing_window_.is_bulk()) {
    // A longer route or another sender's queue looks the same as a slower link, except to a packet
    // that has nothing ahead of it.
    draining_round_count_ = kMaxDrainingRounds;
    unqueued_estimate_.proven_rate = estimate_.rate;
  }
}

void UplinkModel::correct_queue(const UplinkFeedback& feedback) {
  corrected_bytes_ = feedback.sent_bytes;
  const auto get_drain_time = [this](Instant start, std::uint64_t start_bytes) {
    return start + from_seconds(static_cast<double>(sent_bytes_ - start_bytes) / estimate_.rate);
  };
  drain_time_ = get_drain_time(feedback.send_time + feedback.queue_delay, feedback.sent_bytes);
  if (busy_start_bytes_ >= feedback.sent_bytes) {
    drain_time_ = std::max(drain_time_, get_drain_time(busy_start_time_, busy_start_bytes_));
  }
}

void UplinkModel::finish_round(Instant now, const UplinkFeedback& feedback) {
  UplinkRound round = std::exchange(
      round_, {.start_time = now, .start_bytes = sent_bytes_, .start_rate = estimate_.rate});
  draining_round_count_ -= draining_round_count_ != 0 ? 1 : 0;
  round.end_time = now;
  round.sent_bytes = sent_bytes_ - round.start_bytes;
  round.round_trip_time = now - feedback.send_time;
  round.queue_delay = feedback.queue_delay;
  round.jitter = feedback.jitter;
  // A receiver's pacing can keep every run too short for a sample, and the window must still grow.
  if (round.was_limited && round.lost_count < kMinWindowBytes / kFullPacketBytes) {
    const double acked_rate =
        static_cast<double>(round.acked_bytes) / to_seconds(now - round.start_time + 1ms);
    estimate_.proven_rate = std::max(estimate_.proven_rate, std::min(acked_rate, estimate_.rate));
  }
  const bool sees_congestion = competing_window_.sees_congestion(round);
  const LossVerdict verdict =
      losses_.classify_round(round, competing_window_.is_backed_off() && !sees_congestion);
  // Heavy loss without a queue is a policer, unless long bursts may have caused it.
  const bool is_policed = verdict == LossVerdict::heavy && losses_.get_heavy_loss() > kSevereLoss &&
                          buffer_time_ < 2 * kMinTargetDelay;
  if (verdict == LossVerdict::heavy) {
    round_.is_recovery = true;
    // Loss at a queue that other flows fill is for the competing window to answer.
    if (!competing_window_.is_shared()) {
      back_off(1 - losses_.get_heavy_loss());
      buffer_time_ = std::clamp(round.max_excess_delay, kMinTargetDelay, buffer_time_);
    }
  } else if (!estimate_.is_saturated && competing_window_.is_bulk() && round.lost_count != 0 &&
             losses_.is_loss_excessive()) {
    // At a guess that is far too high, a tiny buffer passes too few packets for a heavy verdict.
    estimate_.rate = std::max({kMinRate, estimate_.proven_rate, estimate_.rate / 2});
  } else if (!round.is_recovery) {
    // A sender whose runs are too short for a sample still sees that its queue does not form.
    const bool has_spare_capacity = round.was_limited && !competing_window_.is_upper_bound() &&
                                    round.lost_count < kMinWindowBytes / kFullPacketBytes &&
                                    round.lacks_expected_queue();
    if (has_spare_capacity) {
      estimate_.rate = std::max(estimate_.rate, round.start_rate * gain_.get_gain());
    }
    buffer_time_ = std::min(kMaxRoundTripTime, buffer_time_ + buffer_time_ / kBufferGrowthRounds);
    gain_.add_clean_round(has_spare_capacity, round.get_weight());
  }
  if (estimate_.is_saturated || has_overflowed_) {
    const Duration pause = competing_window_.finish_round(
        round, estimate_.rate, verdict != LossVerdict::none, is_policed, losses_);
    pacing_time_ = std::max(pacing_time_, now) + std::min(pause, kMaxPollInterval);
  }
  if (now > busy_start_time_ + kEmptyingInterval + 4 * feedback.round_trip_time) {
    is_emptying_ = true;
    probe_gap_ = get_max_ack_delay(feedback.round_trip_time) * 3 / 2;
  } else if (round.had_lower_minimum && feedback.sent_bytes > busy_start_bytes_) {
    is_emptying_ = true;
  }
}

void UplinkModel::back_off(double delivered_share) {
  // An overflow elsewhere, such as at a stalled receiver, must not wipe out the estimate.
  double rate = std::clamp(get_pacing_rate() * delivered_share, estimate_.rate / 2, estimate_.rate);
  if (!estimate_.is_saturated) {
    // The buffer takes the same part of a burst at any pacing rate, so loss alone is too slow to
    // correct a guess.
    rate = std::min(rate, std::max(estimate_.proven_rate, queue_rate_));
  }
  estimate_.rate = std::max(kMinRate, rate);
  estimate_.proven_rate = std::min(estimate_.proven_rate, estimate_.rate);
  unqueued_estimate_ = estimate_;
  initial_window_ = std::max(kMinWindowBytes, initial_window_ * std::max(delivered_share, 0.25));
  has_overflowed_ = true;
  gain_.handle_heavy_loss();
}

}  // namespace pullwire
