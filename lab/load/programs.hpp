// The bodies of the gateway and aggregator processes.
#pragma once

#include <functional>

#include "lab/load/launch.hpp"

namespace pullwire::lab {

/// Sleeps for up to the given time, and returns true if the program must stop.
using StopWaiter = std::function<bool(Duration)>;

/// Runs each gateway on its own thread.
Status run_gateways(const GatewayLaunch& launch, const StopWaiter& wait_for_stop);

Status run_aggregator(const AggregatorLaunch& launch, const StopWaiter& wait_for_stop);

}  // namespace pullwire::lab
