// pullwire as the lab's transport, through the public API. It is told only what an operator
// would configure.
#pragma once

#include <memory>

#include "lab/load/aggregator_application.hpp"
#include "lab/load/transport.hpp"

namespace pullwire::lab {

Result<std::unique_ptr<GatewayTransport>> open_pullwire_gateway(const RunContext& context,
                                                                const GatewayEndpoints& endpoints);

Result<std::unique_ptr<AggregatorTransport>> open_pullwire_aggregator(
    AggregatorApplication& application, const AggregatorLaunch& launch);

}  // namespace pullwire::lab
