// One gateway's load generator.
#pragma once

#include <stop_token>

#include "lab/load/run_context.hpp"
#include "lab/load/transport.hpp"

namespace pullwire::lab {

/// Offers the gateway's messages to `transport` and records their outcomes, on the calling thread.
/// Returns on `stop` or an error, and without an orchestrator also once it has finished.
/// It fills in `totals`, except for the process's CPU time and memory.
Status run_gateway_application(const RunContext& context, std::uint32_t gateway,
                               GatewayTransport& transport, GatewayTotals& totals,
                               const std::stop_token& stop);

}  // namespace pullwire::lab
