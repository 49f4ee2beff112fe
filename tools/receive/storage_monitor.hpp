// Adds the failures of the inbox and of the file history to the receiver's storage metrics.
#pragma once

#include <mutex>
#include <stdexcept>

#include "base/time.hpp"
#include "pullwire/statistics.hpp"

namespace pullwire::tool {

/// Thread-safe.
class StorageMonitor {
 public:
  /// Takes the error of a batch, and ignores it unless a disk has caused it.
  void record_error(const std::runtime_error& error);
  void update_health(HealthStatistics& health) const;

 private:
  mutable std::mutex mutex_;
  /// Storage counts as failing until then. A success proves nothing, as a small file may still fit.
  Instant recovery_time_;
  std::uint64_t fault_count_ = 0;
};

}  // namespace pullwire::tool
