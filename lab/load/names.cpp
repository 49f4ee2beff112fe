#include "lab/load/names.hpp"

#include <fmt/format.h>

#include <charconv>

#include "lab/scenario/scenario.hpp"
#include "sender/connection/group_routing.hpp"
#include "wire/priority.hpp"

namespace pullwire::lab {
namespace {

constexpr std::string_view kGatewayPrefix = "gateway-";

std::optional<std::uint32_t> parse_index(std::string_view prefix, std::string_view name) {
  if (!name.starts_with(prefix)) {
    return std::nullopt;
  }
  std::uint32_t index = 0;
  const auto [end, error] = std::from_chars(name.begin() + prefix.size(), name.end(), index);
  return error == std::errc() && end == name.end() ? std::optional(index) : std::nullopt;
}

}  // namespace

std::string get_gateway_name(std::uint32_t gateway) {
  return fmt::format("{}{}", kGatewayPrefix, gateway);
}

std::string get_aggregator_name(std::uint32_t aggregator, bool is_standby) {
  return fmt::format("{}-{}", is_standby ? "standby" : "aggregator", aggregator);
}

std::string get_connection_name(std::uint32_t index, bool is_lane) {
  return is_lane ? make_lane_name(kGroupName, index) : get_aggregator_name(index);
}

std::optional<std::uint32_t> parse_gateway_name(std::string_view name) {
  return parse_index(kGatewayPrefix, name);
}

std::optional<std::uint32_t> parse_aggregator_name(std::string_view name) {
  return parse_index(name.starts_with("aggregator-") ? "aggregator-" : "aggregators/", name);
}

std::optional<std::uint32_t> parse_flow_name(const Scenario& scenario, std::string_view name) {
  const Priority priority = get_connection_priority(name);
  name.remove_suffix(priority == Priority::high ? kUrgentLaneSuffix.size() : 0);
  const std::optional<std::uint32_t> index = name == kGroupName ? 0 : parse_aggregator_name(name);
  return index ? std::optional(scenario.get_flow(*index, priority)) : std::nullopt;
}

}  // namespace pullwire::lab
