#include "budget/admission_recovery.hpp"

#include "budget/backlog_recovery.hpp"

namespace pullwire {
namespace {

constexpr Duration kScanInterval = 50ms;
/// A fall of the backlogs to this fraction of their peak extends or resumes a recovery.
constexpr double kProgressFraction = 0.95;
/// Their growth by this factor ends it.
constexpr double kOverloadFactor = 2;

}  // namespace

void AdmissionRecovery::update_state(Instant now, const AccountTable& accounts) {
  if (now < scan_time_ + kScanInterval) {
    return;
  }
  scan_time_ = now;
  std::size_t session_count = 0;
  std::size_t waiting_count = 0;
  double waiting_name_count = 0;
  std::uint64_t waiting_backlog = 0;
  double total_backlog = 0;
  for (const Account& account : accounts) {
    const std::uint64_t backlog = std::min(account.demand.pending_bytes, kMaxCountedBacklog);
    session_count += account.is_open ? 1 : 0;
    total_backlog += static_cast<double>(backlog);
    if (account.demand.waits_for_memory) {
      ++waiting_count;
      waiting_name_count += account.demand.name_share;
      waiting_backlog += backlog;
    }
  }
  if (!is_recovery_quorum(waiting_name_count, session_count, end_time_.has_value())) {
    end_time_.reset();
  } else if (!end_time_ || total_backlog < kProgressFraction * peak_backlog_) {
    end_time_ = now + kMaxRecoveryTime;
    start_backlog_ = peak_backlog_ = total_backlog;
  } else if (total_backlog > kOverloadFactor * start_backlog_) {
    end_time_ = now;
  }
  peak_backlog_ = std::max(peak_backlog_, total_backlog);
  mean_backlog_ = end_time_ > now ? waiting_backlog / waiting_count : 0;
}

}  // namespace pullwire
