// How an operator sees the end of a replay, for real sockets and the simulator.
#pragma once

#include <algorithm>

#include "pullwire/fleet.hpp"

namespace pullwire::lab {

/// Returns whether `gateway_count` gateways have reported that their replays are complete.
inline bool are_replays_complete(ReceiptStore& store, std::size_t gateway_count) {
  const Result<std::vector<GatewayStatus>> gateways = list_gateways(store);
  return gateways && gateways->size() >= gateway_count &&
         std::ranges::all_of(*gateways, &GatewayStatus::is_replay_complete);
}

}  // namespace pullwire::lab
