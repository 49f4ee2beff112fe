// What one round trip showed about an uplink.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// Ends with the ack of a packet that was sent after it began.
struct UplinkRound {
  Duration get_mean_excess_delay() const { return total_excess_delay / feedback_count; }

  Instant start_time;
  /// The uplink's cumulative sent bytes at `start_time`.
  std::uint64_t start_bytes = 0;
  std::uint64_t acked_bytes = 0;
  std::uint32_t acked_count = 0;
  std::uint32_t lost_count = 0;
  /// Over the round's `UplinkFeedback` values, of which a finished round has at least one.
  std::uint32_t feedback_count = 0;
  Duration min_queue_delay = Duration::max();
  Duration max_excess_delay{};
  Duration total_excess_delay{};
  bool had_lower_minimum = false;
  /// Whether the sender had more to send than it was allowed.
  bool was_limited = false;

  /// These are set at its end. The delays are those of its last packet.
  Instant end_time;
  std::uint64_t sent_bytes = 0;
  Duration round_trip_time{};
  Duration queue_delay{};
  Duration jitter{};
};

}  // namespace pullwire
