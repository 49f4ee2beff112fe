// How long an I/O thread collects input before it runs again. See journal/aggregator-cpu.md.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace pullwire {

/// A busy thread runs once per tick instead of once per input, because a wake-up costs as much CPU
/// time as a dozen packets. A longer tick saves more of it and delays each message more, so the
/// tick grows with the thread's utilization, up to a small part of the round trip.
class TickPacer {
 public:
  static constexpr Duration kMaxTickInterval = 1ms;

  /// Takes the number of inputs of the round that started at `now`, and the thread's total CPU
  /// time.
  void record_round(Instant now, std::size_t input_count, Duration cpu_time);
  /// Returns 0 if the thread should wake for each input.
  Duration get_tick_interval(Duration round_trip_time) const;

 private:
  Instant window_start_;
  Duration window_start_cpu_time_{};
  std::size_t input_count_ = 0;
  /// Whether the previous window had enough inputs for ticks to save wake-ups.
  bool was_busy_ = false;
  /// The share of the previous window in which the thread ran.
  double utilization_ = 0;
};

}  // namespace pullwire
