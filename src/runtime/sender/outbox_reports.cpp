#include "runtime/sender/outbox_reports.hpp"

#include "runtime/sender/sender_runtime.hpp"

namespace pullwire {

bool OutboxReports::reopen_reports(std::chrono::system_clock::time_point data_time) const {
  return runtime_->reopen_reports(data_time);
}

bool SenderRuntime::reopen_reports(std::chrono::system_clock::time_point data_time) {
  Lock lock(mutex_);
  if (state_ != State::open || !core_.reopen_reports(read_clock(), data_time)) {
    return false;
  }
  finish_update(lock);
  return true;
}

}  // namespace pullwire
