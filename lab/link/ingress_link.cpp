#include "lab/link/ingress_link.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint32_t kCrossPacketSize = 1500;

}  // namespace

IngressLink::IngressLink(const Scenario& scenario, std::uint32_t aggregator)
    : schedule_(make_ingress_schedule(scenario, aggregator)),
      buffer_bytes_(static_cast<double>(scenario.aggregators.link_buffer_bytes)),
      is_trimming_(scenario.aggregators.trimming),
      interval_(from_seconds(to_seconds(kTimelineInterval) * scenario.time_dilation)),
      timelines_(scenario.aggregators.count) {}

IngressResult IngressLink::offer(Instant now, std::uint32_t aggregator, std::uint32_t ip_size,
                                 std::uint32_t udp_payload_size) {
  enqueue_cross_traffic(now);
  const Duration time = to_scenario_time(now, origin_);
  const IngressState& state = schedule_.get_state(time);
  IngressCounters& counters = get_interval_counters(time, aggregator);
  ++counters.packets;
  counters.bytes += ip_size;
  counters.max_queue_delay = std::max(counters.max_queue_delay, serializer_.get_queue_delay(now));

  if (!is_full(now, state)) {
    return {IngressVerdict::forwarded, serializer_.enqueue(now, ip_size, state.bits_per_second)};
  }
  if (is_trimming_ && udp_payload_size > kTrimmedPayloadSize &&
      trimmed_serializer_.get_backlog_bytes(now, state.bits_per_second) <= buffer_bytes_) {
    // The header overtakes the queued data, and the link time that it takes delays later data.
    const std::uint32_t trimmed_size = ip_size - udp_payload_size + kTrimmedPayloadSize;
    serializer_.enqueue(now, trimmed_size, state.bits_per_second);
    ++counters.trims;
    return {IngressVerdict::trimmed,
            trimmed_serializer_.enqueue(now, trimmed_size, state.bits_per_second)};
  }
  ++counters.drops;
  return {};
}

void IngressLink::enqueue_cross_traffic(Instant now) {
  const Duration time = to_scenario_time(now, origin_);
  while (next_cross_time_ <= time) {
    const IngressState& state = schedule_.get_state(next_cross_time_);
    const Duration next_change = schedule_.get_next_change(next_cross_time_);
    if (state.cross_bits_per_second <= 0) {
      next_cross_time_ = next_change;
      continue;
    }
    const Instant packet_time = origin_ + next_cross_time_;
    if (!is_full(packet_time, state)) {
      serializer_.enqueue(packet_time, kCrossPacketSize, state.bits_per_second);
    }
    const Duration gap = from_seconds(kCrossPacketSize * 8 / state.cross_bits_per_second);
    next_cross_time_ = std::min(next_change, next_cross_time_ + std::max<Duration>(gap, 1ns));
  }
}

bool IngressLink::is_full(Instant now, const IngressState& state) const {
  return serializer_.get_backlog_bytes(now, state.bits_per_second) > buffer_bytes_;
}

IngressCounters& IngressLink::get_interval_counters(Duration time, std::uint32_t aggregator) {
  if (time < Duration::zero()) {
    return before_origin_;
  }
  std::vector<IngressCounters>& timeline = timelines_[aggregator];
  const auto index = static_cast<std::size_t>(time / interval_);
  if (index >= timeline.size()) {
    timeline.resize(index + 1);
  }
  return timeline[index];
}

}  // namespace pullwire::lab
