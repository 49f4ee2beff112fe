// Measures how far an I/O thread is behind its sockets. See journal/scheduling-delay.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace pullwire {

/// A backlog lasts while each read leaves datagrams for the next one. Its wait is bounded by the
/// CPU time that the thread has spent on it, so time in which the thread did not run is no load.
/// Nor is the time by which the wait has fallen from its peak, since the thread is then catching
/// up.
class SocketBacklog {
 public:
  void add_cpu_time(Duration duration) { cpu_time_ += duration; }

  /// Returns how long a datagram that is read at `now` had waited when the previous read left it in
  /// the socket.
  Duration record_read(Instant now, Instant arrival_time) {
    if (now != read_time_) {
      previous_read_time_ = std::exchange(read_time_, now);
    }
    if (arrival_time >= previous_read_time_) {
      cpu_time_ = peak_wait_ = {};
      return {};
    }
    const Duration wait = previous_read_time_ - arrival_time;
    peak_wait_ = std::max(peak_wait_, wait);
    const Duration decrease = std::min(peak_wait_ - wait, kMaxWaitDecrease);
    return std::clamp(cpu_time_ - decrease, Duration(), std::min(wait, kMaxWait));
  }

 private:
  static constexpr Duration kMaxWait = 1s;
  /// After a pause, the wait falls by the pause's length even if the socket stays full. An overload
  /// is reported at most this much later.
  static constexpr Duration kMaxWaitDecrease = 100ms;

  /// The times of the two latest batches of datagrams.
  Instant read_time_;
  Instant previous_read_time_;
  /// Both are since the last datagram that no earlier read had left in the socket.
  Duration cpu_time_{};
  Duration peak_wait_{};
};

}  // namespace pullwire
