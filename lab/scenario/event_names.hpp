// The `kind` strings of the file format.
#pragma once

#include <array>
#include <string_view>

namespace pullwire::lab {

/// Indexed by EventKind.
inline constexpr std::array<std::string_view, 19> kEventNames = {
    "burst",          "set_load",        "cut_path",      "set_path",        "rebind_path",
    "set_link",       "cross_traffic",   "set_consumer",  "stall_consumer",  "pause_aggregator",
    "pause_gateways", "kill_aggregator", "kill_gateways", "stop_aggregator", "pause_database",
    "kill_database",  "promote_replica", "add_member",    "remove_member"};

}  // namespace pullwire::lab
