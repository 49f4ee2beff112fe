#include "budget/backlog_recovery.hpp"

#include <algorithm>

namespace pullwire {
namespace {

/// A recovery starts when this many names wait, and at least this part of all sessions. It ends
/// below half of that count.
constexpr double kMinNameCount = 32;
constexpr double kMinSessionFraction = 0.25;
/// A shorter backlog is a burst, which equal shares drain before its order matters.
constexpr Duration kMinDrainTime = 100ms;
/// A backlog that began over this long before a recovery has another cause.
constexpr Duration kMaxDemandLead = 500ms;
/// An outage of 1 s at 80% of the link drains in this time.
constexpr Duration kMaxRecoveryTime = 4s;
constexpr double kMinBacklogFactor = 0.5;
constexpr double kMaxWeightFactor = 32;
/// A larger message is finished sooner. Otherwise most senders would be within a large message at
/// any time, and these would fill the memory budget.
constexpr double kLargeMessageSize = 128e3;
constexpr double kMaxSizeFactor = 8;

}  // namespace

void BacklogRecovery::update_state(Instant now, double queued_name_count, std::size_t session_count,
                                   Duration drain_time) {
  if (drain_time >= kMinDrainTime &&
      queued_name_count >=
          std::max(kMinNameCount, kMinSessionFraction * static_cast<double>(session_count))) {
    start_time_ = std::min(start_time_, now);
  } else if (queued_name_count < kMinNameCount / 2) {
    start_time_ = kNever;
  }
  is_active_ = start_time_ != kNever && now < start_time_ + kMaxRecoveryTime;
}

double BacklogRecovery::get_weight_factor(double relative_backlog, std::uint64_t message_size,
                                          Instant demand_time) const {
  if (!is_active_ || demand_time < start_time_ - kMaxDemandLead) {
    return 1;
  }
  const double size_factor =
      std::clamp(static_cast<double>(message_size) / kLargeMessageSize, 1.0, kMaxSizeFactor);
  return std::min(std::max(relative_backlog, kMinBacklogFactor) * size_factor, kMaxWeightFactor);
}

}  // namespace pullwire
