#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "lab/load/gateway_application.hpp"
#include "lab/load/process_usage.hpp"
#include "lab/load/programs.hpp"
#include "lab/load/pullwire_transport.hpp"
#include "lab/peers/tcp_transport.hpp"
#include "wire/packet_header.hpp"

namespace pullwire::lab {
namespace {

/// A killed process loses up to this much of its CPU time from the record.
constexpr Duration kUsageInterval = 1s;

Status validate_launch(const GatewayLaunch& launch, const Scenario& scenario) {
  const std::size_t aggregator_count = scenario.aggregators.count;
  const std::size_t standby_count = scenario.aggregators.standby ? aggregator_count : 0;
  if (launch.gateway_count == 0 ||
      std::size_t{launch.first_gateway} + launch.gateway_count > scenario.gateways.size()) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("--index {} and --count {} do not select among the {} gateways",
                             launch.first_gateway, launch.gateway_count, scenario.gateways.size())};
  }
  const auto has_count = [&](const std::vector<std::string>& addresses, std::size_t count) {
    return addresses.size() == count || addresses.size() == count * launch.gateway_count;
  };
  if (!has_count(launch.aggregators, aggregator_count) ||
      !has_count(launch.standbys, standby_count)) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("the scenario needs {} --aggregator and {} --standby addresses",
                             aggregator_count, standby_count)};
  }
  if (launch.uplinks.size() > kMaxPathCount && !has_count(launch.uplinks, kMaxPathCount)) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("expected up to {0} --uplink addresses, or {0} for each gateway",
                             kMaxPathCount)};
  }
  return {};
}

/// Returns the addresses of the gateway at `position` in the process.
std::vector<std::string> select_addresses(std::span<const std::string> addresses, std::size_t count,
                                          std::size_t position) {
  if (addresses.size() > count) {
    addresses = addresses.subspan(position * count, count);
  }
  return {addresses.begin(), addresses.end()};
}

Status run_gateway(const RunContext& context, const GatewayLaunch& launch, std::uint32_t gateway,
                   GatewayTotals& totals, const std::stop_token& stop) {
  const std::size_t aggregator_count = context.get_scenario().aggregators.count;
  const std::size_t position = gateway - launch.first_gateway;
  GatewayEndpoints endpoints{gateway, select_addresses(launch.uplinks, kMaxPathCount, position),
                             select_addresses(launch.aggregators, aggregator_count, position),
                             select_addresses(launch.standbys, aggregator_count, position),
                             launch.emulated};
  endpoints.uplinks.resize(std::clamp<std::size_t>(
      endpoints.uplinks.size(), 1, context.get_scenario().gateways[gateway].paths.size()));
  if (launch.common.transport != Transport::pullwire &&
      context.get_scenario().load.urgent_fraction != 0) {
    return Error{ErrorCode::invalid_argument, "load.urgent_fraction needs the pullwire transport"};
  }
  const auto transport = launch.common.transport == Transport::pullwire
                             ? open_pullwire_gateway(context, endpoints)
                             : open_tcp_gateway(context, endpoints);
  if (!transport) {
    return transport.error();
  }
  return run_gateway_application(context, gateway, **transport, totals, stop);
}

/// Records the process's usage from t=0 until it must stop or `is_running` returns false.
void record_usage(const RunContext& context, GatewayTotals& totals, const StopWaiter& wait_for_stop,
                  Duration phase, const std::function<bool()>& is_running) {
  std::uint64_t initial_cpu_ns = 0;
  bool must_stop = false;
  while (!must_stop) {
    const Duration now = context.get_time();
    const bool has_started = now >= Duration::zero();
    must_stop = wait_for_stop(has_started ? kUsageInterval - (now + phase) % kUsageInterval
                                          : std::min(-now, RunControl::kMinStartNotice)) ||
                !is_running() || context.has_expired();
    if (has_started) {
      totals.cpu_ns = read_cpu_ns() - initial_cpu_ns;
      totals.max_rss_bytes = read_peak_rss_bytes();
    } else {
      initial_cpu_ns = read_cpu_ns();
    }
  }
}

}  // namespace

Status run_gateways(const GatewayLaunch& launch, const StopWaiter& wait_for_stop) {
  retain_freed_memory();
  const auto opened = RunContext::open(launch.common);
  if (!opened) {
    return opened.error();
  }
  const RunContext& context = **opened;
  if (Status status = validate_launch(launch, context.get_scenario()); !status) {
    return status;
  }
  const auto totals = RecordFile<GatewayTotals>::open(
      context.get_record_path(fmt::format("totals-{}-{}", launch.first_gateway, getpid())),
      launch.gateway_count);
  if (!totals) {
    return totals.error();
  }
  std::vector<Status> statuses(launch.gateway_count);
  std::atomic<std::uint32_t> running_count = launch.gateway_count;
  std::stop_source stop;
  std::vector<std::jthread> threads;
  for (std::uint32_t index = 0; index < launch.gateway_count; ++index) {
    threads.emplace_back([&, index] {
      statuses[index] = run_gateway(context, launch, launch.first_gateway + index, (*totals)[index],
                                    stop.get_token());
      if (!statuses[index]) {
        stop.request_stop();
      }
      --running_count;
    });
  }
  // Processes that all sampled at the same instant would delay the load.
  const Duration phase =
      kUsageInterval * launch.first_gateway / std::ssize(context.get_scenario().gateways);
  record_usage(context, (*totals)[0], wait_for_stop, phase, [&] { return running_count > 0; });
  stop.request_stop();
  threads.clear();
  const auto failure = std::ranges::find_if(statuses, std::logical_not());
  return failure == statuses.end() ? Status() : *failure;
}

}  // namespace pullwire::lab
