// Samples how long a connection's complete messages wait for their outcomes.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace pullwire {

/// A wait ends with any outcome of that message or a later one, so that one unordered message which
/// others overtake does not count.
class OutcomeTimer {
 public:
  void add_message(Instant now, std::uint64_t sequence) {
    if (sequence >= end_sequence_) {
      end_sequence_ = sequence + 1;
      (oldest_ ? newest_ : oldest_) = {now, sequence};
    }
  }

  void record_outcome(Instant now, std::uint64_t end_sequence) {
    end_sequence_ = std::max(end_sequence_, end_sequence);
    while (oldest_ && oldest_->sequence < end_sequence) {
      max_wait_ = std::max(max_wait_.value_or(Duration()), now - oldest_->time);
      oldest_ = std::exchange(newest_, {});
    }
  }

  /// Returns the present wait, or nothing if no message waits.
  std::optional<Duration> get_wait(Instant now) const {
    return oldest_ ? std::optional(now - oldest_->time) : std::nullopt;
  }
  /// Returns the longest wait since the previous call, or nothing if no message has waited.
  std::optional<Duration> take_wait(Instant now) {
    return std::max(std::exchange(max_wait_, {}), get_wait(now));
  }

 private:
  struct Sample {
    Instant time;
    std::uint64_t sequence = 0;
  };

  std::optional<Sample> oldest_;
  std::optional<Sample> newest_;
  /// One past the highest sequence that was added or has an outcome.
  std::uint64_t end_sequence_ = 0;
  std::optional<Duration> max_wait_;
};

}  // namespace pullwire
