// The thread that folds and retires the receipt logs of one worker, and those of dead workers.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "store/receipt_log/log_fold.hpp"

namespace pullwire::sql {

/// Nothing waits for its work, so it retries each failure and reports none. One thread may call it.
class LogFolder {
 public:
  /// `store` outlives it.
  explicit LogFolder(ReceiptStore& store) : store_(store) {}

  /// Requires that there is no current log. The first call starts the thread.
  Status set_current_log(const LogId& log_id);
  /// `last_index` is as in `fold_log`. Each call ends one step, which has its own transaction.
  void request_fold(std::uint64_t last_index);
  /// Requires that there is a current log.
  void retire_current_log();
  /// Lets the thread try once more to retire each former log, and waits until it has ended or
  /// `is_past_deadline` returns true.
  void finish_retirements(const std::function<bool()>& is_past_deadline);
  /// The thread begins no further transaction. Only the destructor waits for a running one.
  void request_stop() { thread_.request_stop(); }

 private:
  using Clock = std::chrono::steady_clock;

  struct Log {
    LogId id;
    /// The `last_index` of each step that is not folded yet.
    std::deque<std::uint64_t> step_indexes;
    /// That of the latest request.
    std::uint64_t last_index = 0;
  };

  /// Folds the steps that `log` has at the call, until one fails. `lock` is released meanwhile.
  Status fold_steps(Log& log, std::unique_lock<std::mutex>& lock,
                    const std::stop_token& stop_token);
  void run_thread(const std::stop_token& stop_token);
  /// Returns whether none is left.
  bool retire_former_logs(const std::stop_token& stop_token);

  ReceiptStore& store_;
  /// Guards the five members below, and their logs.
  std::mutex mutex_;
  std::shared_ptr<Log> current_log_;
  std::vector<std::shared_ptr<Log>> former_logs_;
  bool has_request_ = false;
  bool is_finishing_ = false;
  bool has_finished_ = false;
  std::condition_variable_any changed_;
  std::jthread thread_;
};

}  // namespace pullwire::sql
