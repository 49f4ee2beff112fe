// The IP-level link emulator. It treats TCP, MPTCP and UDP alike.
#pragma once

#include <atomic>
#include <vector>

#include "lab/emulator/direction_statistics.hpp"
#include "lab/emulator/tun_device.hpp"
#include "lab/link/network.hpp"

namespace pullwire::lab {

/// The two devices that carry the gateways of one shard.
struct ShardDevices {
  TunDevice gateway_side;
  TunDevice aggregator_side;
};

/// How a running emulator is steered. It may live in memory that processes share.
struct EmulatorControl {
  std::atomic<Instant> origin = kNever;
  std::atomic<bool> is_ready = false;
  std::atomic<bool> should_stop = false;
};

/// Trivially copyable.
struct EmulatorStatistics {
  DirectionStatistics up;
  DirectionStatistics down;
};

/// Returns the packets per second that the highest Poisson rate of `scenario` sends up.
double estimate_poisson_packet_rate(const Scenario& scenario);
/// Also takes outages, bursts and the access links' rates into account. A burst counts as
/// `burst_factor` times the ingress links' rate. Adds `replies_per_message` packets down for each
/// message.
double estimate_packet_rate(const Scenario& scenario, double burst_factor,
                            double replies_per_message = 0);

/// Carries packets through `network` until `control.should_stop`. A thread busy-polls on each of
/// `polling_cpus`: one per shard, or one per shard and direction, and one for the ingress links. If
/// it is empty, the calling thread does everything and sleeps while idle.
EmulatorStatistics run_emulator(const Scenario& scenario, Network& network,
                                std::span<const ShardDevices> shards,
                                std::span<const unsigned> polling_cpus, EmulatorControl& control);

}  // namespace pullwire::lab
