// Checks a receiver's credit ledger against itself and against the links.
#pragma once

#include <optional>
#include <string>

#include "lab/sim/packet.hpp"
#include "pullwire/statistics.hpp"

namespace pullwire::sim {

/// Covers one receiver process.
class CreditAudit {
 public:
  /// Call it for each packet just before a shard gets it.
  void record_arrival(const Packet& packet);
  /// Returns a description of the first broken invariant.
  std::optional<std::string> check_statistics(const ReceiverStatistics& statistics);

 private:
  std::uint64_t crossed_bytes_ = 0;
  CreditStatistics previous_;
};

std::vector<std::pair<const char*, std::uint64_t>> list_counters(
    const ReceiverStatistics& statistics);
std::string describe_statistics(const ReceiverStatistics& statistics);

}  // namespace pullwire::sim
