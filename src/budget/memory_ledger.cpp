#include "budget/memory_ledger.hpp"

#include "budget/backlog_recovery.hpp"

namespace pullwire {
namespace {

constexpr Duration kUpdateInterval = 10ms;
constexpr Duration kRateTimeConstant = 300ms;
/// An application lags when its queue has not been empty for this long and is half the target.
constexpr Duration kLagTime = 100ms;
/// How much work a lagging application is given ahead; it covers admission and transfer.
constexpr Duration kTargetBacklog = 250ms;
/// Up to kMaxSmallTransferSize, it is given this much, which covers a distant sender's round trips.
constexpr Duration kSmallTargetBacklog = 1500ms;
/// A recovery enlarges a turn to at most this much of the application's work.
constexpr Duration kMaxTurnTime = kTargetBacklog / 4;
constexpr Duration kMinFetchPeriod = 1s;
/// The queue of an application that takes large batches rarely holds this many of them.
constexpr std::uint64_t kMinQueuedBatchCount = 3;

}  // namespace

std::uint64_t MemoryLedger::get_complete_bytes() const {
  // The three counters change independently.
  const std::uint64_t bytes = reserved_ + queued_bytes_;
  return bytes - std::min<std::uint64_t>(bytes, unfetched_bytes_);
}

std::uint64_t MemoryLedger::get_working_size() const {
  // A full budget would fragment the buffer arena, except where long transfers keep their buffers.
  const std::uint64_t budget = budget_;
  const std::uint64_t slack = (budget - std::min(budget, pools_.get_long_transfer_bytes())) / 4;
  return std::clamp(pools_.get_total_bytes() + get_small_transfer_reserve(budget), budget - slack,
                    budget);
}

bool MemoryLedger::has_spare_memory() const {
  return !is_paused_ && !is_lagging_ && has_pool_room({max_charge_, TransferClass::fast}) &&
         reserved_ + max_charge_ < std::min(get_working_size(), resident_limit_.load());
}

double MemoryLedger::get_turn_factor(std::uint64_t pending_bytes) const {
  const auto mean_backlog = static_cast<double>(mean_backlog_.load(std::memory_order_relaxed));
  if (mean_backlog == 0) {
    return 1;
  }
  const auto backlog = static_cast<double>(std::min(pending_bytes, kMaxCountedBacklog));
  return std::clamp(
      std::min(backlog / mean_backlog, steady_rate_ * to_seconds(kMaxTurnTime) / kTurnBytes), 1.0,
      kMaxRecoveryFactor);
}

bool MemoryLedger::try_reserve(std::uint64_t bytes, std::uint64_t headroom) {
  std::uint64_t reserved = reserved_;
  do {
    if (is_paused_ || !fits_budget(reserved, bytes + headroom)) {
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
  return try_reserve(bytes, get_max_reservation() + get_urgent_reserve());
}

bool MemoryLedger::try_reserve_scheduled(std::uint64_t bytes) {
  return reserved_ < admission_limit_ && try_reserve(bytes, get_urgent_reserve());
}

bool MemoryLedger::try_reserve_urgent(std::uint64_t bytes, bool is_next) {
  return is_next ? try_reserve(bytes, bytes <= kTurnBytes ? 0 : get_urgent_reserve())
                 : try_reserve_unscheduled(bytes);
}

bool MemoryLedger::try_reserve_starved(std::uint64_t bytes) {
  if (starved_allowance_ == 0 || is_exhausted_for(bytes) ||
      !try_reserve(bytes, get_urgent_reserve())) {
    return false;
  }
  starved_allowance_ -= std::min(starved_allowance_, bytes);
  return true;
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

void MemoryLedger::count_fetched(std::uint64_t bytes, std::uint64_t handed_count) {
  handed_count_ += handed_count;
  fetched_bytes_ += bytes;
  count_dropped(bytes);
}

void MemoryLedger::count_dropped(std::uint64_t bytes) {
  unfetched_bytes_ -= bytes;
  queued_bytes_ -= bytes;
  if (queued_bytes_ == 0) {
    was_queue_empty_ = true;
    is_lagging_ = false;
  }
}

void MemoryLedger::ConsumptionMeter::add_sample(Instant now, double elapsed_seconds,
                                                std::uint64_t amount, bool was_queue_empty) {
  rate_ += (static_cast<double>(amount) / elapsed_seconds - rate_) *
           std::min(1.0, elapsed_seconds / to_seconds(kRateTimeConstant));
  period_.amount += amount;
  period_.max_sample = std::max(period_.max_sample, amount);
  if (was_queue_empty) {
    period_ = {now};
    period_needs_.fill(kUnmeasuredBytes);
  } else if (period_.amount != 0 && now >= period_.start_time + kMinFetchPeriod) {
    const double rate = static_cast<double>(period_.amount) / to_seconds(now - period_.start_time);
    std::shift_left(period_rates_.begin(), period_rates_.end(), 1);
    period_rates_.back() = rate;
    std::shift_left(period_needs_.begin(), period_needs_.end(), 1);
    period_needs_.back() = std::max(kMinQueuedBatchCount * period_.max_sample,
                                    static_cast<std::uint64_t>(rate * to_seconds(kTargetBacklog)));
    period_ = {now};
  }
}

std::uint64_t MemoryLedger::ConsumptionMeter::get_recent_need() const {
  return static_cast<std::uint64_t>(rate_ * to_seconds(kTargetBacklog));
}

void MemoryLedger::update_consumption(Instant now) {
  if (now < update_time_ + kUpdateInterval) {
    return;
  }
  const double elapsed_seconds = to_seconds(now - update_time_);
  update_time_ = now;
  const bool has_outage_backlog = now < outage_backlog_end_time_.load();
  if (was_queue_empty_.exchange(false) || queued_bytes_ == 0 || has_outage_backlog) {
    empty_time_ = now;
  }
  byte_meter_.add_sample(now, elapsed_seconds, fetched_bytes_.exchange(0), empty_time_ == now);
  message_meter_.add_sample(now, elapsed_seconds, handed_count_.exchange(0), empty_time_ == now);
  steady_rate_ = byte_meter_.get_steady_rate();
  const auto small_target =
      static_cast<std::uint64_t>(steady_rate_ * to_seconds(kSmallTargetBacklog));
  queue_target_ =
      std::max(byte_meter_.get_steady_need(), std::min(kMaxSmallTransferSize, small_target));
  min_turn_cost_ = kTurnBytes / message_meter_.get_steady_need();
  // The floor keeps admission going for an application whose rate is zero or not yet known.
  const std::uint64_t work_ahead =
      std::max(byte_meter_.get_recent_need(),
               std::min(budget_ / 16, queue_target_ + pools_.get_long_transfer_bytes()));
  is_lagging_ = now > empty_time_ + kLagTime && (is_lagging_ || queued_bytes_ > work_ahead / 2);
  if (now >= allowance_renewal_time_) {
    allowance_renewal_time_ = now + kTargetBacklog;
    // `work_ahead` only sustains the measured rate, and that of a starved worker must be able to
    // rise.
    starved_allowance_ = 2 * work_ahead;
  }
  if (has_settled_.exchange(false)) {
    settle_time_ = now;
  }
  // An application that has stopped settling may be waiting for more messages, unless it waits for
  // the store. Bytes above the working size would then close admission after the outage.
  const std::uint64_t limit =
      now < settle_time_ + kTargetBacklog || has_outage_backlog ? get_working_size() : UINT64_MAX;
  const std::uint64_t reserved = reserved_;
  const std::uint64_t held_bytes = reserved - std::min(reserved, unfetched_bytes_.load());
  admission_limit_ = is_lagging_ ? std::min(limit, held_bytes + work_ahead) : limit;
}

}  // namespace pullwire
