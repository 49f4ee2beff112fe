#include "lab/sim/tcp_model.hpp"

#include "lab/sim/fabric.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire::sim {
namespace {

using lab::Direction;

constexpr double kMaxUnsentSize = 32_KiB;
constexpr double kMinRate = 20'000;
/// The factors of the rate for each segment that the ingress link drops or carries.
constexpr double kDecrease = 0.8;
constexpr double kIncrease = 1.01;

std::uint32_t get_segment_size(const Flow& flow, std::size_t datagram_size) {
  return get_ip_size(flow, datagram_size) + kTcpHeaderExcess;
}

}  // namespace

const lab::PathSpec& TcpModel::get_spec(const Flow& flow) const {
  return network_.get_access_link(flow.gateway, flow.path, Direction::up)
      .get_state(loop_.get_time())
      .spec;
}

void TcpModel::send_datagram(Flow flow, Direction direction, std::span<const std::byte> bytes) {
  Connection& connection = connections_[get_key(flow)];
  Instant send_time = loop_.get_time();
  if (direction == Direction::up) {
    if (connection.binding != flow.binding) {
      connection = {connection.number + 1, flow.binding};
    }
    flow.connection_number = connection.number;
    SendState& state = connection.state;
    state.rate = std::min(state.rate, get_spec(flow).up_bits_per_second / 8);
    send_time = std::max(send_time, state.drain_time);
    state.drain_time = send_time + from_seconds(get_segment_size(flow, bytes.size()) / state.rate);
  } else if (flow.connection_number != connection.number) {
    return;
  }
  const auto segment =
      std::make_shared<Segment>(Segment{flow, direction, {bytes.begin(), bytes.end()}, send_time});
  connection.segments[static_cast<std::size_t>(direction)].push_back(segment);
  schedule_step(send_time, segment, &TcpModel::cross_access_link);
}

SendState TcpModel::get_send_state(const Flow& flow) const {
  const auto entry = connections_.find(get_key(flow));
  SendState state = entry == connections_.end() ? SendState() : entry->second.state;
  state.is_writable =
      state.drain_time < loop_.get_time() + from_seconds(kMaxUnsentSize / state.rate);
  return state;
}

void TcpModel::schedule_step(Instant time, const std::shared_ptr<Segment>& segment,
                             void (TcpModel::*step)(const std::shared_ptr<Segment>&)) {
  loop_.schedule_at(time, [this, step, reference = std::weak_ptr(segment)] {
    if (const auto current = reference.lock()) {
      (this->*step)(current);
    }
  });
}

void TcpModel::cross_access_link(const std::shared_ptr<Segment>& segment) {
  const Flow& flow = segment->flow;
  const std::optional<Duration> extra_delay = links_.filter(flow);
  const std::uint32_t size =
      std::min(get_segment_size(flow, segment->bytes.size()), get_spec(flow).mtu);
  const lab::Transit transit =
      extra_delay ? network_.get_access_link(flow.gateway, flow.path, segment->direction)
                        .transmit(loop_.get_time(), size, flow.binding, false)
                  : lab::Transit();
  if (transit.copy_count == 0 || transit.corruption) {
    handle_loss(segment);
    return;
  }
  schedule_step(transit.arrival + *extra_delay, segment,
                segment->direction == Direction::up ? &TcpModel::cross_ingress_link
                                                    : &TcpModel::handle_arrival);
}

void TcpModel::cross_ingress_link(const std::shared_ptr<Segment>& segment) {
  const Flow& flow = segment->flow;
  const auto arrival = links_.cross_ingress(flow, get_segment_size(flow, segment->bytes.size()));
  double& rate = connections_.at(get_key(flow)).state.rate;
  rate = std::max(kMinRate, rate * (arrival ? kIncrease : kDecrease));
  if (arrival) {
    schedule_step(*arrival, segment, &TcpModel::handle_arrival);
  } else {
    handle_loss(segment);
  }
}

void TcpModel::handle_loss(const std::shared_ptr<Segment>& segment) {
  const Instant now = loop_.get_time();
  if (now > segment->send_time + kMaxRoundTripTime) {
    Connection& connection = connections_.at(get_key(segment->flow));
    connection = {connection.number + 1, connection.binding};
  } else {
    schedule_step(now + (now - segment->send_time) + get_spec(segment->flow).rtt + 1ms, segment,
                  &TcpModel::cross_access_link);
  }
}

void TcpModel::handle_arrival(const std::shared_ptr<Segment>& segment) {
  segment->has_arrived = true;
  auto& segments = connections_.at(get_key(segment->flow))
                       .segments[static_cast<std::size_t>(segment->direction)];
  for (; !segments.empty() && segments.front()->has_arrived; segments.pop_front()) {
    links_.deliver(segments.front()->flow, segment->direction, segments.front()->bytes);
  }
}

}  // namespace pullwire::sim
