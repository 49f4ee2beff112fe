// What the protocol core can observe of TCP.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/datagram.hpp"
#include "lab/link/network.hpp"
#include "lab/sim/event_loop.hpp"
#include "lab/sim/packet.hpp"

namespace pullwire::sim {

/// A connection delivers in order, so a lost segment delays all later ones. It has back-pressure,
/// and after 4 s of retransmissions it loses what it holds and is replaced by another.
///
/// It is for finding faults, and its speed means little: it has no handshake, and knows the rate
/// and the MTU of its access link.
class TcpModel {
 public:
  struct Links {
    /// As Fabric::Filter.
    std::function<std::optional<Duration>(const Flow&)> filter;
    /// Offers a segment to the receiver's link. Returns its arrival, unless it is dropped.
    std::function<std::optional<Instant>(const Flow&, std::uint32_t ip_size)> cross_ingress;
    std::function<void(const Flow&, lab::Direction, std::span<const std::byte>)> deliver;
  };

  TcpModel(EventLoop& loop, lab::Network& network, Links links)
      : loop_(loop), network_(network), links_(std::move(links)) {}

  void send_datagram(Flow flow, lab::Direction direction, std::span<const std::byte> bytes);
  /// Its `drain_time` is on the loop's clock.
  SendState get_send_state(const Flow& flow) const;

 private:
  struct Segment {
    Flow flow;
    lab::Direction direction;
    std::vector<std::byte> bytes;
    Instant send_time;
    bool has_arrived = false;
  };

  struct Connection {
    std::uint32_t number = 0;
    std::uint32_t binding = 0;
    SendState state;
    /// By direction.
    std::array<std::deque<std::shared_ptr<Segment>>, 2> segments;
  };

  using Key = std::array<std::uint32_t, 4>;

  static Key get_key(const Flow& flow) {
    return {flow.gateway, flow.path, flow.port_index, flow.receiver};
  }
  /// Calls `step` at `time`, unless the segment's connection has ended by then.
  void schedule_step(Instant time, const std::shared_ptr<Segment>& segment,
                     void (TcpModel::*step)(const std::shared_ptr<Segment>&));
  void cross_access_link(const std::shared_ptr<Segment>& segment);
  void cross_ingress_link(const std::shared_ptr<Segment>& segment);
  void handle_loss(const std::shared_ptr<Segment>& segment);
  void handle_arrival(const std::shared_ptr<Segment>& segment);
  const lab::PathSpec& get_spec(const Flow& flow) const;

  EventLoop& loop_;
  lab::Network& network_;
  Links links_;
  std::map<Key, Connection> connections_;
};

}  // namespace pullwire::sim
