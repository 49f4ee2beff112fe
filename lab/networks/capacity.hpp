// What a scenario's links can carry, and how long its round trips are.
#pragma once

#include "lab/scenario/scenario.hpp"

namespace pullwire::networks {

/// Returns `scenario` with each path cut while an event makes it lose more than 5%. The ideal
/// scheduler has no loss, so it must not count on such a path.
lab::Scenario cut_lossy_paths(lab::Scenario scenario);

/// Returns the round trip of the gateway's fastest working path when that is longest, in seconds,
/// with jitter, one packet's serialization and the hosts' scheduling. Infinite during an outage.
double get_round_trip_seconds(const lab::Scenario& scenario, std::uint32_t gateway);

/// Returns the keep-alives per second that `scenario` sends to one aggregator while idle.
double get_keep_alive_rate(const lab::Scenario& scenario);
inline constexpr double kKeepAliveBytes = 90;

/// Returns the IP bytes that an average message of `load` needs.
double get_mean_wire_bytes(const lab::LoadSpec& load);

/// Returns the highest `messages_per_s` that fits: with keep-alives it stays under 85% of every
/// link at all times, and three round trips of it fit the send buffers and the memory budget.
/// The result is not positive if nothing fits.
double get_max_message_rate(const lab::Scenario& scenario);

/// Returns the longest time that a link's spare capacity needs for the bursts and for the backlog
/// of the stalls, in seconds.
double get_backlog_seconds(const lab::Scenario& scenario);

}  // namespace pullwire::networks
