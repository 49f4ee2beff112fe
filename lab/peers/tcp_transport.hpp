// The transports that pullwire is compared with: TCP with CUBIC or BBR, kernel MPTCP, and one BBR
// connection per path with striping above them. All use TLS 1.3 with mutual authentication and
// acknowledge a message once the application has taken it.
#pragma once

#include <memory>

#include "lab/load/aggregator_application.hpp"
#include "lab/load/transport.hpp"

namespace pullwire::lab {

/// `CommonLaunch::transport` selects the variant.
Result<std::unique_ptr<GatewayTransport>> open_tcp_gateway(const RunContext& context,
                                                           const GatewayEndpoints& endpoints);

Result<std::unique_ptr<AggregatorTransport>> open_tcp_aggregator(AggregatorApplication& application,
                                                                 const AggregatorLaunch& launch);

}  // namespace pullwire::lab
