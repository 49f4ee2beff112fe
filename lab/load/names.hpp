// The names of a run's processes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace pullwire::lab {

struct Scenario;

/// A group needs a name for an outbox in memory.
inline constexpr const char* kGroupOutboxName = "lab";
/// `GroupOptions::name`, and the name of the member list.
inline constexpr const char* kGroupName = "aggregators";

std::string get_gateway_name(std::uint32_t gateway);
std::string get_aggregator_name(std::uint32_t aggregator, bool is_standby = false);
/// Returns the name of a gateway's connection: that of its aggregator, or of a lane.
std::string get_connection_name(std::uint32_t index, bool is_lane);
/// The inverses of `get_gateway_name` and `get_connection_name`.
std::optional<std::uint32_t> parse_gateway_name(std::string_view name);
std::optional<std::uint32_t> parse_aggregator_name(std::string_view name);
/// Returns the flow of a `Message::connection_name`. See `Scenario::count_flows`.
std::optional<std::uint32_t> parse_flow_name(const Scenario& scenario, std::string_view name);

}  // namespace pullwire::lab
