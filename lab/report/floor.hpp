// The latency of an ideal scheduler on a run's own messages.
#pragma once

#include <span>
#include <vector>

#include "lab/check/checker.hpp"

namespace pullwire::lab {

/// Returns the IP bytes of `payload_size` bytes in packets of `mtu` with 60 bytes of headers each.
double get_ideal_wire_bytes(double payload_size, std::uint32_t mtu);

/// Returns the lowest latency of each of `messages`, which are sorted by key.
///
/// The ideal scheduler knows every path's rate, delay and cuts, splits a message over all usable
/// paths by earliest arrival, and hears the confirmation on the fastest path. It has no loss, no
/// jitter, no shared ingress link and no slow application. With ordered messages, a gateway serves
/// them in order of due time; an unordered message has the gateway's paths to itself.
std::vector<std::int64_t> compute_floor_latencies(const Scenario& scenario,
                                                  std::span<const MessageRow> messages);

/// The times of one message under the ideal scheduler, in seconds; infinite if no path returns.
struct IdealTransfer {
  double first_arrival = 0;
  double last_arrival = 0;
  double return_delay = 0;
};

/// Returns the transfers from which compute_floor_latencies() derives its result.
std::vector<IdealTransfer> schedule_ideal_transfers(const Scenario& scenario,
                                                    std::span<const MessageRow> messages);

/// Returns kNoTime if `confirmation_seconds` is infinite.
std::int64_t get_latency_ns(const MessageRow& row, double confirmation_seconds);

/// Calls `visit` with the rows of each gateway that has any. `messages` are sorted by key.
template <typename Visitor>
void visit_gateways(std::span<const MessageRow> messages, Visitor visit) {
  while (!messages.empty()) {
    const auto end = std::ranges::partition_point(messages, [&](const MessageRow& row) {
      return row.key.gateway == messages.front().key.gateway;
    });
    visit(std::span(messages.begin(), end));
    messages = {end, messages.end()};
  }
}

}  // namespace pullwire::lab
