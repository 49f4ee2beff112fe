#include "handshake/server_handshake.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace pullwire {
namespace {

constexpr std::size_t kAmplificationFactor = 3;
constexpr std::size_t kMaxRouteCount = 16;
// Covers a client's two flights with the longest certificate chain, and one record of its request.
constexpr std::uint16_t kMaxUnauthenticatedFragmentCount = 48;

}  // namespace

std::size_t ServerHandshake::find_or_add_route(Instant now, const Route& route) {
  auto entry = std::ranges::find(routes_, route, &ServerRoute::route);
  if (entry == routes_.end()) {
    if (routes_.size() < kMaxRouteCount) {
      entry = routes_.emplace(routes_.end());
    } else {
      const ServerRoute* current = is_validated() ? &routes_[*current_route_index_] : nullptr;
      entry = std::ranges::min_element(routes_, {}, [current](const ServerRoute& candidate) {
        return std::tuple(&candidate == current, candidate.is_validated, candidate.arrival_time);
      });
    }
    *entry = {route, tokens_->issue_token(now, client_id_, route.remote)};
  }
  return static_cast<std::size_t>(entry - routes_.begin());
}

bool ServerHandshake::handle_packet(Instant now, const HandshakePacket& packet,
                                    const Datagram& datagram, bool is_validated) {
  const std::size_t route_index = find_or_add_route(now, datagram.route);
  ServerRoute& route = routes_[route_index];
  if (!route.is_validated) {
    route.allowance +=
        kAmplificationFactor * datagram.bytes.size() / datagram.route.get_copy_count();
  }
  // The route's own token stays acceptable after its expiry, for a handshake that is slow.
  is_validated = is_validated || (route.is_validated && packet.token == route.token);
  route.is_validated |= is_validated;
  route.client_timestamp = packet.timestamp;
  route.arrival_time = datagram.arrival_time;
  const bool is_probe = packet.type == HandshakePacketType::client_probe;
  route.is_answer_due |= is_probe || !packet.fragment.bytes.empty();
  if (is_probe) {
    route.next_fragment_index = 0;
  }
  if (!is_validated) {
    return packet.state_id == 0 && packet.fragment.index < kMaxHelloFragmentCount &&
           channel_.handle_fragment(packet.fragment);
  }
  bool has_progress =
      packet.state_id == state_id_ && channel_.handle_acknowledgement(packet.acknowledgement);
  if (phase_ == Phase::negotiating) {
    has_progress |= channel_.handle_fragment(packet.fragment);
  }
  if (has_progress || is_probe || !current_route_index_) {
    current_route_index_ = route_index;
  }
  return has_progress || phase_ == Phase::awaiting_reply;
}

Result<std::optional<IncomingHandshake>> ServerHandshake::process_input() {
  if (!exchange_) {
    exchange_.emplace(engine_->create_server(), channel_);
  }
  Status status = exchange_->process_input();
  if (status && !exchange_->is_established() &&
      channel_.get_acknowledgement().next_index > kMaxUnauthenticatedFragmentCount) {
    status = Error{ErrorCode::protocol,
                   fmt::format("the peer sent more than {} fragments without authenticating",
                               kMaxUnauthenticatedFragmentCount)};
  }
  if (!status) {
    close_session();
    return status.error();
  }
  auto request = is_validated() ? exchange_->take_payload() : std::nullopt;
  if (!request) {
    return {std::nullopt};
  }
  auto peer = exchange_->export_peer(*engine_);
  if (!peer) {
    close_session();
    return peer.error();
  }
  peer->route = routes_[current_route_index_.value_or(0)].route;
  phase_ = Phase::awaiting_reply;
  return {IncomingHandshake{.peer = std::move(*peer), .request = std::move(*request)}};
}

Status ServerHandshake::send_reply(std::span<const std::byte> reply) {
  PW_CHECK(phase_ == Phase::awaiting_reply && exchange_);
  exchange_->set_payload(reply);
  Status status = exchange_->process_input();
  close_session();
  return status;
}

void ServerHandshake::close_session() {
  exchange_.reset();
  phase_ = Phase::closing;
}

void ServerHandshake::transmit_packets(Instant now, TransmitQueue& output) {
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    if (routes_[index].is_answer_due || current_route_index_.value_or(index) == index) {
      transmit_on_route(now, routes_[index], output);
    }
  }
}

void ServerHandshake::transmit_on_route(Instant now, ServerRoute& route, TransmitQueue& output) {
  HandshakePacket packet{.type = HandshakePacketType::server_data,
                         .client_id = client_id_,
                         .state_id = state_id_,
                         .token = route.token,
                         .timestamp = static_cast<std::uint32_t>(
                             route.client_timestamp + to_microseconds(now - route.arrival_time)),
                         .acknowledgement = channel_.get_acknowledgement()};
  const auto queue_if_allowed = [&](const Fragment& fragment) {
    const std::size_t size = route.is_validated ? 0 : kHandshakeHeaderSize + fragment.bytes.size();
    if (size > route.allowance) {
      return false;
    }
    route.allowance -= size;
    route.is_answer_due = false;
    packet.fragment = fragment;
    queue_handshake_packet(packet, route.route, output);
    return true;
  };
  while (const auto fragment = channel_.find_fragment(route.next_fragment_index)) {
    if (!queue_if_allowed(*fragment)) {
      break;
    }
    route.next_fragment_index = fragment->index + 1;
  }
  if (route.is_answer_due) {
    queue_if_allowed({});
  }
}

std::size_t ServerHandshake::get_buffered_size() const {
  return channel_.get_buffered_size() + (exchange_ ? exchange_->get_buffered_size() : 0);
}

}  // namespace pullwire
