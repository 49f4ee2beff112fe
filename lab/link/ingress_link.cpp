#include "lab/link/ingress_link.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint32_t kCrossPacketSize = 1500;
/// The part of the link, and of its buffer, that an ingress rule gives to trimmed headers.
constexpr double kRuleHeaderShare = 0.0625;

}  // namespace

IngressLink::IngressLink(const Scenario& scenario, std::uint32_t aggregator)
    : schedule_(make_ingress_schedule(scenario, aggregator)),
      spec_(scenario.aggregators),
      buffer_bytes_(static_cast<double>(scenario.aggregators.link_buffer_bytes)),
      interval_(from_seconds(to_seconds(kTimelineInterval) * scenario.time_dilation)),
      timelines_(scenario.aggregators.count) {}

IngressResult IngressLink::offer(Instant now, std::uint32_t aggregator, std::uint32_t ip_size,
                                 std::uint32_t udp_payload_size, bool is_unscheduled) {
  enqueue_cross_traffic(now);
  const Duration time = to_scenario_time(now, origin_);
  const IngressState& state = schedule_.get_state(time);
  IngressCounters& counters = get_interval_counters(time, aggregator);
  ++counters.packets;
  counters.bytes += ip_size;
  counters.max_queue_delay = std::max(counters.max_queue_delay, serializer_.get_queue_delay(now));

  const bool is_matched = spec_.ingress_rule && is_unscheduled;
  const bool is_excess = is_matched && spec_.ingress_action != IngressAction::none &&
                         udp_payload_size > kTrimmedPayloadSize &&
                         serializer_.get_backlog_bytes(now, state.bits_per_second) >
                             spec_.ingress_threshold * buffer_bytes_;
  if (!is_excess && !is_full(now, state)) {
    return {IngressVerdict::forwarded, serializer_.enqueue(now, ip_size, state.bits_per_second)};
  }
  IngressResult result;
  if (udp_payload_size > kTrimmedPayloadSize &&
      (is_excess ? spec_.ingress_action == IngressAction::trim : spec_.trimming)) {
    result = enqueue_header(now, state, ip_size - udp_payload_size + kTrimmedPayloadSize,
                            is_excess ? kRuleHeaderShare : 1);
  }
  std::uint64_t& count =
      result.verdict == IngressVerdict::trimmed ? counters.trims : counters.drops;
  ++(is_matched ? counters.unscheduled_drops : count);
  return result;
}

IngressResult IngressLink::enqueue_header(Instant now, const IngressState& state,
                                          std::uint32_t size, double link_share) {
  const double header_rate = link_share * state.bits_per_second;
  if (header_meter_.get_backlog_bytes(now, header_rate) > link_share * buffer_bytes_) {
    return {};
  }
  header_meter_.enqueue(now, size, header_rate);
  // The link time that the header takes delays later data.
  serializer_.enqueue(now, size, state.bits_per_second);
  return {IngressVerdict::trimmed, trimmed_serializer_.enqueue(now, size, state.bits_per_second)};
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
