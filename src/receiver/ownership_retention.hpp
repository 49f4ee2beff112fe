// How long a receiver with a shared store keeps an ownership that has no sender and no message.
#pragma once

#include "base/time.hpp"
#include "pullwire/result.hpp"

namespace pullwire {

/// Another receiver needs two watches, a round trip to its sender and a write to refute a contest.
inline constexpr Duration kContestTimeout = 1250ms;

/// A drain record of a shared store does not count for a durable outbox, so a drain would flag the
/// backlog of every long outage. The ownership is kept instead, for as long as the receiver knows
/// that no copy of the outbox has taken it, even if a restore has removed every trace since: a copy
/// must first leave a contest mark in the store for kContestTimeout.
class OwnershipRetention {
 public:
  /// `is_eligible` is whether the outbox is durable and the store is shared.
  void handle_attach(Instant now, bool is_eligible) {
    is_eligible_ = is_eligible;
    is_retained_ = false;
    check_expiry_ = now + kContestTimeout;
    end_time_ = now + kMaxRetention;
  }
  void handle_detach(Instant now, ErrorCode code) {
    end_time_ = code == ErrorCode::closed ? now : now + kMaxRetention;
  }
  /// Takes a check that began at `start_time` and has found the ownership. A gap or a contest
  /// counts until the next attach, since the sender may have been cut off before its session timed
  /// out.
  void handle_check(Instant now, Instant start_time, bool is_contested) {
    check_expiry_ = is_contested || now >= check_expiry_ ? now : start_time + kContestTimeout;
  }

  /// Returns whether the idle ownership is kept rather than drained.
  bool retain_ownership(Instant now) {
    const bool is_kept = is_eligible_ && now < std::min(check_expiry_, end_time_);
    is_retained_ |= is_kept;
    return is_kept;
  }
  /// Returns whether a kept ownership must not continue.
  bool has_lapsed(Instant now) const { return is_retained_ && now >= check_expiry_; }

 private:
  static constexpr Duration kMaxRetention = 24h;

  bool is_eligible_ = false;
  bool is_retained_ = false;
  /// The next check must end before this.
  Instant check_expiry_;
  Instant end_time_;
};

}  // namespace pullwire
