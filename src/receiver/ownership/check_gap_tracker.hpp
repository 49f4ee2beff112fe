// Which messages a copy of a durable outbox may have delivered without a trace in the store.
#pragma once

#include <optional>

#include "wire/frames.hpp"

namespace pullwire {

/// A copy takes a connection at another receiver only after its contest mark has been in the store
/// for kContestTimeout. During a longer gap between two ownership checks it can do so, deliver what
/// the outbox has stored, and a restore can remove every trace. This finds the first sequence that
/// the sender accepted after the latest gap.
class CheckGapTracker {
 public:
  void record_gap(Instant end_time) {
    gap_end_time_ = end_time;
    gap_end_timestamp_.reset();
  }
  /// Each session has its own clock.
  void handle_attach() { gap_end_timestamp_.reset(); }

  /// `send_time` is the earliest time at which the statuses may have been sent. Returns that first
  /// sequence, once for each gap.
  std::optional<std::uint64_t> handle_status(Instant send_time, const StatusFrame& session_status,
                                             const ConnectionStatusFrame& status) {
    if (send_time <= gap_end_time_) {
      return std::nullopt;
    }
    if (status.accepted_sequence != 0) {
      gap_end_time_ = kNever;
      return status.accepted_sequence;
    }
    gap_end_timestamp_ = gap_end_timestamp_.value_or(session_status.timestamp);
    // A status without a pending message says nothing of a backlog that is only on the disk.
    if (status.limiter == Limiter::none ||
        session_status.timestamp - status.oldest_age < *gap_end_timestamp_ + kAgeResolution) {
      return std::nullopt;
    }
    gap_end_time_ = kNever;
    return status.completed_sequence;
  }

 private:
  static constexpr Duration kAgeResolution = 1ms;

  /// kNever if no gap is open.
  Instant gap_end_time_ = kNever;
  /// A time after `gap_end_time_` on the sender's session clock, which also measures `oldest_age`.
  std::optional<Duration> gap_end_timestamp_;
};

}  // namespace pullwire
