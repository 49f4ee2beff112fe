// The clock of an outbox's submit times. See journal/backlog-statistics.md.
#pragma once

#include "base/time.hpp"
#include "store/outbox/outbox_store.hpp"

namespace pullwire {

/// Counts microseconds. While a sender runs it follows the monotonic clock, so a step of the wall
/// clock changes no age. The wall clock only measures the time between two runs.
class OutboxClock {
 public:
  /// Continues the clock of `outbox` at `now`, when the wall clock reads `wall_time`.
  OutboxClock(const RecoveredOutbox& outbox, Instant now, WallTime wall_time);

  /// Returns the `StoredMessage::submit_time` of a message that is submitted at `now`.
  std::uint64_t get_submit_time(Instant now) const;
  /// Returns when a message was submitted, which may precede the start. It is not after `now`.
  Instant convert_submit_time(Instant now, std::uint64_t submit_time) const;
  /// Returns a record if the next opening would be wrong without it, as after a step of the wall
  /// clock. The caller must store it.
  std::optional<StoredClock> take_record(Instant now, WallTime wall_time);

 private:
  StoredClock stored_;
  Instant start_instant_;
  std::uint64_t start_time_;
  bool is_legacy_time_unstored_ = false;
};

}  // namespace pullwire
