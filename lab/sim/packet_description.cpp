#include "lab/sim/packet_description.hpp"

#include <fmt/core.h>

#include "path/packet_builder.hpp"
#include "wire/frames.hpp"

namespace pullwire::sim {
namespace {

std::string describe_frames(const SenderPacket& packet) {
  std::string text;
  if (packet.truncated_spend) {
    text += fmt::format(" spend({})", *packet.truncated_spend);
  }
  for (const DataFrame& data : packet.data) {
    text += fmt::format(" data(c{} {} {}+{}/{})", data.connection_id, data.sequence, data.offset,
                        data.bytes.size(), data.message_size);
  }
  if (const auto& status = packet.status) {
    text += fmt::format(" status(spent={} forfeited={} backlog={} rate={} reply_path={})",
                        status->spent, status->forfeited, status->backlog, status->rate,
                        status->reply_path);
  }
  for (const ConnectionStatusFrame& status : packet.connection_statuses) {
    text += fmt::format(" status(c{} outcome_index={} completed={} epoch={} limiter={})",
                        status.connection_id, status.outcome_index, status.completed_sequence,
                        status.window_epoch, to_string(status.limiter));
  }
  for (const WaitingFrame& list : packet.waiting_lists) {
    text += fmt::format(" waiting(c{} {}+{})", list.connection_id, list.first_sequence,
                        list.sizes.size());
  }
  for (const WriteOffFrame& write_off : packet.write_offs) {
    text += fmt::format(" write_off(path {} {})", write_off.path_index, write_off.path_spend);
  }
  return text + (packet.path_response ? " path_response" : "");
}

std::string describe_frames(const ReceiverPacket& packet) {
  std::string text = packet.path_challenge ? " path_challenge" : "";
  if (const auto& window = packet.window) {
    text +=
        fmt::format(" window(limit={} standing={})", window->credit_limit, window->standing_credit);
  }
  for (const ConnectionWindowFrame& window : packet.connection_windows) {
    text += fmt::format(" window(c{} admitted={} open={} epoch={} revoked={})",
                        window.connection_id, window.admitted_sequence, window.is_open,
                        window.window_epoch, window.revoked_sequence);
  }
  for (const AckFrame& ack : packet.acks) {
    text += fmt::format(" ack(path {} [{},{}) of {})", ack.path_index, ack.ranges[0].begin,
                        ack.ranges[0].end, ack.range_count);
  }
  for (const OutcomesFrame& outcomes : packet.outcomes) {
    for (const OutcomeRun& run : outcomes.runs) {
      text += fmt::format(" outcome(c{} [{},{}) verdict={})", outcomes.connection_id,
                          run.sequences.begin, run.sequences.end, static_cast<int>(run.verdict));
    }
  }
  return text + (packet.trimmed.empty() ? "" : " trimmed");
}

template <typename Frames>
std::string describe_body(std::span<const std::byte> body) {
  Frames packet;
  if (!parse_packet(body, packet)) {
    return " malformed";
  }
  std::string text = describe_frames(packet) + (packet.has_ping ? " ping" : "");
  if (const auto& attach = packet.attach) {
    text += fmt::format(" attach(c{} {}+{}/{} received={})", attach->connection_id, attach->offset,
                        attach->bytes.size(), attach->payload_size, attach->received_size);
  }
  for (const DetachFrame& detach : packet.detaches) {
    text += fmt::format(" detach(c{} {})", detach.connection_id, detach.error.message);
  }
  return text + (packet.close ? fmt::format(" close({})", packet.close->error.message) : "");
}

}  // namespace

std::string describe_packet(lab::Direction direction, std::span<const std::byte> datagram) {
  const PacketKind kind = get_packet_kind(datagram);
  if (kind != PacketKind::protected_packet) {
    return fmt::format("{}B {}", datagram.size(),
                       kind == PacketKind::handshake ? "handshake" : "reset_hint");
  }
  const PacketHeader header = read_packet_header(datagram);
  std::vector<std::byte> copy(datagram.begin(), datagram.end());
  const std::span<const std::byte> body = get_packet_body(copy);
  return fmt::format("{}B session={:04x} path={} #{}{}", datagram.size(),
                     header.session_id.number & 0xffffU, header.path_index, header.truncated_number,
                     direction == lab::Direction::up ? describe_body<SenderPacket>(body)
                                                     : describe_body<ReceiverPacket>(body));
}

}  // namespace pullwire::sim
