// Shares the link by backlog while many senders catch up. See journal/backlog-recovery.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

/// An outage of 1 s at 80% of the link drains in this time.
inline constexpr Duration kMaxRecoveryTime = 4s;
/// Bounds the factor by which a recovery raises a sender's share.
inline constexpr double kMaxRecoveryFactor = 32;
/// Bounds the effect of one sender on the mean backlog.
inline constexpr std::uint64_t kMaxCountedBacklog = 64_MiB;

/// Returns whether `name_count` waiting sender names, among `session_count` open sessions, are
/// enough to start a recovery, or to continue one that `has_started`.
bool is_recovery_quorum(double name_count, std::size_t session_count, bool has_started);

/// After an outage, each sender's backlog is in proportion to its rate. Shares in proportion to the
/// backlogs then send the oldest data first, without any sender's word on the age of its data.
/// Equal shares would let the busiest senders fall further behind.
///
/// A recovery starts when many senders wait with a long backlog. One that does not end soon is an
/// overload, which is shared by the configured weights alone.
class BacklogRecovery {
 public:
  /// `queued_name_count` sender names wait for the link, and `session_count` sessions are open.
  /// The link needs `drain_time` for `FairQueue::get_common_backlog`.
  void update_state(Instant now, double queued_name_count, std::size_t session_count,
                    Duration drain_time);
  bool is_active() const { return is_active_; }
  /// Returns the factor on the weight of an account with `relative_backlog` times the mean backlog,
  /// whose oldest partial message has `message_size`. It has had ungranted demand since
  /// `demand_time`.
  double get_weight_factor(double relative_backlog, std::uint64_t message_size,
                           Instant demand_time) const;

 private:
  /// kNever while few senders wait.
  Instant start_time_ = kNever;
  bool is_active_ = false;
};

}  // namespace pullwire
