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

/// A receiver whose lasting wait reaches this tells its idle senders too.
inline constexpr Duration kSlowWait = 150ms;

/// A connection's wait is the longest of its messages': until they have arrived, and from then
/// until their outcomes. A wait by the application's choice does not count. The statistics are over
/// the connections that have messages, so one sender's slow uplink or stuck message does not show.
struct DelayReport {
  /// The minimum of the median wait in the last kLastingWaitPeriod, and its recent maximum.
  Duration lasting_wait{};
  Duration peak_median_wait{};
  /// The recent maximum of the wait that a tenth of the connections reach. It counts a wait for
  /// the arrival only while the receiver's link limits the sender. It is at least the time of a
  /// request to a shared store.
  Duration peak_wait{};
  /// Since the latest outcome.
  Duration idle_time{};
  /// See PauseTracker::get_recurring_pause.
  Duration recurring_pause{};
  /// The link's capacity, in bytes per second. It is not the present estimate: senders size their
  /// width by it, and would all open more sessions just when the receiver is overloaded.
  std::uint64_t link_rate = 0;
};

}  // namespace pullwire
