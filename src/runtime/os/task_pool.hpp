// Threads for calls into the application's code, which may block for any time.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <thread>
#include <vector>

namespace pullwire {

/// Starts a thread for a task whenever none is idle, so a task that blocks delays no other.
/// Thread-safe. A task's `work` may cancel or destroy the pool.
class TaskPool {
 public:
  struct Task {
    /// Must own what it uses, because it may still run after `cancel`.
    std::function<void()> work;
    /// Runs after `work` unless the pool was cancelled. Must not block.
    std::function<void()> completion;
  };

  TaskPool(const char* thread_name, std::size_t max_thread_count)
      : thread_name_(thread_name), max_thread_count_(max_thread_count) {}
  /// Cancels, and waits for the work that is running on other threads.
  ~TaskPool();

  /// Starts the first thread, or throws std::system_error. Call it before `post_task`.
  void start();
  /// Does nothing after `cancel`. If no further thread can be created, the task waits for one.
  void post_task(Task task);
  /// Exempts the tasks that have run since before its previous call from `max_thread_count`, and
  /// starts threads in their place. Returns whether tasks still wait for a thread.
  bool replace_blocked_threads();
  /// Drops the queued tasks. No completion runs after it has returned.
  void cancel();

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable condition;
    std::deque<Task> tasks;
    std::size_t idle_count = 0;
    /// Counts the calls of `replace_blocked_threads`.
    std::uint64_t generation = 0;
    /// The running tasks that started in an earlier generation.
    std::size_t blocked_count = 0;
    /// Held shared during a completion. Changing `is_cancelled` needs both mutexes.
    std::shared_mutex completion_mutex;
    bool is_cancelled = false;
  };

  /// These two require `State::mutex`.
  void add_thread();
  bool needs_thread() const;
  static void run_tasks(State& state);

  const char* thread_name_;
  const std::size_t max_thread_count_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
  /// Guarded by `State::mutex`.
  std::vector<std::thread> threads_;
  std::size_t exempt_count_ = 0;
};

}  // namespace pullwire
