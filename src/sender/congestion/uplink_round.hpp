// What one round trip showed about an uplink.
#pragma once

#include <algorithm>
#include <cstdint>

#include "sender/congestion/rate_sampler.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

inline constexpr double kFullPacketBytes = 1500;
inline constexpr double kMinWindowBytes = 4 * kFullPacketBytes;

/// Ends with the ack of a packet that was sent after it began.
struct UplinkRound {
  Duration get_mean_excess_delay() const { return total_excess_delay / feedback_count; }
  /// Returns less than 1 for a round that is so short that it stands for only part of a step.
  double get_weight() const {
    return std::min(1.0, to_seconds(round_trip_time) / to_seconds(kMinTimeout));
  }
  /// Returns whether the model expected a measurable queue, and the packets met almost none.
  bool lacks_expected_queue() const {
    return total_expected_delay > std::max(4 * total_queue_delay, jitter * feedback_count);
  }

  void add_feedback(const UplinkFeedback& feedback) {
    ++feedback_count;
    max_excess_delay = std::max(max_excess_delay, feedback.excess_delay);
    total_excess_delay += feedback.excess_delay;
    total_queue_delay += feedback.queue_delay;
    total_expected_delay += feedback.expected_delay;
    had_lower_minimum |= feedback.has_lower_minimum;
  }

  Instant start_time;
  /// The uplink's cumulative sent bytes at `start_time`.
  std::uint64_t start_bytes = 0;
  /// The rate estimate at `start_time`.
  double start_rate = 0;
  /// Whether it follows a back-off, so that most of its acks are for packets sent before that.
  bool is_recovery = false;
  std::uint64_t acked_bytes = 0;
  std::uint32_t acked_count = 0;
  std::uint32_t lost_count = 0;
  /// Over the round's `UplinkFeedback` values, of which a finished round has at least one.
  std::uint32_t feedback_count = 0;
  Duration total_queue_delay{};
  Duration total_expected_delay{};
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
