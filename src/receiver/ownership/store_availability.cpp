#include "receiver/ownership/store_availability.hpp"

#include <algorithm>

#include "receiver/ownership/ownership_retention.hpp"

namespace pullwire {
namespace {

constexpr Duration kMinStallTime = 200ms;

}  // namespace

Duration StoreAvailability::get_stall_time() const {
  return kMinStallTime + 2 * smoothed_check_time_;
}

void StoreAvailability::record_success(Instant now, Instant start_time) {
  const Duration stall_time = get_stall_time();
  if (is_failing_ || !begin_time_ || now - start_time > stall_time) {
    begin_time_ = now;
  }
  is_failing_ = has_error_ = false;
  success_time_ = start_time;
  smoothed_check_time_ += (std::min(now - start_time, stall_time) - smoothed_check_time_) / 2;
}

void StoreAvailability::record_failure(Instant start_time) {
  has_error_ = true;
  begin_outage(start_time);
}

void StoreAvailability::begin_outage(Instant start_time) {
  if (!is_failing_) {
    is_failing_ = true;
    begin_time_ = start_time;
  }
}

void StoreAvailability::record_wait(Instant now, Duration wait_time) {
  const Duration stall_time = get_stall_time();
  if (wait_time <= stall_time) {
    return;
  }
  // After kContestTimeout without a check, every message is flagged although it commits.
  if (wait_time > kContestTimeout) {
    begin_outage(now - wait_time);
  } else if (commit_time_ < now - stall_time) {
    begin_outage(std::max(now - wait_time, commit_time_));
  } else if (is_failing_ && !has_error_) {
    clear_state();
  }
}

StoreReport StoreAvailability::make_report(Instant now) const {
  if (!begin_time_) {
    return {};
  }
  return {.is_failing = is_failing_,
          .begin_age = std::min<Duration>(now - *begin_time_, kMaxStoreReportAge),
          .end_age = is_failing_ ? Duration() : now - success_time_};
}

}  // namespace pullwire
