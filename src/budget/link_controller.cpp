#include "budget/link_controller.hpp"

#include <algorithm>
#include <cmath>

#include "base/datagram.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// Bytes per second, without `link_rate`.
constexpr double kInitialRate = 1e6;
/// The burst that a link of unknown rate is assumed to absorb.
constexpr double kInitialBufferBytes = 128e3;
/// The target delay is kMinTargetDelay + kTargetDelayScale * sqrt(kInitialRate / rate). So of
/// several receivers on one link, the one with the lowest rate yields last.
constexpr Duration kMinTargetDelay = 1700us;
constexpr Duration kTargetDelayScale = 10ms;
/// An interval lasts a quarter of a round trip, and until this many bytes have arrived.
constexpr double kMinIntervalBytes = 32 * kBaseDatagramSize;
/// Loss without a queue is usually that of uplinks, and counts only if it is heavy and lasts.
constexpr double kPolicerLoss = 0.15;
constexpr std::uint32_t kPolicerRoundCount = 3;
/// The increase per round trip, as a fraction of the rate, starts at kMinGrowth and is multiplied
/// by kGrowthAcceleration in each round trip, up to kMaxGrowth.
constexpr double kMinGrowth = 0.0025;
constexpr double kGrowthAcceleration = 1.7;
constexpr double kMaxGrowth = 0.5;
/// The limit on that increase where the link's capacity is close.
constexpr double kCautiousGrowth = 0.01;
/// The increase near a limit that has shown only as delay, such as that of the I/O threads.
constexpr double kSteadyGrowth = 0.06;
/// Two measurements of one rate differ by this factor.
constexpr double kRateTolerance = 1.05;
/// A signal is independent of the rate if it keeps half of its maximum while the delivery rate
/// falls below this fraction of its maximum.
constexpr double kResponseFraction = 0.55;
/// The time constant with which the peak delivery rate, the base delay and loss, and the depth of
/// the buffer are forgotten.
constexpr Duration kMemoryTime = 20s;

double get_decay_factor(double seconds, Duration time_constant) {
  return std::exp(-seconds / to_seconds(time_constant));
}

Duration scale_duration(Duration duration, double factor) {
  return from_seconds(to_seconds(duration) * factor);
}

Duration get_unbounded_target_delay(double rate) {
  return kMinTargetDelay + scale_duration(kTargetDelayScale, std::sqrt(kInitialRate / rate));
}

}  // namespace

LinkController::LinkController(const BudgetConfig& config)
    : config_(config),
      socket_waits_(config.shard_count),
      rate_(config.link_rate != 0 ? static_cast<double>(config.link_rate) : kInitialRate),
      is_rate_known_(config.link_rate != 0),
      overflow_delay_(kMaxRoundTripTime) {}

double LinkController::get_rate() const {
  // A few senders find the rate faster by themselves, until they lose a packet.
  const bool is_left_to_senders =
      !is_rate_known_ && !has_seen_loss_ && load_.session_count < kMinSenderCount;
  return is_left_to_senders ? std::max<double>(rate_, kTypicalLinkRate) : rate_;
}

double LinkController::get_data_rate() const {
  return std::max(get_rate() - control_rate_, get_rate() / 2);
}

Duration LinkController::get_target_delay(double rate) const {
  const Duration buffer_time = from_seconds(get_buffer_bytes() / rate);
  return std::min(get_unbounded_target_delay(rate), std::max(kMinTargetDelay, buffer_time) / 2);
}

double LinkController::get_buffer_bytes() const {
  auto bytes = static_cast<double>(config_.link_buffer);
  if (config_.link_buffer == 0) {
    bytes = to_seconds(std::min(2 * get_unbounded_target_delay(rate_), overflow_delay_)) * rate_;
    bytes = is_rate_known_ ? bytes : std::max(bytes, kInitialBufferBytes);
  }
  return std::min(bytes, static_cast<double>(config_.socket_buffer));
}

bool LinkController::is_load_light() const {
  return !episode_ && 2 * mean_delivery_rate_ < get_rate();
}

void LinkController::add_sample(const SenderSample& sample, Instant start_time) {
  queue_meter_.add_sample(sample.sender,
                          is_load_light() ? sample.min_independent_delay : sample.min_queue_delay);
  loss_meter_.add_sample(sample, start_time);
  has_seen_loss_ |= sample.lost_bytes > 0;
}

Duration LinkController::update_socket_wait(Instant now, std::size_t shard_index, Duration wait) {
  if (wait != Duration::max()) {
    socket_waits_[shard_index] = {wait, now};
  }
  Duration max_wait{};
  for (const SocketWait& entry : socket_waits_) {
    // A shard that still had this backlog would have reported again.
    max_wait = now < entry.time + entry.wait ? std::max(max_wait, entry.wait) : max_wait;
  }
  // A short backlog costs nothing, and lets a thread read and reply in batches.
  const Duration buffer_time = from_seconds(static_cast<double>(config_.socket_buffer) / rate_);
  return max_wait - std::min({max_wait, buffer_time / 4, kMinTimeout / 4});
}

std::optional<Duration> LinkController::update_rate(Instant now, std::size_t shard_index,
                                                    const LinkObservation& observation,
                                                    const LinkLoad& load) {
  load_ = load;
  load_.round_trip_time = std::max(load.round_trip_time, 2 * kMinTargetDelay);
  const std::optional<Duration> measured_delay =
      queue_meter_.finish_measurement(now, load_.round_trip_time);
  network_delay_ = measured_delay.value_or(network_delay_);
  socket_wait_ = update_socket_wait(now, shard_index, observation.min_socket_wait);
  if (observation.min_socket_wait != Duration::max() &&
      observation.min_socket_wait > kMinTargetDelay) {
    // The gaps that show in the next round trips may be drops at the socket.
    loss_meter_.ignore_until(now + get_measurement_timeout(load_.round_trip_time));
  }
  const Duration delay = std::max(Duration(), network_delay_ - base_delay_) + socket_wait_;

  interval_.bytes += static_cast<double>(observation.data_bytes + observation.control_bytes);
  interval_.control_bytes += static_cast<double>(observation.control_bytes);
  interval_.min_delay = std::min(interval_.min_delay, delay);
  interval_.max_delay = std::max(interval_.max_delay, delay);
  interval_.max_network_delay = std::max(interval_.max_network_delay, network_delay_);
  round_max_delay_ = std::max(round_max_delay_, network_delay_ + socket_wait_);
  const Duration length = interval_.bytes >= kMinIntervalBytes
                              ? load_.round_trip_time / 4
                              : get_measurement_timeout(load_.round_trip_time);
  if (now >= interval_.start_time + length) {
    finish_interval(now);
    interval_ = {.start_time = now, .min_delay = delay, .max_network_delay = network_delay_};
  }
  return measured_delay || socket_wait_ > get_target_delay() ? std::optional(delay) : std::nullopt;
}

void LinkController::finish_interval(Instant now) {
  const double seconds = to_seconds(now - interval_.start_time);
  const auto smooth = [&](double& mean, double bytes, Duration time_constant) {
    mean += (1 - get_decay_factor(seconds, time_constant)) * (bytes / seconds - mean);
  };
  smooth(control_rate_, interval_.control_bytes, get_measurement_timeout(load_.round_trip_time));
  smooth(mean_delivery_rate_, interval_.bytes, load_.round_trip_time);
  const double delivery_rate =
      interval_.bytes >= kMinIntervalBytes ? interval_.bytes / seconds : mean_delivery_rate_;
  peak_delivery_rate_ =
      std::max(delivery_rate, peak_delivery_rate_ * get_decay_factor(seconds, kMemoryTime));
  base_loss_ *= get_decay_factor(seconds, kMemoryTime);
  // A foreign queue outlasts a low reading: its flow backs off, or the paths' minima include it.
  if (base_delay_ > 2 * interval_.max_network_delay) {
    base_delay_ = scale_duration(base_delay_, get_decay_factor(seconds, kMemoryTime));
  }
  overflow_delay_ =
      std::min(kMaxRoundTripTime,
               scale_duration(overflow_delay_, 2 - get_decay_factor(seconds, kMemoryTime)));

  const double overflow_loss = detect_overflow(now);
  // Only if the queue has never emptied is the delivery rate that of the link. A light load is
  // judged by the target of a link that it would fill, so that jitter does not pass for a queue.
  const Duration target = get_target_delay(
      is_load_light() ? std::max<double>(mean_delivery_rate_, kMinLinkRate) : rate_);
  const bool has_standing_queue =
      interval_.min_delay > target / 4 && interval_.min_delay + interval_.max_delay > 2 * target;
  if (has_standing_queue || overflow_loss != 0) {
    decrease_rate(now, seconds, overflow_loss);
    check_episode(now, overflow_loss);
  } else {
    restore_rate(now);
    if (now >= hold_end_time_) {
      increase_rate(now, seconds, delivery_rate);
    }
  }
  const std::uint64_t max_rate = config_.link_rate != 0 ? config_.link_rate : kMaxLinkRate;
  rate_ = std::clamp<double>(rate_, kMinLinkRate, static_cast<double>(max_rate));
}

double LinkController::detect_overflow(Instant now) {
  const auto round = loss_meter_.finish_round(now, load_.round_trip_time, base_loss_);
  if (!round) {
    return 0;
  }
  const Duration max_delay = std::exchange(round_max_delay_, network_delay_ + socket_wait_);
  const bool has_queue = max_delay > std::max(kMinTargetDelay, get_target_delay()) / 2;
  const bool is_heavy = round->is_excessive && round->loss > kPolicerLoss;
  heavy_round_count_ = is_heavy ? heavy_round_count_ + 1 : 0;
  // Loss is random if it has no queue, and is light or has outlasted the reaction below.
  const bool is_random =
      !has_queue &&
      (round->loss < kPolicerLoss / 2 ||
       (round->loss < 2 * kPolicerLoss && heavy_round_count_ > 2 * kPolicerRoundCount));
  if (is_random || round->loss < base_loss_) {
    base_loss_ += (round->loss - base_loss_) / (is_heavy ? 1 : 8);
  }
  if (!is_random && round->is_excessive &&
      (has_queue || heavy_round_count_ >= kPolicerRoundCount)) {
    loss_meter_.ignore_until(now + load_.round_trip_time + max_delay);
    restore_rate_.reset();
    const bool is_rate_used = mean_delivery_rate_ > (1 - round->loss) * get_rate() / 2;
    if (is_rate_used && has_queue) {
      // Receivers that all took each other's queue for a foreign one would keep the buffer full.
      base_delay_ -= base_delay_ / 4;
      overflow_delay_ = std::max({max_delay, get_target_delay(), kMinTargetDelay});
    }
    if (is_rate_used && (has_queue || round->loss > 2 * kPolicerLoss)) {
      return round->loss;
    }
    // It may be the uplinks that overflowed, so only the unconfirmed part of the rate is given up.
    if (kRateTolerance * get_confirmed_rate() < get_rate()) {
      set_rate(get_confirmed_rate(), get_rate());
    }
  }
  if (episode_) {
    episode_->max_loss = 0;
  }
  return 0;
}

double LinkController::get_confirmed_rate() const {
  return std::min(get_rate(), std::max(peak_delivery_rate_, kInitialRate));
}

void LinkController::set_rate(double rate, double expected_rate) {
  rate_ = max_delivery_rate_ = std::max<double>(rate, kMinLinkRate);
  is_rate_known_ = true;
  congested_peak_rate_ = expected_rate > 4 * peak_delivery_rate_ ? 0 : peak_delivery_rate_;
  // The further the rate has fallen, the sooner it is probed. The packet evens out shares.
  growth_ =
      kMinGrowth * std::pow(std::max(1.0, expected_rate / rate_ / 2), 4) +
      kBaseDatagramSize / (rate_ * to_seconds(get_measurement_timeout(load_.round_trip_time)));
  growth_ = std::min(growth_, kMaxGrowth);
}

void LinkController::decrease_rate(Instant now, double seconds, double overflow_loss) {
  if (!episode_) {
    episode_ = {.start_time = interval_.start_time,
                .round_trip_time = load_.round_trip_time,
                .previous_rate = get_rate(),
                .confirmed_rate = get_confirmed_rate()};
  }
  // Delay alone, in the sockets or against a configured rate, may be a stall of some host.
  if (!restore_rate_ && overflow_loss == 0 &&
      (socket_wait_ > network_delay_ || rate_ == static_cast<double>(config_.link_rate))) {
    restore_rate_ = get_rate();
    is_delay_repeated_ =
        interval_.start_time < restore_time_ + 2 * get_measurement_timeout(load_.round_trip_time);
  }
  Episode& episode = *episode_;
  const double decay = get_decay_factor(seconds, load_.round_trip_time);
  episode.bytes = episode.bytes * decay + interval_.bytes;
  episode.seconds = episode.seconds * decay + seconds;
  const double delivery_rate = std::max(episode.bytes / episode.seconds, mean_delivery_rate_);
  episode.max_delivery_rate = std::max(episode.max_delivery_rate, delivery_rate);
  episode.max_delay = std::max(episode.max_delay, interval_.min_delay);
  episode.has_queue |= interval_.max_network_delay > get_target_delay();
  episode.max_loss = std::max(episode.max_loss, overflow_loss);
  // A short false alarm under a light load must not reduce the rate to that load.
  const double min_rate =
      episode.confirmed_rate *
      get_decay_factor(to_seconds(now - episode.start_time), load_.round_trip_time);
  set_rate(std::min(episode.previous_rate, std::max(delivery_rate, min_rate)),
           episode.previous_rate);
  hold_end_time_ = now + load_.round_trip_time;
}

void LinkController::check_episode(Instant now, double overflow_loss) {
  const Episode& episode = *episode_;
  // Other receivers' start can keep up a short queue for long, and waiting beside it costs little.
  const int round_count = episode.max_delay < episode.round_trip_time / 2 ? 10 : 3;
  const Duration response_time = round_count * load_.round_trip_time + episode.max_delay;
  if (now < episode.start_time + response_time || socket_wait_ > 0s) {
    return;
  }
  const double delivery_fraction = episode.bytes / episode.seconds /
                                   std::max<double>(episode.max_delivery_rate, 4 * kMinLinkRate);
  // A flow that is known to hold a queue would take whatever a slow retreat gives up.
  const bool has_competitor = base_delay_ > get_target_delay();
  const bool is_queue_foreign = (delivery_fraction < kResponseFraction || has_competitor) &&
                                episode.max_loss == 0 &&
                                interval_.min_delay > episode.max_delay / 2;
  const bool is_loss_foreign = overflow_loss > episode.max_loss / 2 &&
                               delivery_fraction < kResponseFraction &&
                               (!episode.has_queue || overflow_loss < kPolicerLoss);
  if (is_queue_foreign) {
    // The margin lets this receiver compete with a flow that keeps lengthening the queue.
    base_delay_ = 2 * network_delay_;
  } else if (is_loss_foreign) {
    base_loss_ = std::min(overflow_loss, 2 * kPolicerLoss);
  } else {
    return;
  }
  const double rate = std::max(2 * episode.max_delivery_rate, episode.confirmed_rate);
  set_rate(std::min(episode.previous_rate, rate), episode.previous_rate);
  episode_.reset();
}

void LinkController::restore_rate(Instant now) {
  const bool is_idle = std::max(load_.grant_wait_time, hold_end_time_) < now - 1s;
  if (restore_rate_ && socket_wait_ == 0s &&
      (!is_delay_repeated_ || is_idle || rate_ >= *restore_rate_)) {
    rate_ = std::max(rate_, *std::exchange(restore_rate_, std::nullopt));
    restore_time_ = now;
    episode_.reset();
  } else if (is_idle && is_rate_known_) {
    // An old congestion says less about the next burst than what the link has delivered.
    rate_ = std::max(rate_, peak_delivery_rate_);
  }
}

void LinkController::increase_rate(Instant now, double seconds, double delivery_rate) {
  const Duration round_trip_time = load_.round_trip_time;
  // An episode with an overflow lasts until the loss meter has had time for its next verdict.
  if (episode_ && (episode_->max_loss == 0 ||
                   now > hold_end_time_ + 2 * get_measurement_timeout(round_trip_time))) {
    episode_.reset();
  }
  if (delivery_rate > (is_rate_known_ ? 1 + kMaxGrowth : 1) * rate_) {
    rate_ = max_delivery_rate_ = delivery_rate;
  }
  max_delivery_rate_ = std::max(max_delivery_rate_, mean_delivery_rate_);
  if (load_.grant_wait_time > interval_.start_time - round_trip_time / 2) {
    if (is_rate_known_) {
      probe_rate(seconds);
    } else {
      const double round_count = std::min(1.0, seconds / to_seconds(round_trip_time));
      rate_ = std::max(rate_, std::min(rate_ * (1 + round_count * kMaxGrowth),
                                       (1 + kMaxGrowth) * max_delivery_rate_));
    }
  }
}

void LinkController::probe_rate(double seconds) {
  // A rate that is not used is not tested, so round trips are counted by their bytes.
  const double busy_seconds = std::min(seconds, interval_.bytes / rate_);
  const double round_count = std::min(1.0, busy_seconds / to_seconds(load_.round_trip_time));
  // Near the link's capacity, a queue begins or the delivery rate stays where it met congestion.
  const bool is_near_capacity = interval_.min_delay > get_target_delay() / 4 ||
                                (peak_delivery_rate_ < kRateTolerance * congested_peak_rate_ &&
                                 rate_ > (kRateTolerance + growth_) * peak_delivery_rate_);
  growth_ = std::min(growth_ * std::pow(kGrowthAcceleration, round_count),
                     is_near_capacity ? kCautiousGrowth : kMaxGrowth);
  if (restore_rate_ && !is_near_capacity && 3 * rate_ > 2 * peak_delivery_rate_) {
    // What a thread can read rises with its batches, so the rate must neither linger nor overshoot.
    growth_ = kSteadyGrowth;
  }
  rate_ = std::max(rate_, std::min(rate_ * (1 + round_count * growth_), 2 * max_delivery_rate_));
}

}  // namespace pullwire
