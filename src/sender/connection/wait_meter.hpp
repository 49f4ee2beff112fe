// Measures how long a connection's messages wait for their receiver.
#pragma once

#include "sender/session/attached_connection.hpp"

namespace pullwire {

/// A wait begins when the receiver has all of a message, refuses to admit it, or has a congested
/// link, so a backlog behind an uplink does not count. It ends with any outcome of that message
/// or a later one, so neither does one unordered message that others overtake.
class WaitMeter {
 public:
  /// The resolution of the wait is the interval of these calls.
  void add_sample(Instant now, const AttachedConnection& connection, bool is_congested);
  void record_outcome(Instant now, std::uint64_t end_sequence);

  Duration get_wait(Instant now) const {
    return samples_.empty() ? Duration() : now - samples_.front().time;
  }
  /// Returns the message that has waited so long, or else the first one without an outcome.
  std::uint64_t get_waiting_sequence() const {
    return samples_.empty() ? outcome_end_ : samples_.front().end_sequence - 1;
  }
  /// Returns when the latest outcome came, or Instant::min().
  Instant get_outcome_time() const { return outcome_time_; }

 private:
  /// At `time`, the messages below `end_sequence` were up to the receiver.
  struct Sample {
    Instant time;
    std::uint64_t end_sequence = 0;
  };

  RingBuffer<Sample> samples_;
  std::uint64_t outcome_end_ = 0;
  Instant outcome_time_ = Instant::min();
};

}  // namespace pullwire
