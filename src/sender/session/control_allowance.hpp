// Bounds the packets of a session that neither spend credit nor answer the receiver.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace pullwire {

/// A token bucket. The receiver sets its interval so that all sessions together use a small part
/// of the link, because the loss of such packets causes more of them.
class ControlAllowance {
 public:
  /// Returns the earliest time of the next packet.
  Instant get_send_time(Duration interval) const {
    return full_time_ - (kBurstCount - 1) * interval;
  }
  void count_packet(Instant now, Duration interval) {
    full_time_ = std::max(full_time_, now) + interval;
  }
  /// Keeps the number of missing tokens.
  void change_interval(Instant now, Duration previous, Duration interval) {
    if (full_time_ > now && previous != interval) {
      full_time_ = now + from_seconds(to_seconds(full_time_ - now) / to_seconds(previous) *
                                      to_seconds(interval));
    }
  }

 private:
  static constexpr int kBurstCount = 4;

  Instant full_time_;
};

}  // namespace pullwire
