// Turns the results of a store's commits into events.
#pragma once

#include <utility>
#include <vector>

#include "base/time.hpp"

namespace pullwire {

/// The pause before a failed commit is tried again.
inline constexpr Duration kStorageRetryInterval = 100ms;

class StorageHealth {
 public:
  /// Appends an event if `status` differs in kind from the previous one.
  void report_result(const Status& status, std::vector<Event>& events) {
    if (std::exchange(has_failed_, !status) == !status) {
      return;
    }
    events.push_back(status ? Event{.kind = EventKind::storage_recovered}
                            : Event{.kind = EventKind::storage_failed, .error = status.error()});
  }
  bool has_failed() const { return has_failed_; }

 private:
  bool has_failed_ = false;
};

}  // namespace pullwire
