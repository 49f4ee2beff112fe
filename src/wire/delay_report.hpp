// What a receiver tells its senders of its recent delays, so that they can choose a receiver.
#pragma once

#include "base/time.hpp"

namespace pullwire {

/// A longer duration in a DelayReport is written as this one.
inline constexpr Duration kMaxReportedDelay = 1h;
/// A wait is lasting if it has not been shorter at any time in this period.
inline constexpr Duration kLastingWaitPeriod = 500ms;
/// `DelayReport::peak_wait` does not fall for at least this long after a rise.
inline constexpr Duration kMinPeakHoldTime = 2s;

/// A message waits for link credit while the receiver's link limits its sender, and for its outcome
/// once it has arrived. A wait by the application's choice does not count.
struct DelayReport {
  /// The lasting wait of at least half of the connections that have messages.
  Duration lasting_wait{};
  /// The recent maximum of the wait that a tenth of those connections reach.
  Duration peak_wait{};
  /// Since the latest outcome.
  Duration idle_time{};
  /// See PauseTracker::get_recurring_pause.
  Duration recurring_pause{};
  /// The link estimate, in bytes per second.
  std::uint64_t link_rate = 0;
};

}  // namespace pullwire
