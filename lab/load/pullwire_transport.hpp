// pullwire as the lab's transport, through the public API. It is told only what an operator
// would configure.
#pragma once

#include <memory>

#include "lab/load/aggregator_application.hpp"
#include "lab/load/transport.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::lab {

inline constexpr std::uint32_t kRejectionCode = 1;
inline constexpr std::string_view kRejectionReason = "selected by reject_fraction";

/// The limit on a message's size also counts the two headers of `load.replies`.
inline std::uint32_t get_max_message_size(const RunContext& context) {
  constexpr std::uint32_t kMaxHeaderSize = 128;
  return context.get_workload().get_max_size() +
         (context.get_scenario().load.replies ? kMaxHeaderSize : 0);
}

inline AggregatorSample make_sample(const ReceiverStatistics& statistics) {
  return {statistics.peak_unconsumed_bytes, statistics.socket_drops, statistics.handshakes};
}

/// Resumes the sender of a `receipts_lost` event. The checker reports the rows that a ledger lost.
inline void acknowledge_lost_receipts(Receiver& receiver, const pullwire::Event& event) {
  if (event.kind == pullwire::EventKind::receipts_lost) {
    receiver.acknowledge_lost_receipts(event.peer_name);
  }
}

Result<std::unique_ptr<GatewayTransport>> open_pullwire_gateway(const RunContext& context,
                                                                const GatewayEndpoints& endpoints);

Result<std::unique_ptr<AggregatorTransport>> open_pullwire_aggregator(
    AggregatorApplication& application, const AggregatorLaunch& launch);
/// Applies each message with the transactional consumer. `options` has no store.
Result<std::unique_ptr<AggregatorTransport>> open_sql_aggregator(AggregatorApplication& application,
                                                                 const AggregatorLaunch& launch,
                                                                 ReceiverOptions options);
/// As `pullwire group drain --wait`, with kMemberDrainTimeout, whose expiry is no error. It repeats
/// the edit while the database is away.
Status drain_aggregator(const CommonLaunch& launch, std::uint32_t aggregator);

}  // namespace pullwire::lab
