#include "receive/storage_monitor.hpp"

#include <algorithm>
#include <array>

#include "common/errors.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::tool {
namespace {

/// Twice the longest interval at which a released message is tried again.
constexpr Duration kRecoveryDelay = 10s;

bool is_storage_error(const std::runtime_error& error) {
  static constexpr std::array kCodes = {ENOSPC, EDQUOT, EIO, EROFS};
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  return failure != nullptr ? std::ranges::count(kCodes, failure->code().value()) > 0
                            : dynamic_cast<const StorageError*>(&error) != nullptr;
}

}  // namespace

void StorageMonitor::record_error(const std::runtime_error& error) {
  if (is_storage_error(error)) {
    const std::lock_guard lock(mutex_);
    const Instant now = read_clock();
    fault_count_ += now >= recovery_time_ ? 1 : 0;
    recovery_time_ = now + kRecoveryDelay;
  }
}

void StorageMonitor::update_health(HealthStatistics& health) const {
  const std::lock_guard lock(mutex_);
  health.storage_failing = health.storage_failing || read_clock() < recovery_time_;
  health.storage_faults += fault_count_;
}

}  // namespace pullwire::tool
