#include "sender/uplink_model.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr double kMinRate = 8'000;
constexpr double kProbeGain = 1.15;
constexpr double kDrainGain = 0.85;
constexpr double kInitialWindow = 128 * 1024;
constexpr double kMinWindow = 6'000;

}  // namespace

std::uint64_t UplinkModel::get_window(Duration round_trip_time) const {
  const double seconds = to_seconds(2 * round_trip_time + 10ms);
  const double window = is_in_startup_
                            ? std::max(kInitialWindow, kStartupGain * proven_rate_ * seconds)
                            : std::max(kMinWindow, rate_ * seconds);
  return static_cast<std::uint64_t>(window);
}

std::uint64_t UplinkModel::get_allowance(Instant now, Duration burst_time,
                                         Duration round_trip_time) const {
  const std::uint64_t window = get_window(round_trip_time);
  const Duration lead = std::max(Duration(), pacing_time_ - now);
  // Waiting for half a burst keeps batches large and wake-ups few.
  if (bytes_in_flight_ >= window || lead > burst_time / 2) {
    return 0;
  }
  const auto burst_bytes =
      static_cast<std::uint64_t>(to_seconds(burst_time - lead) * get_pacing_rate());
  return std::min(window - bytes_in_flight_, burst_bytes + 1);
}

Instant UplinkModel::get_next_send_time(Duration burst_time, Duration round_trip_time) const {
  return bytes_in_flight_ >= get_window(round_trip_time) ? kNever : pacing_time_ - burst_time / 8;
}

UplinkMark UplinkModel::add_packet(Instant now, std::uint32_t wire_size) {
  if (drain_time_ <= now) {
    drain_time_ = busy_start_time_ = now;
    busy_start_bytes_ = sent_bytes_;
  }
  if (gain_ < 1 && now > gain_expiry_) {
    gain_ = kProbeGain;
  }
  drain_time_ += from_seconds(wire_size / rate_);
  pacing_time_ = std::max(pacing_time_, now) + from_seconds(wire_size / get_pacing_rate());
  sent_bytes_ += wire_size;
  bytes_in_flight_ += wire_size;
  return {sent_bytes_, busy_start_time_, busy_start_bytes_, drain_time_ - now};
}

void UplinkModel::add_sample(Instant now, const RateSample& sample) {
  const double previous_rate = rate_;
  const bool is_saturated =
      sample.has_heavy_loss || (sample.is_precise && sample.queue_delay > 1ms &&
                                sample.arrival_rate < 0.95 * sample.send_rate);
  if (is_saturated) {
    rate_ += (sample.arrival_rate - rate_) * (is_in_startup_ ? 1 : 0.35);
    is_in_startup_ = false;
  } else if (sample.arrival_rate > rate_) {
    rate_ = std::min(sample.arrival_rate, 2 * rate_);
  }
  rate_ = std::max(rate_, kMinRate);
  proven_rate_ = std::min(rate_, std::max(proven_rate_, sample.arrival_rate));
  if (drain_time_ > now) {
    drain_time_ = now + from_seconds(to_seconds(drain_time_ - now) * previous_rate / rate_);
  }
  const Duration target_delay = std::max<Duration>(5ms, sample.round_trip_time / 4);
  if (!is_in_startup_) {
    gain_ = sample.has_heavy_loss || sample.queue_delay > target_delay ? kDrainGain : kProbeGain;
    gain_expiry_ = now + sample.round_trip_time;
  }
}

}  // namespace pullwire
