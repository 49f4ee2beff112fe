#include "budget/memory_ledger.hpp"

namespace pullwire {
namespace {

/// How long after a lag the senders are taken to have a backlog.
constexpr Duration kCatchUpTime = 6s;
constexpr Duration kUpdateInterval = 10ms;
constexpr Duration kRateTimeConstant = 300ms;
/// An application lags when its queue has not been empty for this long and is half the target.
constexpr Duration kLagTime = 100ms;
/// How much work a lagging application is given ahead; it covers admission and transfer.
constexpr Duration kTargetBacklog = 250ms;

}  // namespace

bool MemoryLedger::has_spare_memory() const {
  return !is_paused_ && unfetched_limit_ == UINT64_MAX &&
         reserved_ + max_charge_ + budget_ / 4 < budget_ &&
         reserved_ + max_charge_ < resident_limit_;
}

bool MemoryLedger::try_reserve(std::uint64_t bytes, std::uint64_t headroom) {
  std::uint64_t reserved = reserved_;
  do {
    if (is_paused_ || reserved + bytes + headroom > budget_) {
      return false;
    }
    if (reserved + bytes > resident_limit_) {
      refused_usage_ = reserved + bytes;
      return false;
    }
  } while (!reserved_.compare_exchange_weak(reserved, reserved + bytes));
  unfetched_bytes_ += bytes;
  for (std::uint64_t peak = peak_;
       peak < reserved + bytes && !peak_.compare_exchange_weak(peak, reserved + bytes);) {
  }
  return true;
}

bool MemoryLedger::try_reserve_unscheduled(std::uint64_t bytes) {
  return try_reserve(bytes, max_charge_);
}

bool MemoryLedger::try_reserve_scheduled(std::uint64_t bytes) {
  return unfetched_bytes_ < unfetched_limit_ && reserved_ < backlog_limit_ && try_reserve(bytes, 0);
}

void MemoryLedger::release_incomplete(std::uint64_t bytes) {
  unfetched_bytes_ -= bytes;
  reserved_ -= bytes;
}

void MemoryLedger::count_queued(std::uint64_t bytes, bool is_repeat) {
  queued_bytes_ += bytes;
  if (is_repeat) {
    unfetched_bytes_ += bytes;
  }
}

void MemoryLedger::count_fetched(std::uint64_t bytes) {
  unfetched_bytes_ -= bytes;
  fetched_bytes_ += bytes;
  queued_bytes_ -= bytes;
  if (queued_bytes_ == 0) {
    was_queue_empty_ = true;
    unfetched_limit_ = UINT64_MAX;
  }
}

void MemoryLedger::update_consumption(Instant now) {
  if (now < update_time_ + kUpdateInterval) {
    return;
  }
  const double elapsed_seconds = to_seconds(now - update_time_);
  update_time_ = now;
  const double rate = static_cast<double>(fetched_bytes_.exchange(0)) / elapsed_seconds;
  fetch_rate_ +=
      (rate - fetch_rate_) * std::min(1.0, elapsed_seconds / to_seconds(kRateTimeConstant));
  if (was_queue_empty_.exchange(false) || queued_bytes_ == 0) {
    empty_time_ = now;
  }
  // The floor keeps admission going for an application whose measured rate is zero.
  const std::uint64_t limit =
      std::max(budget_ / 16, static_cast<std::uint64_t>(fetch_rate_ * to_seconds(kTargetBacklog)));
  const bool is_lagging =
      now > empty_time_ + kLagTime && (unfetched_limit_ != UINT64_MAX || queued_bytes_ > limit / 2);
  unfetched_limit_ = is_lagging ? limit : UINT64_MAX;
  update_backlog_limit(now);
}

void MemoryLedger::update_backlog_limit(Instant now) {
  // An application may also lag by holding what it has fetched.
  if (reserved_ + queued_bytes_ > unfetched_bytes_ + budget_ / 2) {
    catch_up_end_time_ = now + kCatchUpTime;
  }
  if (has_settled_.exchange(false)) {
    settle_time_ = now;
  }
  // The senders' backlog would fill the budget, and a full budget fragments the buffer arena.
  // An application that has stopped settling may be waiting for more, and gets all of it.
  const bool is_limited = now < catch_up_end_time_ && now < settle_time_ + kTargetBacklog;
  backlog_limit_ = is_limited ? budget_ / 4 * 3 : UINT64_MAX;
}

}  // namespace pullwire
