// Checks a receiver's credit ledger against itself and against the links.
#pragma once

#include <optional>
#include <string>

#include "lab/sim/packet.hpp"
#include "pullwire/statistics.hpp"
#include "wire/frames.hpp"

namespace pullwire::sim {

/// Covers one receiver process.
class CreditAudit {
 public:
  /// Call it for each packet that a shard found authentic and new.
  void record_arrival(Packet& packet);
  /// Returns a description of the first broken invariant. With `may_refuse_packets`, data
  /// that was sent without credit may be left uncounted.
  std::optional<std::string> check_statistics(const ReceiverStatistics& statistics,
                                              bool may_refuse_packets);

 private:
  /// IP bytes of the packets that spent credit.
  std::uint64_t crossed_bytes_ = 0;
  SenderPacket frames_;
  CreditStatistics previous_;
};

std::vector<std::pair<const char*, std::uint64_t>> list_counters(
    const ReceiverStatistics& statistics);
std::string describe_statistics(const ReceiverStatistics& statistics);

}  // namespace pullwire::sim
