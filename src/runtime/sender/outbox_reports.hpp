// The `outbox_behind` reports of a sender whose tags do not increase.
#pragma once

#include "pullwire/sender.hpp"

namespace pullwire {

/// For `pullwire send`, which cannot tell when its resubmissions are over, but knows how old its
/// files are.
class OutboxReports {
 public:
  /// Any connection stands for its sender.
  explicit OutboxReports(const Connection& connection) : runtime_(connection.runtime_) {}

  /// Call it before sending data that has existed since `data_time`. If an `outbox_behind` came
  /// after that time, it is raised again unless it is unacknowledged, and so flags the messages.
  /// Returns whether there was one.
  bool reopen_reports(std::chrono::system_clock::time_point data_time) const;

 private:
  std::shared_ptr<SenderRuntime> runtime_;
};

}  // namespace pullwire
