#include "lab/sim/hostile_host.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kTick = 2ms;
constexpr Duration kRoundTripTime = 6ms;
/// The host cannot flood the link: its path has this fraction of the ingress rate.
constexpr double kLinkFraction = 1.0 / 32;

}  // namespace

lab::Scenario add_hostile_gateway(lab::Scenario scenario) {
  const double rate = scenario.aggregators.link_bits_per_second * kLinkFraction;
  scenario.gateways.push_back({.paths = {{kRoundTripTime, rate, rate}}});
  return scenario;
}

HostileHost::HostileHost(Environment& environment, const lab::Scenario& scenario,
                         const DeploymentOptions& deployment, const HostileOptions& options)
    : environment_(environment),
      config_(make_sender_config(scenario, deployment, scenario.gateways.size() - 1)),
      random_(environment.make_random()),
      tls_engine_(config_.name, random_),
      handshakes_(tls_engine_, random_),
      socket_(environment.get_fabric().get_pool(), UINT64_MAX) {
  const ResolvedReceiver& receiver = config_.connections[0].receivers[0];
  for (std::uint32_t index = 0; index < options.session_count; ++index) {
    sessions_.emplace_back(options.abuse, deployment.max_message_size, random_, handshakes_,
                           receiver.name, Route{0, receiver.addresses[0]});
  }
  environment.get_fabric().add_gateway(*this);
  environment.record_greedy_sender();
  environment.schedule_at({}, [this] { run_iteration(); });
}

void HostileHost::run_iteration() {
  if (is_stopped_) {
    return;
  }
  const Instant now = environment_.get_loop().get_time();
  socket_.read_packets(now, [&](Packet& packet) {
    const Datagram datagram{make_gateway_route(packet.flow), packet.bytes, packet.arrival};
    for (HostileSession& session : sessions_) {
      if (session.handle_datagram(now, datagram)) {
        break;
      }
    }
  });
  Fabric& fabric = environment_.get_fabric();
  for (HostileSession& session : sessions_) {
    session.poll_transmit(now, fabric.get_transmit_queue());
  }
  fabric.send_from_gateway(config_.gateway, 0, fabric.get_transmit_queue());
  environment_.get_loop().schedule_after(kTick, [this] { run_iteration(); });
}

}  // namespace pullwire::sim
