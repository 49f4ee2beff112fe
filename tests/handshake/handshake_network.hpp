// Clients and one HandshakeServer on a lossy network, in virtual time.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "handshake/handshake_client.hpp"
#include "handshake/handshake_server.hpp"
#include "lab/fake_crypto/fake_random.hpp"

namespace pullwire {

struct NetworkConditions {
  Duration one_way_delay = 10ms;
  Duration jitter{};
  double loss_probability = 0;
  double duplicate_probability = 0;
  double corruption_probability = 0;
  /// Bytes per second, per client and direction; 0 is unlimited.
  double rate = 0;
  /// Uplink indexes whose packets to the server, or from it, are all lost.
  std::set<std::uint32_t> dead_uplinks;
  std::set<std::uint32_t> dead_downlinks;
};

struct TestClient {
  std::unique_ptr<ClientHandshake> handshake;
  std::uint32_t host = 0;
  std::optional<Result<CompletedHandshake>> result;
  Instant poll_time;
  Instant end_time = kNever;
  std::array<Instant, 2> link_idle_times{};
  std::size_t sent_size = 0;
  std::size_t received_size = 0;
};

/// The server replies with the request's bytes.
class HandshakeNetwork {
 public:
  explicit HandshakeNetwork(TlsEngine& server_engine, std::uint64_t seed = 1,
                            const HandshakeLimits& limits = {})
      : random(seed), server_engine_(&server_engine), limits_(limits) {
    restart_server();
  }

  void restart_server() {
    server = std::make_unique<HandshakeServer>(*server_engine_, random, limits_);
  }

  /// Clients with the same `host` share an IP address; 0 selects one of the client's own.
  TestClient& add_client(TlsEngine& engine, const std::string& receiver_name,
                         std::vector<std::byte> request = {}, std::uint32_t uplink_count = 1,
                         std::uint32_t host = 0) {
    std::vector<Route> routes;
    for (std::uint32_t index = 0; index < uplink_count; ++index) {
      routes.push_back({index, kServerAddress});
    }
    TlsClientHandshakeFactory factory(engine, random);
    return clients.emplace_back(TestClient{
        .handshake = factory.start_handshake(now, receiver_name, routes, std::move(request)),
        .host = host != 0 ? host : static_cast<std::uint32_t>(0x0a000000 + clients.size()),
        .poll_time = now});
  }

  void run_for(Duration duration) {
    const Instant end_time = now + duration;
    for (Instant next_time = now; next_time <= end_time; next_time = run_step()) {
      now = std::max(now, next_time);
    }
    now = end_time;
  }

  static inline const Address kServerAddress = Address::from_ipv4(0xc0000201, 7400);

  FakeRandom random;
  Instant now = Instant(1000s);
  NetworkConditions conditions;
  std::deque<TestClient> clients;
  /// While null, packets to the server are lost.
  std::unique_ptr<HandshakeServer> server;
  bool is_replying = true;
  /// If set, it may change each datagram just before its delivery.
  std::function<void(std::vector<std::byte>&)> tamper_with_datagram;
  /// Added to each port of a client, as by a NAT.
  std::uint16_t port_offset = 0;
  std::vector<IncomingHandshake> incoming;
  std::vector<HandshakeFailure> failures;
  /// Every datagram that a client sent, as the server would see it.
  std::vector<std::pair<Route, std::vector<std::byte>>> client_datagrams;

 private:
  struct Packet {
    std::size_t client_index = 0;
    std::uint32_t uplink_index = 0;
    bool is_for_server = false;
    Route route;
    std::vector<std::byte> bytes;
  };

  Instant run_step() {
    while (!packets_.empty() && packets_.begin()->first <= now) {
      deliver_packet(std::move(packets_.extract(packets_.begin()).mapped()));
    }
    Instant next_time = server ? poll_server() : kNever;
    for (std::size_t index = 0; index < clients.size(); ++index) {
      if (clients[index].poll_time <= now) {
        poll_client(index);
      }
      next_time = std::min(next_time, clients[index].poll_time);
    }
    return packets_.empty() ? next_time : std::min(next_time, packets_.begin()->first);
  }

  void deliver_packet(Packet packet) {
    TestClient& client = clients[packet.client_index];
    if (tamper_with_datagram) {
      tamper_with_datagram(packet.bytes);
    }
    if (packet.is_for_server && server) {
      server->handle_datagram(now, {packet.route, packet.bytes, now}, server_output_);
    } else if (!packet.is_for_server) {
      client.received_size += packet.bytes.size();
      client.handshake->handle_datagram(now, {packet.route, packet.bytes, now});
      // As in a sender, a handshake that yields its result here is not polled again.
      client.poll_time = take_result(client) || client.result ? kNever : now;
    }
  }

  bool take_result(TestClient& client) const {
    auto result = client.handshake->take_result();
    if (!result) {
      return false;
    }
    client.result = std::move(result);
    client.end_time = now;
    return true;
  }

  Instant poll_server() {
    Instant next_time = server->poll_transmit(now, server_output_);
    for (IncomingHandshake& handshake : server->take_incoming()) {
      if (is_replying) {
        server->send_reply(now, handshake.handshake_id, handshake.request);
        next_time = now;
      }
      incoming.push_back(std::move(handshake));
    }
    std::ranges::move(server->take_failures(), std::back_inserter(failures));
    for (const Transmit& transmit : server_output_.get_transmits()) {
      const auto owner = owners_.find(transmit.route.remote);
      if (owner != owners_.end() &&
          owner->first == get_address(owner->second.first, owner->second.second)) {
        const auto bytes = server_output_.get_bytes(transmit);
        const auto [client_index, uplink_index] = owner->second;
        send_packet({client_index,
                     uplink_index,
                     false,
                     {uplink_index, kServerAddress},
                     {bytes.begin(), bytes.end()}});
      }
    }
    server_output_.clear();
    return next_time;
  }

  void poll_client(std::size_t index) {
    TestClient& client = clients[index];
    TransmitQueue output;
    client.poll_time = client.handshake->poll_transmit(now, output);
    take_result(client);
    for (const Transmit& transmit : output.get_transmits()) {
      const auto bytes = output.get_bytes(transmit);
      const std::uint32_t uplink_index = transmit.route.socket_index;
      const Route route{0, get_address(index, uplink_index), kServerAddress};
      owners_[route.remote] = {index, uplink_index};
      client.sent_size += bytes.size();
      client_datagrams.emplace_back(route, std::vector(bytes.begin(), bytes.end()));
      send_packet({index, uplink_index, true, route, {bytes.begin(), bytes.end()}});
    }
  }

  Address get_address(std::size_t client_index, std::uint32_t uplink_index) const {
    return Address::from_ipv4(
        clients[client_index].host,
        static_cast<std::uint16_t>(1024 + 4 * client_index + uplink_index + port_offset));
  }

  void send_packet(Packet packet) {
    Instant& idle_time =
        clients[packet.client_index].link_idle_times.at(packet.is_for_server ? 1 : 0);
    idle_time = std::max(idle_time, now);
    if (conditions.rate > 0) {
      idle_time += from_seconds(static_cast<double>(packet.bytes.size()) / conditions.rate);
    }
    const auto& dead_links =
        packet.is_for_server ? conditions.dead_uplinks : conditions.dead_downlinks;
    if (dead_links.contains(packet.uplink_index) ||
        random.draw_fraction() < conditions.loss_probability) {
      return;
    }
    if (random.draw_fraction() < conditions.corruption_probability) {
      packet.bytes[random.draw_value<std::size_t>() % packet.bytes.size()] ^= std::byte{0x10};
    }
    const int copy_count = random.draw_fraction() < conditions.duplicate_probability ? 2 : 1;
    for (int copy = 0; copy < copy_count; ++copy) {
      const Duration jitter = from_seconds(to_seconds(conditions.jitter) * random.draw_fraction());
      packets_.emplace(idle_time + conditions.one_way_delay + jitter, packet);
    }
  }

  TlsEngine* server_engine_;
  HandshakeLimits limits_;
  TransmitQueue server_output_;
  std::multimap<Instant, Packet> packets_;
  std::map<Address, std::pair<std::size_t, std::uint32_t>> owners_;
};

}  // namespace pullwire
