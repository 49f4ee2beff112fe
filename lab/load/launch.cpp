#include "lab/load/launch.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace pullwire::lab {
namespace {

using Arguments = std::vector<std::string>;

template <typename Value>
void append_option(Arguments& arguments, std::string_view name, const Value& value) {
  arguments.push_back(fmt::format("--{}={}", name, value));
}

void append_options(Arguments& arguments, std::string_view name,
                    const std::vector<std::string>& values) {
  for (const std::string& value : values) {
    append_option(arguments, name, value);
  }
}

Arguments make_common_arguments(std::string command, const CommonLaunch& launch) {
  Arguments arguments = {std::move(command), launch.scenario_path};
  append_options(arguments, "set", launch.overrides);
  append_option(arguments, "time-dilation", launch.time_dilation);
  append_option(arguments, "load-scale", launch.load_scale);
  append_option(arguments, "transport", to_string(launch.transport));
  append_option(arguments, "run-directory", launch.run_directory.string());
  if (!launch.state_directory.empty()) {
    append_option(arguments, "state-directory", launch.state_directory.string());
  }
  if (!launch.database.empty()) {
    append_option(arguments, "database", launch.database);
  }
  if (launch.start_time) {
    append_option(arguments, "start-time", *launch.start_time);
  }
  append_option(arguments, "verbose", launch.verbose);
  return arguments;
}

}  // namespace

std::string_view to_string(Transport transport) {
  return kTransportNames.at(static_cast<std::size_t>(transport));
}

Result<Transport> parse_transport(std::string_view name) {
  const auto* const found = std::ranges::find(kTransportNames, name);
  if (found == kTransportNames.end()) {
    return Error{ErrorCode::invalid_argument, fmt::format("transport \"{}\" is not one of {}", name,
                                                          fmt::join(kTransportNames, ", "))};
  }
  return static_cast<Transport>(found - kTransportNames.begin());
}

std::vector<std::string> make_arguments(const GatewayLaunch& launch) {
  Arguments arguments = make_common_arguments("gateway", launch.common);
  append_option(arguments, "index", launch.first_gateway);
  append_option(arguments, "count", launch.gateway_count);
  append_options(arguments, "uplink", launch.uplinks);
  append_options(arguments, "aggregator", launch.aggregators);
  append_options(arguments, "standby", launch.standbys);
  append_option(arguments, "emulated", launch.emulated);
  return arguments;
}

std::vector<std::string> make_arguments(const AggregatorLaunch& launch) {
  Arguments arguments = make_common_arguments("aggregator", launch.common);
  append_option(arguments, "index", launch.aggregator);
  append_option(arguments, "standby", launch.is_standby);
  append_option(arguments, "listen", launch.listen);
  append_option(arguments, "io-threads", launch.io_threads);
  if (launch.standing_credit) {
    append_option(arguments, "standing-credit", *launch.standing_credit);
  }
  return arguments;
}

Result<Scenario> load_launch_scenario(const CommonLaunch& launch) {
  auto scenario = load_scenario(launch.scenario_path, launch.overrides);
  if (!scenario) {
    return scenario;
  }
  if (const Status support = check_transport_support(*scenario, launch.transport); !support) {
    return support.error();
  }
  return dilate_time(scale_load(*std::move(scenario), launch.load_scale), launch.time_dilation);
}

Status check_transport_support(const Scenario& scenario, Transport transport) {
  if (transport != Transport::pullwire &&
      (scenario.durable || scenario.aggregators.has_sql_store())) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("transport {} does not support durable, standby, group or store",
                             to_string(transport))};
  }
  return {};
}

Status create_directory_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) {
    return Error{ErrorCode::storage,
                 fmt::format("cannot create directory {}: {}", path.string(), error.message())};
  }
  return {};
}

std::filesystem::path get_record_directory(const std::filesystem::path& run_directory) {
  return run_directory / "records";
}

std::filesystem::path get_gateway_state_directory(const std::filesystem::path& state_directory,
                                                  std::uint32_t gateway) {
  return state_directory / fmt::format("gateway-{}", gateway);
}

std::filesystem::path get_aggregator_state_directory(const std::filesystem::path& state_directory,
                                                     std::uint32_t aggregator) {
  return state_directory / fmt::format("aggregator-{}", aggregator);
}

}  // namespace pullwire::lab
