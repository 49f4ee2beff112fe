// Converts the kernel's receive timestamps, which use the wall clock, to the monotonic clock.
#pragma once

#include <sys/socket.h>

#include "base/time.hpp"

namespace pullwire {

/// Returns the SCM_TIMESTAMPNS value of `header`, or 0.
Duration read_receive_timestamp(msghdr& header);

/// The state for one socket. Not thread-safe.
class ArrivalClock {
 public:
  /// Call after each read that returns data, before `convert_timestamp`.
  void sample_clocks();
  /// `wall_time` must have been read first, so that a pause in between makes no arrival earlier.
  void add_clock_sample(Duration wall_time, Instant now);
  /// A read that began at `time` has left the socket empty.
  void set_drain_time(Instant time) { drain_time_ = time; }

  /// A step of the wall clock while the data waited can make the result later than the arrival,
  /// but not earlier. Returns the time of the sample for an implausible `timestamp`.
  Instant convert_timestamp(Duration timestamp) const;

 private:
  Instant sample_time_;
  Instant drain_time_ = kNever;
  /// The wall clock minus the monotonic clock.
  Duration offset_{};
  /// When the last forward step was detected, and the offset before it.
  Instant step_time_ = Instant::min();
  Duration previous_offset_{};
};

}  // namespace pullwire
