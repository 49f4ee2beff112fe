#include "runtime/os/worker.hpp"

#include "runtime/os/system.hpp"

namespace pullwire {

void Worker::post_task(std::function<void()> task, Instant due_time) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) {
      return;
    }
    if (!thread_.joinable()) {
      thread_ = start_thread(thread_name_, [this] { run_tasks(); });
    }
    tasks_.emplace(due_time, std::move(task));
  }
  condition_.notify_one();
}

std::size_t Worker::count_tasks() const {
  const std::lock_guard lock(mutex_);
  return tasks_.size();
}

void Worker::stop() {
  std::thread thread;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    tasks_.clear();
    thread.swap(thread_);
  }
  condition_.notify_one();
  if (thread.joinable()) {
    thread.join();
  }
}

void Worker::run_tasks() {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    const Instant due_time = tasks_.empty() ? kNever : tasks_.begin()->first;
    if (due_time > read_clock()) {
      condition_.wait_until(lock, due_time);
      continue;
    }
    auto task = tasks_.extract(tasks_.begin());
    lock.unlock();
    task.mapped()();
    task = {};
    lock.lock();
  }
}

}  // namespace pullwire
