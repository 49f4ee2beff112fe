// The share of packets that one path loses.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

class LossEstimator {
 public:
  void add_packet(Instant now, bool is_lost) {
    const double sample = is_lost ? 1 : 0;
    long_term_rate_ += (sample - long_term_rate_) / kLongTermPackets;
    // A message is hit by a run of losses once, however long the run is.
    run_length_ = is_lost ? run_length_ + 1 : 0;
    if (run_length_ > kChanceLossCount) {
      return;
    }
    // A path that is avoided carries only probes, each of which stands for several packets.
    const double weight = now >= sample_time_ + kMaxPollInterval / 2 && is_degraded() ? 4 : 1;
    recent_rate_ += (sample - recent_rate_) * weight / kRecentPackets;
    sample_time_ = now;
  }

  double get_long_term_rate() const { return long_term_rate_; }
  /// Returns the long-term rate, or the recent one while that is higher than chance explains.
  double get_expected_rate() const { return std::max(long_term_rate_, get_excess_rate()); }
  bool is_degraded() const { return get_excess_rate() > long_term_rate_; }

 private:
  static constexpr double kLongTermPackets = 4096;
  static constexpr double kRecentPackets = 32;
  /// This many losses among the recent packets may be chance.
  static constexpr double kChanceLossCount = 2;

  double get_excess_rate() const { return recent_rate_ - kChanceLossCount / kRecentPackets; }

  /// Starts at what is typical of a broadband line.
  double long_term_rate_ = 0.002;
  double recent_rate_ = 0;
  double run_length_ = 0;
  Instant sample_time_;
};

}  // namespace pullwire
