#include "lab/emulator/ingress_stage.hpp"

#include "wire/packet_header.hpp"

namespace pullwire::lab {
namespace {

constexpr Duration kMaxLookahead = 5ms;

/// Returns half of the shortest one-way delay, which leaves the other half for a late lane.
Duration compute_lookahead(const Scenario& scenario) {
  Duration lookahead = kMaxLookahead;
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    for (std::uint32_t path = 0; path < scenario.gateways[gateway].paths.size(); ++path) {
      const Schedule<PathState> schedule = make_path_schedule(scenario, gateway, path);
      for (const auto& step : schedule.get_steps()) {
        lookahead = std::min(lookahead, step.state.spec.rtt / 4);
      }
    }
  }
  return lookahead;
}

}  // namespace

IngressStage::IngressStage(const Scenario& scenario, Network& network,
                           std::span<IngressChannels> channels)
    : network_(network), channels_(channels), lookahead_(compute_lookahead(scenario)) {}

void IngressStage::poll(Instant origin) {
  // The clock is read first: whatever is published later was also read later.
  const Instant horizon = read_clock() + lookahead_;
  for (IngressChannels& channels : channels_) {
    channels.offered.drain_into(queue_);
  }
  while (queue_.get_next_time() <= horizon) {
    offer_packet(queue_.pop_packet(), origin);
  }
  for (IngressChannels& channels : channels_) {
    channels.forwarded.publish_packets();
  }
}

void IngressStage::offer_packet(Packet packet, Instant origin) {
  last_offer_time_ = std::max(last_offer_time_, packet.time);
  IngressLink& link = network_.get_ingress_link(packet.aggregator);
  link.set_origin(origin);
  const std::uint32_t udp_payload_size = packet.is_udp ? packet.payload_size : 0;
  const IngressResult result =
      link.offer(last_offer_time_, packet.aggregator, packet.get_ip_size(), udp_payload_size,
                 has_unscheduled_mark({packet.payload, udp_payload_size}));
  if (result.verdict == IngressVerdict::dropped) {
    return;
  }
  if (result.verdict == IngressVerdict::trimmed) {
    packet.payload_size = kTrimmedPayloadSize;
  }
  packet.time = result.arrival;
  PacketChannel& channel = channels_[packet.shard].forwarded;
  channel.push_packet(std::move(packet));
}

}  // namespace pullwire::lab
