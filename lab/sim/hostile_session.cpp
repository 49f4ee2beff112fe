#include "lab/sim/hostile_session.hpp"

#include "path/packet_builder.hpp"
#include "wire/session_parameters.hpp"

namespace pullwire::sim {
namespace {

constexpr std::array<std::byte, 1000> kPayload{};
constexpr std::uint64_t kClaimedRate = 800_gbit;
constexpr std::size_t kListedCount = 100;

}  // namespace

const std::map<std::string, Abuse>& get_abuses_by_name() {
  static const std::map<std::string, Abuse> kAbuses = {{"idle", Abuse::idle},
                                                       {"ignore_credit", Abuse::ignore_credit},
                                                       {"inflate_demand", Abuse::inflate_demand},
                                                       {"inflate_delay", Abuse::inflate_delay},
                                                       {"feign_loss", Abuse::feign_loss},
                                                       {"trickle", Abuse::trickle},
                                                       {"open_streams", Abuse::open_streams},
                                                       {"claim_receipts", Abuse::claim_receipts},
                                                       {"list_oversized", Abuse::list_oversized}};
  return kAbuses;
}

HostileSession::HostileSession(Abuse abuse, std::uint64_t max_message_size, RandomSource& random,
                               ClientHandshakeFactory& handshakes, std::string receiver_name,
                               const Route& route)
    : abuse_(abuse),
      max_message_size_(static_cast<std::uint32_t>(max_message_size)),
      random_(random),
      handshakes_(handshakes),
      receiver_name_(std::move(receiver_name)),
      route_(route) {}

AttachRequest HostileSession::make_request() {
  // Each attach is of a new outbox, so that it displaces no other and costs the store most.
  const auto instance_id = random_.draw_value<UniqueId>();
  AttachRequest request{.outbox_name = kUnnamedOutboxPrefix + to_string(instance_id),
                        .connection_name = receiver_name_,
                        .instance_id = instance_id,
                        .attach_number = 1,
                        .is_first_attach = true};
  const std::uint64_t stream_count = abuse_ == Abuse::open_streams ? kMaxAttachStreams : 1;
  for (std::uint64_t index = 0; index < stream_count; ++index) {
    request.streams.push_back({random_.draw_value<StreamId>(), {index, index + 1}});
  }
  request.streams.back().sequences.end = kMaxCounter;
  request.confirmed.insert({0, stream_count - 1});
  for (std::uint64_t sequence = 1;
       abuse_ == Abuse::claim_receipts && sequence < kMaxPendingMessages; sequence += 2) {
    request.confirmed.insert_value(sequence);
  }
  return request;
}

bool HostileSession::handle_datagram(Instant now, const Datagram& datagram) {
  const PacketKind kind = get_packet_kind(datagram.bytes);
  if (kind == PacketKind::handshake) {
    return handshake_ && handshake_->handle_datagram(now, datagram);
  }
  if (kind == PacketKind::invalid || !state_ ||
      read_packet_header(datagram.bytes).session_id != state_->id) {
    return false;
  }
  ReceiverPacket packet;
  if (kind == PacketKind::reset_hint) {
    state_.reset();
  } else if (state_->received_packets.open_packet(*state_->handshake.peer.protector,
                                                  read_packet_header(datagram.bytes),
                                                  datagram.bytes) &&
             parse_packet(get_packet_body(datagram.bytes), packet)) {
    state_->window = packet.window.value_or(state_->window);
    if (!packet.connection_windows.empty()) {
      state_->connection_window = packet.connection_windows.front();
    }
    if (packet.close) {
      state_.reset();
    }
  }
  return true;
}

void HostileSession::poll_transmit(Instant now, TransmitQueue& output) {
  if (!state_) {
    poll_handshake(now, output);
    return;
  }
  const SenderPacket packet = plan_packet();
  send_packet(now, packet, output);
  if (packet.close) {
    state_.reset();
  }
}

void HostileSession::poll_handshake(Instant now, TransmitQueue& output) {
  if (!handshake_) {
    handshake_ = handshakes_.start_handshake(
        now, receiver_name_, {route_},
        encode_handshake_request({encode_attach_request(make_request())}));
  }
  handshake_->poll_transmit(now, output);
  auto result = handshake_->take_result();
  if (!result) {
    return;
  }
  handshake_.reset();
  const auto reply = *result ? decode_handshake_reply((*result)->reply) : result->error();
  if (reply && reply->session && decode_attach_reply(reply->attach_reply)) {
    const SessionParameters& session = *reply->session;
    state_ =
        State{std::move(**result), session.session_id, now, {.credit_limit = session.first_window}};
    state_->status.round_trip_time =
        abuse_ == Abuse::inflate_delay ? kMaxRoundTripTime : state_->handshake.round_trip_time;
    state_->status.rate = kClaimedRate;
  }
}

SenderPacket HostileSession::plan_packet() {
  State& state = *state_;
  StatusFrame& status = state.status;
  const std::uint64_t credit =
      state.window.credit_limit - std::min(state.window.credit_limit, status.spent);
  SenderPacket packet;
  switch (abuse_) {
    case Abuse::idle:
      break;
    case Abuse::ignore_credit:
      status.spent = 0;
      packet.data.push_back({.sequence = ++state.next_sequence,
                             .message_size = max_message_size_,
                             .bytes = kPayload});
      break;
    case Abuse::inflate_demand:
    case Abuse::inflate_delay:
      status.backlog = kClaimedRate;
      status.forfeited = status.spent += credit;
      break;
    case Abuse::feign_loss:
      status.backlog = kClaimedRate;
      if (credit > 2 * kBaseDatagramSize) {
        state.path_spend += credit - kBaseDatagramSize;
        status.spent += credit - kBaseDatagramSize;
        packet.truncated_spend = 0;
      }
      break;
    case Abuse::trickle:
      status.backlog = kBaseDatagramSize;
      packet.waiting_lists = {
          {state.connection_window.admitted_sequence, std::vector(8, max_message_size_)}};
      if (state.connection_window.admitted_sequence > 0 && credit > kBaseDatagramSize) {
        packet.data.push_back({.message_size = max_message_size_,
                               .offset = state.next_offset++ % max_message_size_,
                               .bytes = std::span(kPayload).first(1)});
      }
      break;
    case Abuse::open_streams:
    case Abuse::claim_receipts:
      packet.close = {.error = {ErrorCode::closed}};
      break;
    case Abuse::list_oversized:
      packet.waiting_lists = {
          {state.next_sequence, std::vector(kListedCount, 2 * max_message_size_)}};
      for (std::uint64_t index = 0; index < kListedCount; ++index) {
        packet.waiting_lists.front().oversized_messages.push_back({.index = index});
      }
      state.next_sequence += kListedCount;
      break;
  }
  return packet;
}

void HostileSession::send_packet(Instant now, const SenderPacket& packet, TransmitQueue& output) {
  State& state = *state_;
  ++state.status.number;
  state.status.timestamp = now - state.start_time;
  PacketBuilder builder(output, kBaseDatagramSize, state.id, 0, state.packet_number++);
  ByteWriter& writer = builder.get_writer();
  write_frame(writer, state.status);
  write_frame(writer, ConnectionStatusFrame{.window_epoch = state.connection_window.window_epoch});
  for (const WaitingFrame& frame : packet.waiting_lists) {
    write_frame(writer, frame);
  }
  if (packet.close) {
    write_frame(writer, *packet.close);
  }
  for (const DataFrame& frame : packet.data) {
    write_frame(writer, frame);
  }
  if (!packet.data.empty() || packet.truncated_spend) {
    // Padding earns a sender that feigns loss the credit of real data.
    const std::size_t padding_size = packet.data.empty() ? kPayload.size() : 0;
    const std::uint64_t wire_size =
        builder.get_size() + kSpendFrameSize + padding_size + kPacketCreditOverhead;
    state.status.spent += wire_size;
    state.path_spend += wire_size;
    write_spend_frame(writer, static_cast<std::uint32_t>(state.path_spend));
    writer.write_bytes(std::span(kPayload).first(padding_size));
  }
  builder.commit_packet(*state.handshake.peer.protector, route_, true);
}

}  // namespace pullwire::sim
