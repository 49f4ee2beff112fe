// Derives the state that a shard reports to its senders from its checks of a shared store.
#pragma once

#include <optional>

#include "wire/store_report.hpp"

namespace pullwire {

class StoreAvailability {
 public:
  /// A check that began at `start_time` has succeeded.
  void record_success(Instant now, Instant start_time);
  /// The store has not worked since `start_time`.
  void record_failure(Instant start_time);
  /// The store has committed an outcome, so a check that waits meanwhile is only slow.
  void record_commit(Instant now) { commit_time_ = now; }
  /// A check has had no result for `wait_time`, which excludes the pauses of this process.
  void record_wait(Instant now, Duration wait_time);
  /// The checks pause, so the next one proves nothing about the time before it. The check time
  /// stays, since the first sender that returns needs it.
  void clear_state() {
    is_failing_ = has_error_ = false;
    begin_time_.reset();
  }

  bool is_failing() const { return is_failing_; }
  /// Returns how long the recent checks have taken. A single outage adds about 100 ms at most.
  Duration get_check_time() const { return smoothed_check_time_; }
  StoreReport make_report(Instant now) const;

 private:
  /// A store that is always slow counts as working, so that it remains a target for a move.
  Duration get_stall_time() const;
  void begin_outage(Instant start_time);

  bool is_failing_ = false;
  /// Whether a request has failed since the latest successful check. Otherwise one only waits.
  bool has_error_ = false;
  /// When the current state began. Empty while nothing is known.
  std::optional<Instant> begin_time_;
  /// The start of the latest successful check.
  Instant success_time_;
  Instant commit_time_ = Instant::min();
  Duration smoothed_check_time_{};
};

}  // namespace pullwire
