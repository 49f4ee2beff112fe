// Carries datagrams between simulated hosts over the lab's link model.
#pragma once

#include <functional>
#include <vector>

#include "base/datagram.hpp"
#include "lab/link/network.hpp"
#include "lab/sim/event_loop.hpp"
#include "lab/sim/tcp_model.hpp"

namespace pullwire::sim {

Address make_receiver_address(std::uint32_t receiver, bool is_ipv6);
/// Returns the route on which the gateway of `flow` sees its packets.
Route make_gateway_route(const Flow& flow);
/// Returns the route on which the receiver of `flow` sees its packets.
Route make_receiver_route(const Flow& flow);
inline std::uint32_t get_ip_size(const Flow& flow, std::size_t udp_payload_size) {
  return static_cast<std::uint32_t>(udp_payload_size) + (flow.is_ipv6 ? 48 : 28);
}

/// A host's network interface.
class Endpoint {
 public:
  virtual ~Endpoint() = default;
  /// Takes `packet`, whose arrival is in the future.
  virtual void accept_packet(Packet* packet) = 0;
};

/// Receiver host `r` is behind the ingress link of aggregator `r % aggregators.count`.
class Fabric {
 public:
  /// Returns how much longer than its links the next datagram of a flow takes, or nothing to drop
  /// it.
  using Filter = std::function<std::optional<Duration>(const Flow&)>;
  /// Sees each datagram that enters its first link.
  using Observer = std::function<void(const Flow&, lab::Direction, std::span<const std::byte>,
                                      const lab::Transit&)>;

  Fabric(const lab::Scenario& scenario, EventLoop& loop);

  void add_gateway(Endpoint& endpoint) { gateways_.push_back(&endpoint); }
  void add_receiver(Endpoint& endpoint) { receivers_.push_back(&endpoint); }
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  /// Drops each UDP datagram to a gateway whose payload exceeds `size` bytes.
  void set_max_return_size(std::size_t size) { max_return_size_ = size; }
  void set_observer(Observer observer) { observer_ = std::move(observer); }

  /// Both send and clear `queue`.
  void send_from_gateway(std::uint32_t gateway, std::uint32_t port_index, TransmitQueue& queue);
  void send_from_receiver(std::uint32_t receiver, TransmitQueue& queue);

  SendState get_tcp_state(std::uint32_t gateway, std::uint32_t port_index,
                          const Route& route) const;

  /// Every host uses this queue, which keeps it in the CPU's cache.
  TransmitQueue& get_transmit_queue() { return transmit_queue_; }
  PacketPool& get_pool() { return pool_; }
  lab::Network& get_network() { return network_; }

 private:
  void send_transmit(const Flow& flow, lab::Direction direction, std::span<const std::byte> bytes,
                     std::size_t segment_size);
  void send_datagram(const Flow& flow, lab::Direction direction, std::span<const std::byte> bytes,
                     Duration extra_delay);
  void enter_ingress(Packet* packet);
  TcpModel::Links make_tcp_links();

  EventLoop& loop_;
  lab::Network network_;
  std::uint32_t aggregator_count_;
  PacketPool pool_;
  TransmitQueue transmit_queue_;
  Filter filter_;
  std::size_t max_return_size_ = SIZE_MAX;
  Observer observer_;
  TcpModel tcp_{loop_, network_, make_tcp_links()};
  std::vector<Endpoint*> gateways_;
  std::vector<Endpoint*> receivers_;
};

}  // namespace pullwire::sim
