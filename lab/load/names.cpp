#include "lab/load/names.hpp"

#include <fmt/format.h>

#include <charconv>

#include "sender/connection/group_routing.hpp"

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

}  // namespace pullwire::lab
