// A FIFO queue in front of a link of finite rate.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace pullwire::lab {

/// Stores only the time at which the link becomes idle, from which the backlog follows.
class Serializer {
 public:
  Duration get_queue_delay(Instant now) const {
    return idle_at_ > now ? idle_at_ - now : Duration::zero();
  }

  double get_backlog_bytes(Instant now, double bits_per_second) const {
    return to_seconds(get_queue_delay(now)) * bits_per_second / 8;
  }

  /// Queues `size` bytes and returns when their last bit has left.
  Instant enqueue(Instant now, std::uint32_t size, double bits_per_second) {
    const double nanoseconds = size * 8e9 / bits_per_second + remainder_ns_;
    const auto whole = static_cast<std::int64_t>(nanoseconds);
    remainder_ns_ = nanoseconds - static_cast<double>(whole);
    idle_at_ = std::max(idle_at_, now) + Duration(whole);
    return idle_at_;
  }

 private:
  Instant idle_at_ = Instant::min();
  double remainder_ns_ = 0;
};

/// Returns the scenario time of `now`. While `origin` (t=0) is kNever, no event has begun.
constexpr Duration to_scenario_time(Instant now, Instant origin) {
  return origin == kNever ? Duration::min() : now - origin;
}

}  // namespace pullwire::lab
