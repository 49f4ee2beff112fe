#include "sender/rate_sampler.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kShortRunBytes = 4'500;
constexpr std::uint32_t kHeavyLossCount = 6;
constexpr double kHeavyLossFraction = 0.2;

}  // namespace

std::optional<RateSample> RateSampler::add_arrival(Instant now, const SentPacket& packet,
                                                   Duration one_way_delay,
                                                   Duration round_trip_time) {
  const UplinkMark& mark = packet.uplink_mark;
  minimum_delay_.add_sample(now, one_way_delay);
  if (mark.sent_bytes - mark.busy_start_bytes <= kShortRunBytes) {
    idle_delay_.add_sample(now, one_way_delay - mark.expected_delay);
  }
  const Duration minimum_delay = minimum_delay_.get_minimum();
  const Duration base_delay =
      idle_delay_.get_sample_count() != 0 ? idle_delay_.get_mean() : minimum_delay;
  // Few samples say little about jitter, so the margin starts wide.
  const Duration jitter = 2 * idle_delay_.get_deviation() + 200us +
                          round_trip_time / (8 * (idle_delay_.get_sample_count() + 1));
  const std::uint32_t packet_count = acked_count_ + lost_count_;
  const bool has_heavy_loss =
      lost_count_ >= kHeavyLossCount && lost_count_ > kHeavyLossFraction * packet_count;
  if (mark.busy_start_time > anchor_.send_time && !has_heavy_loss) {
    anchor_ = {mark.busy_start_time, base_delay, mark.busy_start_bytes};
    acked_count_ /= 2;
    lost_count_ /= 2;
  }
  const auto bytes = static_cast<double>(mark.sent_bytes - anchor_.sent_bytes);
  if (bytes <= kShortRunBytes) {
    return std::nullopt;
  }
  if (anchor_.send_time == Instant::min()) {
    anchor_ = {mark.busy_start_time, base_delay, mark.busy_start_bytes};
  }
  const Duration send_span = packet.send_time - anchor_.send_time;
  const Duration arrival_span =
      std::max(Duration(), send_span + one_way_delay - anchor_.one_way_delay);
  const bool is_precise = arrival_span >= std::max(5 * jitter, round_trip_time / 4);
  const double delivered_fraction = has_heavy_loss ? 1.0 * acked_count_ / packet_count : 1;
  const RateSample sample{
      .arrival_rate = bytes * delivered_fraction /
                      to_seconds(arrival_span + (is_precise ? Duration() : jitter)),
      .send_rate = bytes / to_seconds(send_span + 1us),
      .queue_delay = one_way_delay - std::max(base_delay, minimum_delay) - jitter,
      .round_trip_time = round_trip_time,
      .is_precise = is_precise,
      .has_heavy_loss = has_heavy_loss && is_precise};
  if (is_precise) {
    anchor_ = {packet.send_time, one_way_delay, mark.sent_bytes};
    if (has_heavy_loss) {
      acked_count_ = lost_count_ = 0;
    }
    acked_count_ -= acked_count_ / 4;
    lost_count_ -= (lost_count_ + 3) / 4;
  }
  return sample;
}

}  // namespace pullwire
