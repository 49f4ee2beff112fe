// What one session's receiver has reported about its receipt store, on the sender's clock.
#pragma once

#include <algorithm>

#include "wire/frames.hpp"

namespace pullwire {

/// Receivers that have shared an outage reconnect to the database within this time of each other.
inline constexpr Duration kStoreRecoverySpread = 2s;

/// It keeps only the interval that a report proves whatever the report's delay was. A receiver that
/// has not yet noticed an outage therefore shows no working time during that outage.
class StoreMonitor {
 public:
  /// `session_start_time` is the zero of the sender's session clock.
  void apply_window(Instant now, Instant session_start_time, const WindowFrame& window) {
    if (window.timestamp < timestamp_) {
      return;
    }
    timestamp_ = window.timestamp;
    if (has_failed_ || window.store.is_failing) {
      recovery_time_ = window.store.is_failing ? kNever : now;
    }
    has_failed_ = window.store.is_failing;
    begin_time_ = now - window.store.begin_age;
    end_time_ = std::min(session_start_time + window.echoed_timestamp, now) - window.store.end_age;
  }

  /// Whether the latest report says that the store's requests fail or hang.
  bool has_failed() const { return has_failed_; }
  /// The store was in that state at least from the first time to the second.
  Instant get_begin_time() const { return begin_time_; }
  Instant get_end_time() const { return end_time_; }
  /// Returns when the session heard of the end of its latest outage: kNever during an outage, and
  /// Instant::min() before the first.
  Instant get_recovery_time() const { return recovery_time_; }

 private:
  Duration timestamp_{};
  bool has_failed_ = false;
  Instant begin_time_ = kNever;
  Instant end_time_ = Instant::min();
  Instant recovery_time_ = Instant::min();
};

}  // namespace pullwire
