// The question that precedes a voluntary move: whether its target admits the connection.
#pragma once

#include <vector>

#include "base/byte_io.hpp"
#include "wire/delay_report.hpp"

namespace pullwire {

/// The longest `AttachReply::move_retry_delay`. An unused session outlasts it.
inline constexpr Duration kMaxMoveRetryDelay = 3s;

enum class MoveKind : std::uint8_t {
  /// The connection leaves a slow member, or returns to one. The target must have spare capacity.
  rebalancing,
  /// It returns after a failover. The target may be busy, but not behind its sockets.
  failback,
  /// It has a new primary. The target may be busy.
  placement,
  /// Its member is draining or makes no progress. The database may be busy too.
  required,
};

struct MoveRequest {
  /// Returns whether a receiver with `report` is within `max_wait` and `max_median_wait`.
  bool accepts_waits(const DelayReport& report) const {
    return report.peak_wait <= max_wait && report.peak_median_wait <= max_median_wait;
  }

  MoveKind kind = MoveKind::required;
  /// The move gains nothing if `peak_wait`, `peak_median_wait` or `idle_time` of the target's
  /// DelayReport is longer.
  Duration max_wait = kMaxReportedDelay;
  Duration max_median_wait = kMaxReportedDelay;
  Duration max_idle_time = kMaxReportedDelay;
  /// The same for the longest recent time in which its messages have waited without any outcome.
  Duration max_stall_time = kMaxReportedDelay;
  /// The connection's recent load in bytes per second, and the bytes that it has pending.
  std::uint64_t rate = 0;
  std::uint64_t backlog_size = 0;
};

std::vector<std::byte> encode_move_request(const MoveRequest& request);
MoveRequest read_move_request(ByteReader& reader);

}  // namespace pullwire
