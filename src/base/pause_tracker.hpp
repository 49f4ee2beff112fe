// Learns how long a thread or a peer is usually unresponsive, as on a host with busy CPUs.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.hpp"

namespace pullwire {

class PauseTracker {
 public:
  /// `pause` has ended at `now`.
  void add_pause(Instant now, Duration pause) {
    const std::int64_t second = now.time_since_epoch() / 1s;
    Maximum& maximum = maxima_[static_cast<std::size_t>(second) % maxima_.size()];
    maximum = {second, maximum.second == second ? std::max(maximum.pause, pause) : pause};
  }

  /// Returns the length that pauses have reached in three different seconds of the last minute. A
  /// single pause is a fault, and predicts no further one.
  Duration get_recurring_pause(Instant now) const {
    const std::int64_t first_second = now.time_since_epoch() / 1s - kSecondCount;
    std::array<Duration, kSecondCount> pauses{};
    std::ranges::transform(maxima_, pauses.begin(), [&](const Maximum& maximum) {
      return maximum.second > first_second ? maximum.pause : Duration();
    });
    std::ranges::nth_element(pauses, pauses.begin() + kRank, std::greater());
    return pauses[kRank];
  }

 private:
  static constexpr std::int64_t kSecondCount = 64;
  static constexpr std::ptrdiff_t kRank = 2;

  struct Maximum {
    std::int64_t second = 0;
    Duration pause{};
  };

  std::array<Maximum, kSecondCount> maxima_;
};

}  // namespace pullwire
