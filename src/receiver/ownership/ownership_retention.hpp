// How long a receiver with a shared store keeps an ownership that has no sender and no message.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace pullwire {

/// Another receiver needs two watches, a round trip to its sender and a write to refute a contest.
inline constexpr Duration kContestTimeout = 1250ms;

/// A drain record of a shared store does not count for a durable outbox, so a drain would flag the
/// backlog of every long outage or restart. The ownership is kept instead, for as long as the
/// receiver knows that no copy of the outbox has taken it, even if a restore has removed every
/// trace since: a copy must first leave a contest mark in the store for kContestTimeout.
class OwnershipRetention {
 public:
  /// `is_eligible` is whether the outbox is durable and the store is shared.
  void handle_attach(Instant now, bool is_eligible) {
    is_eligible_ = is_eligible;
    is_retained_ = false;
    is_interrupted_ = false;
    end_time_ = now + kMaxRetention;
  }
  void handle_detach(Instant now) { end_time_ = now + kMaxRetention; }
  /// A gap between checks or a contest counts until the next attach, since the sender may have been
  /// cut off before its session timed out.
  void record_interruption() { is_interrupted_ = true; }

  /// Returns whether the idle ownership is kept rather than drained. `check_expiry` is as in
  /// DeliverySource.
  bool retain_ownership(Instant now, Instant check_expiry) {
    const bool is_kept =
        is_eligible_ && !is_interrupted_ && now < std::min(check_expiry, end_time_);
    is_retained_ |= is_kept;
    return is_kept;
  }
  /// Returns whether a kept ownership must not continue.
  bool has_lapsed(Instant now, Instant check_expiry) const {
    return is_retained_ && (is_interrupted_ || now >= check_expiry);
  }

 private:
  static constexpr Duration kMaxRetention = 24h;

  bool is_eligible_ = false;
  bool is_retained_ = false;
  bool is_interrupted_ = false;
  Instant end_time_;
};

}  // namespace pullwire
