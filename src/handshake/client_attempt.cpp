#include "handshake/client_attempt.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace pullwire {
namespace {

constexpr Duration kInitialTimeout = 100ms;
constexpr Duration kMaxTimeout = 300ms;
// Fragments that were lost repeatedly are sent once in up to this many kMaxTimeout.
constexpr unsigned kMaxBackoffFactor = 6;
// A full receiver spends its time on handshakes only if the waiting senders rarely ask again.
constexpr Duration kFullServerTimeout = 800ms;
// Covers the receiver's TLS work and its read of the receipt store.
constexpr Duration kProcessingAllowance = 25ms;
// The second timeout of an unanswered hello comes after this.
constexpr Duration kUdpHeadStart = 200ms;
constexpr double kJitterFraction = 0.2;
// A receiver that answered and then is silent for this long, plus some round trips, is gone.
constexpr Duration kSilenceTimeout = 2s;
// An overloaded receiver gets this many times its longest delay so far, up to a bound.
constexpr int kAnswerDelayFactor = 4;
constexpr Duration kMaxSilenceTimeout = 10s;
// An ephemeral key is not kept for longer.
constexpr Duration kMaxResumeAge = 1min;
constexpr Duration kProgressTimeout = 30s;
constexpr unsigned kMaxAlertRetransmissions = 2;

}  // namespace

ClientAttempt::ClientAttempt(Instant now, const std::string& receiver_name, RouteSchedule& schedule,
                             std::span<const std::byte> request, TlsEngine& engine,
                             RandomSource& random)
    : engine_(&engine),
      random_(&random),
      schedule_(&schedule),
      receiver_name_(receiver_name),
      client_id_(random.draw_value<std::uint64_t>()),
      exchange_(engine.create_client(receiver_name), channel_),
      start_time_(now) {
  for (const Route& route : schedule.list_routes()) {
    routes_.push_back({route});
  }
  exchange_.set_payload(request);
  process_input();
  restart_timer(now);
}

bool ClientAttempt::handle_datagram(Instant now, const Datagram& datagram) {
  const auto packet = parse_handshake_packet(datagram.bytes);
  if (!packet || packet->client_id != client_id_) {
    return false;
  }
  const auto route = std::ranges::find_if(routes_, [&](const ClientRoute& candidate) {
    return candidate.route.socket_index == datagram.route.socket_index &&
           candidate.route.remote == datagram.route.remote &&
           candidate.route.is_tcp == datagram.route.is_tcp;
  });
  if (route == routes_.end() || is_finished_) {
    return true;
  }
  schedule_->get_policy().count_bytes(now, route->route,
                                      datagram.bytes.size() + route->route.get_header_size(), true);
  if (packet->type == HandshakePacketType::version_mismatch) {
    handle_version_mismatch(now, *packet, *route);
  } else if (packet->version != kProtocolVersion) {
    return true;
  } else if (packet->type == HandshakePacketType::server_data) {
    handle_server_data(now, *packet, datagram.arrival_time, *route);
  } else if (packet->type == HandshakePacketType::retry) {
    handle_retry(now, *packet, datagram.arrival_time, *route);
  } else if (packet->type == HandshakePacketType::reset && state_id_ != 0 &&
             packet->state_id == state_id_ && &*route == current_route_) {
    finish_with_error(ErrorCode::network, "restarted or discarded the handshake");
  }
  if (has_response()) {
    schedule_->record_response();
  }
  return true;
}

Instant ClientAttempt::poll_transmit(Instant now, TransmitQueue& output) {
  if (!is_finished_ && now >= timeout_time_) {
    handle_timeout(now);
  }
  // The routes take turns to be first: a short queue on an uplink may keep only one packet.
  for (std::size_t offset = 0; offset < routes_.size(); ++offset) {
    ClientRoute& route = routes_[(timeout_count_ + offset) % routes_.size()];
    if (std::exchange(route.is_packet_due, false)) {
      transmit_packets(now, route, output);
    }
    route.omits_fragments = false;
  }
  return is_finished_ ? kNever : timeout_time_;
}

bool ClientAttempt::can_resume(Instant now) const {
  // A busy receiver keeps the hello in its queue, so a new attempt would only add work.
  return !is_request_exposed_ && !result_ && !is_finished_ && now < start_time_ + kMaxResumeAge &&
         now < response_time_.value_or(now) + kSilenceTimeout;
}

void ClientAttempt::resume(Instant now, std::span<const std::byte> request) {
  exchange_.set_payload(request);
  timeout_count_ = 0;
  for (ClientRoute& route : routes_) {
    route.next_fragment_index = 0;
    route.is_packet_due = route.is_probe_due = true;
  }
  restart_timer(now);
}

std::optional<Address> ClientAttempt::get_server_address() const {
  return current_route_ != nullptr ? std::optional(current_route_->route.remote) : std::nullopt;
}

std::optional<Result<CompletedHandshake>> ClientAttempt::take_result() {
  return is_finished_ ? std::exchange(result_, std::nullopt) : std::nullopt;
}

void ClientAttempt::handle_version_mismatch(Instant now, const HandshakePacket& packet,
                                            ClientRoute& route) {
  if (state_id_ == 0 && packet.version != kProtocolVersion) {
    response_time_ = now;
    current_route_ = &route;
    finish_with_error(ErrorCode::version_mismatch,
                      fmt::format("uses protocol version {}; this sender uses version {}",
                                  packet.version, kProtocolVersion));
  }
}

void ClientAttempt::handle_retry(Instant now, const HandshakePacket& packet, Instant arrival_time,
                                 ClientRoute& route) {
  // A retry that repeats the token means that the server is full: wait for the timer.
  const bool is_new_token = std::exchange(route.token, packet.token) != packet.token;
  if (is_new_token) {
    route.token_timestamp = get_timestamp(now);
  } else if (static_cast<std::int32_t>(packet.timestamp - route.token_timestamp) < 0) {
    return;  // It answers another packet of the hello that had no token.
  }
  if (state_id_ != 0) {
    return;
  }
  response_time_ = now;
  if (current_route_ == nullptr) {
    select_route(route, packet, arrival_time);
    restart_timer(now);
  }
  if (&route != current_route_) {
    return;
  }
  if (is_new_token) {
    route.next_fragment_index = 0;
    route.is_packet_due = true;
  } else if (!std::exchange(is_server_full_, true)) {
    const double factor = 1 - random_->draw_fraction() / 2;
    timeout_time_ =
        std::max(timeout_time_, now + from_seconds(to_seconds(kFullServerTimeout) * factor));
  }
}

void ClientAttempt::handle_server_data(Instant now, const HandshakePacket& packet,
                                       Instant arrival_time, ClientRoute& route) {
  // Addresses may lead to different servers. The first that creates state is the only one used.
  if (packet.state_id == 0 || (state_id_ != 0 && packet.state_id != state_id_)) {
    return;
  }
  const bool is_first = std::exchange(state_id_, packet.state_id) == 0;
  route.token = packet.token;
  response_time_ = now;
  const bool is_acknowledging = channel_.handle_acknowledgement(packet.acknowledgement);
  const bool has_new_fragment = channel_.handle_fragment(packet.fragment);
  if (!is_first && !is_acknowledging && !has_new_fragment) {
    // The current route has stopped answering, and this one has not.
    if (timeout_count_ > 0 && !has_current_route_answered_) {
      select_route(route, packet, arrival_time);
    }
    has_current_route_answered_ |= &route == current_route_;
    return;
  }
  select_route(route, packet, arrival_time);
  progress_time_ = now;
  timeout_count_ = 0;
  restart_timer(now);
  if (result_) {
    is_finished_ = channel_.is_acknowledged();
  } else if (channel_.has_input()) {
    process_input();
  }
  route.is_packet_due |= has_new_fragment || channel_.find_fragment(route.next_fragment_index);
}

void ClientAttempt::select_route(ClientRoute& route, const HandshakePacket& packet,
                                 Instant arrival_time) {
  current_route_ = &route;
  has_current_route_answered_ = true;
  const auto sample = static_cast<std::int32_t>(get_timestamp(arrival_time) - packet.timestamp);
  const Duration age = std::max<Duration>(arrival_time - start_time_, 1us);
  round_trip_time_ = std::clamp<Duration>(std::chrono::microseconds(sample), 1us, age);
  max_answer_delay_ = std::max(max_answer_delay_, round_trip_time_);
}

void ClientAttempt::process_input() {
  const Status status = exchange_.process_input();
  is_request_exposed_ |= exchange_.is_established();
  if (!status) {
    // A server that refuses a certificate reads nothing after it.
    is_request_exposed_ &= status.error().code != ErrorCode::authentication;
    // The result waits until the receiver has the alert, so that both ends can log the cause.
    result_ = status.error();
    is_finished_ = channel_.is_acknowledged();
  } else if (auto reply = exchange_.take_payload()) {
    auto peer = exchange_.export_peer(*engine_);
    if (peer) {
      peer->route = current_route_->route;
      result_ = CompletedHandshake{std::move(*peer), std::move(*reply), round_trip_time_};
    } else {
      result_ = peer.error();
    }
    is_finished_ = true;
  }
  if (is_finished_ && current_route_ == nullptr) {
    routes_.clear();
  }
}

void ClientAttempt::handle_timeout(Instant now) {
  ++timeout_count_;
  // A late timer shows that this host is short of CPU, and it has not asked meanwhile.
  max_answer_delay_ = std::max(max_answer_delay_, now - timeout_time_);
  const Duration silence_timeout =
      kSilenceTimeout +
      std::max(4 * round_trip_time_,
               std::min(kAnswerDelayFactor * max_answer_delay_, kMaxSilenceTimeout));
  if (result_ && timeout_count_ > kMaxAlertRetransmissions) {
    is_finished_ = true;
  } else if (response_time_ && now - *response_time_ > silence_timeout) {
    schedule_->record_silence(*response_time_);
    finish_with_error(ErrorCode::timeout, "stopped answering during the handshake");
  } else if (state_id_ != 0 && now - progress_time_ > kProgressTimeout) {
    finish_with_error(ErrorCode::timeout, "did not complete the handshake");
  } else {
    const bool is_waiting_for_room = std::exchange(is_server_full_, false) && state_id_ == 0;
    for (ClientRoute& route : routes_) {
      route.next_fragment_index = 0;
      route.is_packet_due = route.is_probe_due = !is_waiting_for_room || &route == current_route_;
    }
    if (timeout_count_ > 1 && has_response() && !channel_.is_acknowledged() && !result_ &&
        !is_waiting_for_room) {
      limit_retransmissions(now);
    } else {
      retransmission_time_ = now;
    }
    has_current_route_answered_ = false;
    restart_timer(now);
  }
}

void ClientAttempt::limit_retransmissions(Instant now) {
  std::vector<ClientRoute*> answered_routes;
  for (ClientRoute& route : routes_) {
    if (route.route.is_tcp) {
      continue;
    }
    route.omits_fragments = true;
    if (route.token != AddressToken{}) {
      answered_routes.push_back(&route);
      // Without state, a server answers a header with the same retry as a full server.
      route.is_packet_due = state_id_ != 0 && &route == current_route_;
    }
  }
  if (now >= retransmission_time_ && !answered_routes.empty()) {
    // The current route has just lost the fragments twice, so its turn comes last.
    const auto current_index = static_cast<std::size_t>(
        std::ranges::find(answered_routes, current_route_) - answered_routes.begin());
    retransmission_index_ = retransmission_index_.value_or(current_index) + 1;
    ClientRoute& route = *answered_routes[*retransmission_index_ % answered_routes.size()];
    route.is_packet_due = true;
    route.omits_fragments = false;
    const Duration interval = kMaxTimeout * std::min(timeout_count_, kMaxBackoffFactor);
    retransmission_time_ =
        now + from_seconds(to_seconds(interval) * (0.5 + random_->draw_fraction()));
  }
}

void ClientAttempt::restart_timer(Instant now) {
  const Duration base =
      current_route_ != nullptr ? round_trip_time_ * 3 / 2 + kProcessingAllowance : kInitialTimeout;
  const Duration timeout =
      std::min(base * (1U << std::min(timeout_count_, 8U)), std::max(base, kMaxTimeout));
  timeout_time_ =
      now + from_seconds(to_seconds(timeout) * (1 - kJitterFraction * random_->draw_fraction()));
}

bool ClientAttempt::is_stalled(Instant now) const {
  // A server that is full, or that waits for its store, answers without progress.
  const bool expects_progress =
      state_id_ != 0 && !(exchange_.is_established() && channel_.is_acknowledged());
  return now >= (expects_progress ? progress_time_ : response_time_.value_or(start_time_)) +
                    (has_response() ? 2 * (kMaxTimeout + round_trip_time_) : kUdpHeadStart);
}

void ClientAttempt::transmit_packets(Instant now, ClientRoute& route, TransmitQueue& output) {
  RoutePolicy& policy = schedule_->get_policy();
  if (!route.is_contacted && (route.route.is_tcp || policy.is_fallback(route.route)) &&
      !is_stalled(now)) {
    return;
  }
  HandshakePacket packet{.type = std::exchange(route.is_probe_due, false)
                                     ? HandshakePacketType::client_probe
                                     : HandshakePacketType::client_data,
                         .client_id = client_id_,
                         .state_id = state_id_,
                         .token = route.token,
                         .timestamp = get_timestamp(now),
                         .acknowledgement = channel_.get_acknowledgement()};
  const ProbeSize size = !has_response() ? schedule_->take_probe(now, route.route)
                         : route.is_contacted || schedule_->is_preferred(route.route)
                             ? ProbeSize::hello
                             : ProbeSize::none;
  if (size == ProbeSize::none ||
      (&route != current_route_ && !policy.take_probe(now, route.route))) {
    return;
  }
  route.is_contacted = true;
  const auto queue_packet = [&](bool is_padded) {
    const std::size_t previous_size = output.get_byte_count();
    queue_handshake_packet(packet, route.route, output, is_padded);
    policy.count_bytes(now, route.route,
                       output.get_byte_count() - previous_size + route.route.get_header_size(),
                       false);
  };
  // Only the current route gets a whole window.
  std::size_t remaining_count = &route == current_route_ ? kFragmentWindowSize
                                : state_id_ == 0         ? kMaxHelloFragmentCount
                                                         : 1;
  auto fragment = route.omits_fragments || size == ProbeSize::header
                      ? std::nullopt
                      : channel_.find_fragment(route.next_fragment_index);
  if (!fragment) {
    queue_packet(false);
  }
  for (; fragment && remaining_count > 0; --remaining_count) {
    packet.fragment = *fragment;
    queue_packet(state_id_ == 0);
    packet.type = HandshakePacketType::client_data;
    route.next_fragment_index = fragment->index + 1;
    fragment = channel_.find_fragment(route.next_fragment_index);
  }
}

// A TLS error that waits for its alert to be acknowledged takes precedence.
void ClientAttempt::finish_with_error(ErrorCode code, std::string_view predicate) {
  if (!result_) {
    result_ = Error{code, fmt::format("the receiver {} {}", receiver_name_, predicate)};
  }
  is_finished_ = true;
}

std::uint32_t ClientAttempt::get_timestamp(Instant time) const {
  return static_cast<std::uint32_t>(to_microseconds(time - start_time_));
}

}  // namespace pullwire
