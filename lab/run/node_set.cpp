#include "lab/run/node_set.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "lab/emulator/address_plan.hpp"
#include "lab/run/namespace_settings.hpp"
#include "wire/packet_header.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint16_t kAggregatorPort = 7400;
constexpr Duration kStopTimeout = 30s;
constexpr std::uint32_t kLoopbackNetwork = 127U << 24U;

/// The process id selects a loopback /24, so that concurrent direct runs do not collide.
std::uint32_t get_loopback_address(std::uint32_t host) {
  return kLoopbackNetwork | (static_cast<std::uint32_t>(::getpid()) & 0xffffU) << 8U | host;
}

/// `host` is kLocalHost for the aggregator itself, and its own index for a gateway.
std::string format_endpoint(const RunOptions& options, std::uint32_t endpoint, std::uint32_t host) {
  const std::uint32_t address = options.is_direct
                                    ? get_loopback_address(kFirstEndpointOctet + endpoint)
                                    : get_endpoint_address(endpoint, host);
  return fmt::format("{}:{}", format_ipv4(address), kAggregatorPort);
}

GatewayLaunch make_gateway_launch(const Scenario& scenario, const RunOptions& options,
                                  std::uint32_t shard_count, std::uint32_t first_gateway,
                                  std::uint32_t gateway_count) {
  GatewayLaunch launch{.common = options.launch,
                       .first_gateway = first_gateway,
                       .gateway_count = gateway_count,
                       .emulated = !options.is_direct};
  const bool has_own_hosts = scenario.aggregators.lane_count != 0 && !options.is_direct;
  for (std::uint32_t gateway = first_gateway; gateway < first_gateway + gateway_count; ++gateway) {
    for (std::uint32_t path = 0; has_own_hosts && path < kMaxPathCount; ++path) {
      launch.uplinks.push_back(
          format_ipv4(get_path_address(path, get_own_host(gateway, shard_count))));
    }
    for (auto path = static_cast<std::uint32_t>(launch.uplinks.size());
         path < scenario.gateways[gateway].paths.size(); ++path) {
      launch.uplinks.push_back(format_ipv4(options.is_direct
                                               ? get_loopback_address(kFirstPathOctet + path)
                                               : get_path_address(path)));
    }
    for (std::uint32_t aggregator = 0; aggregator < scenario.aggregators.count; ++aggregator) {
      launch.aggregators.push_back(format_endpoint(options, get_endpoint(aggregator, false),
                                                   has_own_hosts ? kLocalHost : gateway));
      if (scenario.aggregators.standby) {
        launch.standbys.push_back(
            format_endpoint(options, get_endpoint(aggregator, true), gateway));
      }
    }
  }
  return launch;
}

Error make_node_error(const Node& node, const Status& exit) {
  return {ErrorCode::closed,
          fmt::format("{} {}", node.name, exit ? "exited early" : exit.error().message)};
}

}  // namespace

Status Node::start_process() {
  environment.blocks_sigterm = true;
  // Unlike its path, this link names the running program even after a rebuild.
  Result<ChildProcess> child =
      ChildProcess::start_program(environment, "/proc/self/exe", arguments);
  if (!child) {
    return child.error();
  }
  process = *std::move(child);
  return {};
}

Status Node::restart_if_due() {
  return kill_count == 0 && !is_closing ? start_process() : Status();
}

NodeSet make_nodes(const Scenario& scenario, const RunOptions& options, std::uint32_t shard_count,
                   const ProcessEnvironment& aggregator_environment,
                   const ProcessEnvironment& gateway_environment) {
  NodeSet nodes;
  const std::filesystem::path& state_directory = options.launch.state_directory;
  const std::uint32_t aggregator_count = scenario.aggregators.count;
  for (std::uint32_t index = 0; index < aggregator_count * (scenario.aggregators.standby ? 2 : 1);
       ++index) {
    AggregatorLaunch launch{.common = options.launch,
                            .aggregator = index % aggregator_count,
                            .is_standby = index >= aggregator_count,
                            .io_threads = options.io_threads,
                            .standing_credit = options.standing_credit};
    launch.listen =
        format_endpoint(options, get_endpoint(launch.aggregator, launch.is_standby), kLocalHost);
    nodes.aggregators.push_back(
        {.name =
             fmt::format("{} {}", launch.is_standby ? "standby" : "aggregator", launch.aggregator),
         .arguments = make_arguments(launch),
         .environment = aggregator_environment,
         .state_directory = get_aggregator_state_directory(state_directory, launch.aggregator),
         .kill_count = launch.aggregator < scenario.aggregators.count_initial_members() ? 0U : 1U});
  }

  const auto gateway_count = static_cast<std::uint32_t>(scenario.gateways.size());
  for (std::uint32_t first = 0; first < gateway_count; first += options.gateways_per_process) {
    const GatewayLaunch launch =
        make_gateway_launch(scenario, options, shard_count, first,
                            std::min(options.gateways_per_process, gateway_count - first));
    nodes.gateways.push_back(
        {.name = fmt::format("gateway {}", launch.first_gateway),
         .arguments = make_arguments(launch),
         .environment = gateway_environment,
         .state_directory = get_gateway_state_directory(state_directory, launch.first_gateway)});
  }
  return nodes;
}

Status check_nodes_running(std::vector<Node>& nodes) {
  for (Node& node : nodes) {
    if (node.is_closing && !node.process.is_running()) {
      node.is_closing = false;
      const Status exit = node.process.wait_for_exit(kNever);
      if (Status status = exit ? node.restart_if_due() : make_node_error(node, exit); !status) {
        return status;
      }
    } else if (!node.is_closing && node.kill_count == 0 && !node.process.is_running()) {
      ++node.kill_count;
      return make_node_error(node, node.process.wait_for_exit(kNever));
    }
  }
  return {};
}

Status stop_nodes(std::vector<Node>& nodes) {
  for (const Node& node : nodes) {
    node.process.send_signal(SIGTERM);
    node.process.send_signal(SIGCONT);
  }
  const Instant deadline = read_clock() + kStopTimeout;
  Status result;
  for (Node& node : nodes) {
    const Status status = node.process.wait_for_exit(deadline);
    if (!status && (node.kill_count == 0 || node.is_closing) && result) {
      result = make_node_error(node, status);
    }
  }
  return result;
}

}  // namespace pullwire::lab
