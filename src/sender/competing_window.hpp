// Keeps a share of a bottleneck whose queue another flow fills.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/tune.hpp"

namespace pullwire {

/// A sender that yields to delay starves beside TCP, which yields only to loss. When a queue
/// outlasts the sender's restraint, it is another flow's, and this window, which also yields only
/// to loss, becomes a lower bound on the bytes in flight.
class CompetingWindow {
 public:
  struct Round {
    /// Whether the queue was above what the sender itself causes throughout the round trip; and
    /// whether it was short throughout.
    bool was_queue_long = false;
    bool was_queue_short = false;
    /// Whether the sender had more to send than it was allowed.
    bool was_limited = false;
    bool had_loss = false;
    /// The window to start with.
    double initial_bytes = 0;
  };

  /// Returns 0 unless the sender is competing.
  double get_bytes() const { return long_round_count_ >= kDetectionRounds ? bytes_ : 0; }

  /// Stops competing until the queue has again outlasted the sender's restraint. This keeps the
  /// sender from competing with its own queue after the other flow has ended.
  void suspend() { long_round_count_ = 0; }

  void finish_round(const Round& round) {
    if (get_bytes() == 0) {
      long_round_count_ = round.was_queue_long && round.was_limited ? long_round_count_ + 1 : 0;
      short_round_count_ = round.was_queue_short ? short_round_count_ + 1 : 0;
      if (short_round_count_ >= kMemoryRounds) {
        bytes_ = 0;
      }
      if (long_round_count_ >= kDetectionRounds && bytes_ == 0) {
        bytes_ = std::max(kMinBytes, round.initial_bytes);
      }
    } else if (round.was_queue_short) {
      suspend();
    } else if (round.had_loss && recovery_round_count_ == 0) {
      bytes_ = std::max(kMinBytes, bytes_ * kBackoffFactor);
      recovery_round_count_ = TUNE(rr, 1);
    } else {
      bytes_ += round.was_limited ? kIncreaseBytes + bytes_ * TUNE(mi, 0.0) : 0;
      recovery_round_count_ -= recovery_round_count_ != 0 ? 1 : 0;
    }
  }

 private:
  static inline const std::uint32_t kDetectionRounds = TUNE(dr, 2);
  static constexpr std::uint32_t kMemoryRounds = 16;
  static constexpr double kMinBytes = 6'000;
  static inline const double kIncreaseBytes = TUNE(ai, 1500);
  static constexpr double kBackoffFactor = 0.7;

  double bytes_ = 0;
  std::uint32_t long_round_count_ = 0;
  std::uint32_t short_round_count_ = 0;
  /// The losses of the round trip after a back-off belong to the same overflow.
  std::uint32_t recovery_round_count_ = 0;
};

}  // namespace pullwire
