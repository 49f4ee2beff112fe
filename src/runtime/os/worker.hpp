// A thread for work that may block.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.hpp"

namespace pullwire {

/// Runs tasks one at a time, in the order of their due times and then of posting.
/// The thread starts with `start` or the first task. Thread-safe.
class Worker {
 public:
  explicit Worker(const char* thread_name) : thread_name_(thread_name) {}
  ~Worker() { stop(); }

  /// Throws std::system_error if the thread cannot be created. After it, `post_task` cannot fail.
  void start() {
    post_task([] {});
  }
  /// Does nothing after `stop`. Has no effect if it throws.
  void post_task(std::function<void()> task, Instant due_time = {});
  std::size_t count_tasks() const;
  /// Waits for the running task and drops the others.
  void stop();

 private:
  void run_tasks();

  const char* thread_name_;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::multimap<Instant, std::function<void()>> tasks_;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace pullwire
