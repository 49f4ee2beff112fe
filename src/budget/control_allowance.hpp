// Bounds the packets that no credit governs. See journal/link-controller.md.
#pragma once

#include "budget/congestion_meters.hpp"

namespace pullwire {

/// Returns the mean time that each of `session_count` sessions must leave between its probes and
/// polls, so that together they take a small part of `link_rate`.
Duration get_control_interval(std::size_t session_count, double link_rate);

/// Spaces out a receiver's control packets while its I/O threads are short of CPU time.
class ReplyPacer {
 public:
  /// Returns the time that a session should leave between control packets that are not urgent.
  Duration get_interval() const { return interval_; }
  /// With `is_rate_limited`, the sockets may be empty only because the rate has been lowered.
  void update_interval(Instant now, const LinkObservation& observation, bool is_rate_limited,
                       std::size_t session_count, std::size_t shard_count);

 private:
  Duration interval_{};
  Instant start_time_;
  std::uint64_t read_packet_count_ = 0;
  /// The threads' CPU time, and the parts of it spent behind their sockets and sending.
  Duration cpu_time_{};
  Duration backlog_time_{};
  Duration send_time_{};
};

}  // namespace pullwire
