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
  /// single pause is usually a fault, so it counts only half, and only until others could follow.
  Duration get_recurring_pause(Instant now) const {
    std::array<Duration, kSecondCount> pauses{};
    Duration latest_pause{};
    for (std::size_t index = 0; index < maxima_.size(); ++index) {
      const auto [second, pause] = maxima_[index];
      const std::int64_t age = now.time_since_epoch() / 1s - second;
      pauses[index] = age < kSecondCount ? pause : Duration();
      latest_pause = std::max(latest_pause, age <= kRank ? pause : Duration());
    }
    std::ranges::nth_element(pauses, pauses.begin() + kRank, std::greater());
    return std::max(pauses[kRank], latest_pause / 2);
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
