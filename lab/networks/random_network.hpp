// Seeded random scenario files whose load fits.
#pragma once

#include "lab/scenario/scenario.hpp"
#include "lab/scenario/table_reader.hpp"

namespace pullwire::networks {

/// Returns a scenario document. Its load and its bursts each need at most about `max_packet_count`
/// packets, which bounds the cost of simulating it.
toml::table draw_network(std::uint64_t seed, double max_packet_count);

std::string format_network(const toml::table& network);
Result<lab::Scenario> parse_network(const toml::table& network);

}  // namespace pullwire::networks
