#include "log_folder.hpp"

#include <utility>

namespace pullwire::sql {
namespace {

constexpr Duration kRetirementRetryInterval = 250ms;
/// Another thread may move the deadline of `finish_retirements`.
constexpr Duration kDeadlinePollInterval = 10ms;
constexpr Duration kCollectionInterval = 3 * kMaxFoldInterval;

}  // namespace

Status LogFolder::set_current_log(const LogId& log_id) {
  try {
    if (!thread_.joinable()) {
      thread_ = std::jthread(std::bind_front(&LogFolder::run_thread, this));
    }
  } catch (const std::system_error& error) {
    return Error{ErrorCode::storage, std::string("cannot start a thread: ") + error.what()};
  }
  const std::scoped_lock lock(mutex_);
  current_log_ = std::make_shared<Log>(log_id);
  return {};
}

void LogFolder::request_fold(std::uint64_t last_index) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(current_log_->last_index, last_index) != last_index) {
    current_log_->step_indexes.push_back(last_index);
    has_request_ = true;
    changed_.notify_one();
  }
}

void LogFolder::retire_current_log() {
  const std::scoped_lock lock(mutex_);
  former_logs_.push_back(std::exchange(current_log_, nullptr));
  has_request_ = true;
  changed_.notify_one();
}

void LogFolder::finish_retirements(const std::function<bool()>& is_past_deadline) {
  std::unique_lock lock(mutex_);
  has_request_ = is_finishing_ = true;
  changed_.notify_one();
  while (thread_.joinable() && !has_finished_ && !is_past_deadline()) {
    changed_.wait_for(lock, kDeadlinePollInterval);
  }
}

Status LogFolder::fold_steps(Log& log, std::unique_lock<std::mutex>& lock,
                             const std::stop_token& stop_token) {
  for (auto count = log.step_indexes.size(); count != 0 && !stop_token.stop_requested(); --count) {
    const std::uint64_t last_index = log.step_indexes.front();
    lock.unlock();
    Status status = fold_log(store_, log.id, last_index);
    lock.lock();
    if (!status) {
      return status;
    }
    log.step_indexes.pop_front();
  }
  return {};
}

bool LogFolder::retire_former_logs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!former_logs_.empty() && !stop_token.stop_requested()) {
    const std::shared_ptr<Log> log = former_logs_.back();
    // Only the retirement ends the transactions that block it, so it also follows a failed step.
    std::ignore = fold_steps(*log, lock, stop_token);
    lock.unlock();
    // A damaged log stays, and must not keep this thread busy.
    if (const Status status = retire_log(store_, log->id);
        !status && status.error().code != ErrorCode::corrupt_storage) {
      return false;
    }
    lock.lock();
    std::erase(former_logs_, log);
  }
  return former_logs_.empty();
}

void LogFolder::run_thread(const std::stop_token& stop_token) {
  DeadLogCollector collector;
  Clock::time_point collection_time = Clock::now() + kMaxFoldInterval;
  for (bool has_former_log = false;;) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop_token,
                      has_former_log ? kRetirementRetryInterval : kMaxFoldInterval,
                      [this] { return has_request_; });
    if (stop_token.stop_requested()) {
      return;
    }
    has_request_ = false;
    const std::shared_ptr<Log> log = current_log_;
    const bool is_last_attempt = is_finishing_;
    lock.unlock();
    has_former_log = !retire_former_logs(stop_token);
    if (is_last_attempt) {
      lock.lock();
      has_finished_ = true;
      changed_.notify_one();
      return;
    }
    if (log) {
      lock.lock();
      // A fold without new entries shows that the log's writer is running.
      if (log->step_indexes.empty()) {
        log->step_indexes.push_back(log->last_index);
      }
      std::ignore = fold_steps(*log, lock, stop_token);
      lock.unlock();
    }
    if (const Clock::time_point now = Clock::now();
        now >= collection_time && !stop_token.stop_requested()) {
      std::ignore = collector.retire_dead_logs(store_, now);
      collection_time = now + kCollectionInterval;
    }
  }
}

}  // namespace pullwire::sql
