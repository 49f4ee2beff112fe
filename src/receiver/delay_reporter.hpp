// Summarizes the waits of a shard's connections and the pauses of its thread.
#pragma once

#include <vector>

#include "base/pause_tracker.hpp"
#include "wire/delay_report.hpp"

namespace pullwire {

class DelayReporter {
 public:
  /// Takes how long a datagram or a timer has waited for the thread.
  void add_pause(Duration pause) { max_pause_ = std::max(max_pause_, pause); }
  /// Takes the longest wait of one connection that has had a message in the current interval.
  void add_wait(Duration wait) { waits_.push_back(wait); }
  void record_outcome(Instant now) { outcome_time_ = now; }
  /// Ends the interval, and starts the next one.
  void finish_interval(Instant now);

  DelayReport make_report(Instant now, double link_rate) const;

 private:
  /// A wait that counts until `expiry_time`.
  struct Sample {
    Duration wait{};
    Instant expiry_time;
  };

  /// Returns the wait that `rank` other connections of the interval reach or exceed, or 0.
  Duration select_wait(std::size_t rank);

  std::vector<Duration> waits_;
  Duration max_pause_{};
  Instant outcome_time_ = Instant::min();

  std::vector<Sample> medians_;
  std::vector<Sample> peaks_;
  PauseTracker pauses_;
  /// As of the latest interval.
  DelayReport report_;
};

}  // namespace pullwire
