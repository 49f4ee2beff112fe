// The ingress queue if every sender had a large message at the same moment.
#pragma once

#include <span>
#include <vector>

#include "budget/delay_profile.hpp"

namespace pullwire {

/// A fluid model. A sender's standing credit arrives after its one-way delay. Its early rate and
/// its ordinary traffic go on until the withdrawal has reached it and the last of them has arrived.
class BurstModel {
 public:
  /// `link_rate` is in bytes per second. `round_trip_times` is sorted and not empty.
  BurstModel(std::span<const Duration> round_trip_times, const DelayProfile& profile,
             double link_rate);

  /// Returns the largest standing credit per sender, up to `max_share`, that queues at most
  /// `max_queue_bytes`.
  double find_standing_share(double max_share, double max_queue_bytes) const;
  /// Returns the largest DelayProfile::distant_early_rate, up to `max_rate`, that queues at most
  /// `max_queue_bytes` together with `standing_share`.
  double find_early_rate(double max_rate, double standing_share, double max_queue_bytes) const;

 private:
  /// The start or the end of one sender's arrivals.
  struct Event {
    double seconds = 0;
    double early_weight = 0;
    bool is_start = false;
  };

  double get_peak_queue(double standing_share, double early_rate) const;

  double link_rate_;
  std::vector<Event> events_;
};

}  // namespace pullwire
