// The hosts of a scenario, configured with only what an operator would know.
#pragma once

#include "lab/scenario/scenario.hpp"
#include "lab/sim/receiver_host.hpp"
#include "lab/sim/sender_host.hpp"

namespace pullwire::sim {

struct DeploymentOptions {
  std::uint32_t shard_count = 2;
  /// Of each receiver, over all its shards.
  std::uint64_t socket_buffer = 16_MiB;
  std::optional<std::uint64_t> standing_credit;
  std::uint64_t max_message_size = 4_MiB;
  bool uses_ipv6 = false;
  /// If true, a standby has its primary's name, and is only a second address to the senders.
  bool hides_standbys = false;
  /// If true, each connection has the other aggregators as its standbys. They need one database.
  bool has_mutual_standbys = false;
  /// Empty for unnamed outboxes.
  std::string outbox_name;
  std::optional<std::uint32_t> max_delivery_count;
  /// Without it, only gateways on which `block_udp` is ever set have TCP paths.
  bool uses_tcp = false;
};

std::string make_sender_name(std::uint32_t index);
/// The inverse of `make_sender_name`.
std::uint32_t parse_sender_index(std::string_view name);
/// Returns the aggregator after which a connection is named.

/// The primaries come first, then the standbys.
/// Returns the core's index of a connection, which the urgent lanes before it have raised.
std::uint32_t find_queue_index(const SenderCore& core, std::uint32_t public_index);
/// Returns the public index of the connection that sends `flow`.
std::uint32_t find_base_index(const lab::Scenario& scenario, const SenderCore& core,
                              std::uint32_t flow);

std::uint32_t count_receiver_hosts(const lab::Scenario& scenario);
SenderHostConfig make_sender_config(const lab::Scenario& scenario, const DeploymentOptions& options,
                                    std::uint32_t gateway);
ReceiverHostConfig make_receiver_config(const lab::Scenario& scenario,
                                        const DeploymentOptions& options, std::uint32_t receiver);

}  // namespace pullwire::sim
