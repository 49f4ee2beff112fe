#include "sender/congestion/rate_sampler.hpp"

#include <limits>

namespace pullwire {
namespace {

constexpr std::uint64_t kShortRunBytes = 4'500;
/// The noise of timestamps and interrupt moderation.
constexpr Duration kMinJitter = 200us;
/// A run that arrives this much slower than it was sent met the bottleneck.
constexpr double kSaturationRatio = 0.95;
/// A run is precise once it is this many times as long as the jitter.
constexpr int kPrecisionFactor = 5;

/// Returns the time scale of a path's noise. It grows with the round trip only up to a point.
Duration get_noise_scale(Duration round_trip_time) {
  return std::min<Duration>(round_trip_time, 100ms) / 4;
}

std::optional<double> estimate_queue_rate(const SentPacket& packet, Duration excess_delay) {
  const UplinkMark& mark = packet.uplink_mark;
  const std::uint64_t run_bytes = mark.sent_bytes - mark.busy_start_bytes;
  if (run_bytes < kShortRunBytes / 2 || excess_delay < 2ms) {
    return std::nullopt;
  }
  return static_cast<double>(run_bytes) /
         to_seconds(packet.send_time - mark.busy_start_time + excess_delay);
}

}  // namespace

bool RateSampler::update_base_delay(Instant now, const UplinkMark& mark, Duration one_way_delay,
                                    Duration noise) {
  const Duration idle_delay = one_way_delay - mark.expected_delay;
  minimum_base_delay_.add_sample(now, one_way_delay);
  const bool is_higher = mark.is_alone && idle_delay > minimum_base_delay_.get_minimum() + noise;
  if (is_higher) {
    minimum_base_delay_ = {};
    minimum_base_delay_.add_sample(now, one_way_delay);
    idle_delay_ = {};
  }
  const Duration minimum = minimum_base_delay_.get_minimum();
  // More than the noise is a queue, even if the model expected none.
  if (mark.sent_bytes - mark.busy_start_bytes <= kShortRunBytes && idle_delay <= minimum + noise) {
    idle_delay_.add_sample(now, std::max(idle_delay, minimum - kMinJitter));
  }
  base_delay_ = idle_delay_.get_sample_count() == 0
                    ? minimum
                    : std::clamp(idle_delay_.get_mean(), minimum - kMinJitter, minimum + noise);
  return is_higher;
}

UplinkFeedback RateSampler::add_arrival(Instant now, const SentPacket& packet,
                                        std::uint64_t packet_number, Duration one_way_delay) {
  const UplinkMark& mark = packet.uplink_mark;
  const Duration previous_minimum = minimum_delay_.get_minimum();
  minimum_delay_.add_sample(now, one_way_delay);
  const Duration minimum_delay = minimum_delay_.get_minimum();
  minimum_round_trip_.add_sample(now, now - packet.send_time);
  const Duration round_trip_time = minimum_round_trip_.get_minimum();
  const Duration noise_scale = get_noise_scale(round_trip_time);
  const bool has_higher_base = update_base_delay(now, mark, one_way_delay, noise_scale + 2ms);
  const auto sample_count = static_cast<std::int64_t>(idle_delay_.get_sample_count());
  // Few samples say little about jitter, so the margin starts wide.
  const Duration jitter = std::min(2 * idle_delay_.get_deviation(), noise_scale + 2ms) +
                          kMinJitter + noise_scale / (2 * (sample_count + 1));

  const Anchor end{packet.send_time, one_way_delay, mark.sent_bytes, packet_number + 1,
                   acked_count_};
  if (previous_.send_time == Instant::min()) {
    // A reassigned path's packet numbers do not start at 0.
    previous_.sent_count = end.sent_count - std::min(end.sent_count, acked_count_);
  }
  update_run_start(mark, end, round_trip_time);
  run_start_ = has_higher_base ? end : run_start_;
  const bool is_first_of_run = previous_.sent_bytes <= mark.busy_start_bytes;
  previous_ = end;
  return {.send_time = packet.send_time,
          .sent_bytes = mark.sent_bytes,
          .queue_delay = get_queue_delay(end),
          .jitter = jitter,
          .expected_delay = mark.expected_delay,
          .is_alone = mark.is_alone,
          .round_trip_time = round_trip_time,
          .excess_delay = one_way_delay - minimum_delay,
          .foreign_delay = is_first_of_run
                               ? std::optional(get_queue_delay(end) - mark.expected_delay)
                               : std::nullopt,
          .has_lower_minimum =
              one_way_delay + jitter < previous_minimum && previous_minimum != Duration::max(),
          .has_higher_base = has_higher_base,
          .queue_rate = estimate_queue_rate(packet, one_way_delay - minimum_delay),
          .rate_sample = measure_run(mark, end, jitter, round_trip_time)};
}

void RateSampler::update_run_start(const UplinkMark& mark, const Anchor& end,
                                   Duration round_trip_time) {
  if (mark.busy_start_time <= run_start_.send_time) {
    return;
  }
  // The model's queue ran empty. The real one did too, unless it was longer than the pause.
  if (previous_.send_time == Instant::min() ||
      get_queue_delay(previous_) < 2 * get_noise_scale(round_trip_time) ||
      previous_.send_time + get_queue_delay(previous_) < end.send_time) {
    run_start_ = {mark.busy_start_time, base_delay_, mark.busy_start_bytes, previous_.sent_count,
                  previous_.acked_count};
    // A measured start is exact. The base delay is not: on a slow link it may hold a packet's
    // transmission time, and it lacks a queue that the run's first packets meet.
    if (mark.sent_bytes - mark.busy_start_bytes <= kShortRunBytes) {
      run_start_ = end;
    }
  }
}

std::optional<RateSample> RateSampler::measure_run(const UplinkMark& mark, const Anchor& end,
                                                   Duration jitter, Duration round_trip_time) {
  const Anchor start = run_start_;
  if (end.sent_bytes <= start.sent_bytes + kShortRunBytes) {
    return std::nullopt;
  }
  const double bytes = static_cast<double>(end.sent_bytes - start.sent_bytes) *
                       std::min(1.0, static_cast<double>(end.acked_count - start.acked_count) /
                                         static_cast<double>(end.sent_count - start.sent_count));
  const Duration send_span = end.send_time - start.send_time;
  const Duration arrival_span = std::max(0ns, send_span + end.one_way_delay - start.one_way_delay);
  const Duration queue_threshold = jitter + 1ms;
  const bool has_queue_grown = get_queue_delay(end) > queue_threshold &&
                               to_seconds(send_span) < kSaturationRatio * to_seconds(arrival_span);
  RateSample sample{.min_rate = bytes / to_seconds(arrival_span + jitter),
                    .max_rate = has_queue_grown && arrival_span > jitter
                                    ? bytes / to_seconds(arrival_span - jitter)
                                    : std::numeric_limits<double>::infinity()};
  if (arrival_span < std::max(kPrecisionFactor * jitter, get_noise_scale(round_trip_time))) {
    return sample;
  }
  const bool has_standing_queue =
      mark.busy_start_time <= start.send_time &&
      std::min(get_queue_delay(start), get_queue_delay(end)) > queue_threshold;
  if (has_queue_grown || has_standing_queue) {
    sample.saturated_rate = bytes / to_seconds(arrival_span);
  } else {
    // Without a queue, the link carried the run as fast as it was sent.
    sample.min_rate =
        std::max(sample.min_rate, bytes / to_seconds(std::max(arrival_span, send_span)));
  }
  run_start_ = end;
  return sample;
}

}  // namespace pullwire
