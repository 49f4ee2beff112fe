// What a sender tells its receiver of a backlog, for statistics and for its share of a recovery.
#pragma once

#include "base/time.hpp"

namespace pullwire {

/// The limits of a BacklogReport. They keep a receiver's sums and ages from overflowing.
inline constexpr std::uint64_t kMaxBacklogCount = std::uint64_t{1} << 46U;
inline constexpr Duration kMaxBacklogAge = std::chrono::milliseconds(std::int64_t{1} << 40U);

/// A connection's whole backlog, as in ConnectionStatistics. All zeros if it has none.
struct BacklogReport {
  std::uint64_t message_count = 0;
  std::uint64_t byte_count = 0;
  Duration oldest_age{};
  /// The backlog ends once this many sequences from `completed_sequence` on have outcomes. 0 if it
  /// includes input that has no sequences yet.
  std::uint64_t sequence_count = 0;
  /// An estimate of the input that waits in the application because the connection is full. It is
  /// not part of `byte_count`, or of any statistics.
  std::uint64_t blocked_bytes = 0;
};

}  // namespace pullwire
