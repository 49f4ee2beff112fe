// Shares memory by backlog while many senders catch up. See journal/admission-recovery.md.
#pragma once

#include "budget/account.hpp"

namespace pullwire {

/// Equal turns at memory move a common backlog to the busiest senders, which then catch up last.
/// During a recovery, a session with a multiple of the mean backlog has that multiple of a turn.
/// No turn becomes smaller, and together they at most double.
///
/// A recovery starts when many senders wait for memory. It lasts while the sum of their backlogs
/// falls. A sum that does not fall is an overload, which is shared by the configured weights alone.
class AdmissionRecovery {
 public:
  /// Scans `accounts`, unless it has done so a short time before `now`.
  void update_state(Instant now, const AccountTable& accounts);
  /// Returns the mean backlog of the sessions that wait for memory, or 0 outside a recovery.
  std::uint64_t get_mean_backlog() const { return mean_backlog_; }

 private:
  Instant scan_time_ = Instant::min();
  /// Nothing while few senders wait.
  std::optional<Instant> end_time_;
  /// The sum of all backlogs when the recovery was started or extended, and its maximum since then.
  double start_backlog_ = 0;
  double peak_backlog_ = 0;
  std::uint64_t mean_backlog_ = 0;
};

}  // namespace pullwire
