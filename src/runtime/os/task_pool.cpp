#include "runtime/os/task_pool.hpp"

#include <system_error>

#include "runtime/os/system.hpp"

namespace pullwire {

TaskPool::~TaskPool() {
  cancel();
  for (std::thread& thread : threads_) {
    thread.get_id() == std::this_thread::get_id() ? thread.detach() : thread.join();
  }
}

void TaskPool::start() {
  const std::lock_guard lock(state_->mutex);
  add_thread();
}

void TaskPool::add_thread() {
  // A thread that could not be stored would be destroyed while it runs.
  threads_.reserve(threads_.size() + 1);
  threads_.push_back(start_thread(thread_name_, [state = state_] { run_tasks(*state); }));
  ++state_->idle_count;
}

bool TaskPool::needs_thread() const {
  return state_->tasks.size() > state_->idle_count &&
         threads_.size() - exempt_count_ < max_thread_count_;
}

void TaskPool::post_task(Task task) {
  {
    const std::lock_guard lock(state_->mutex);
    if (state_->is_cancelled) {
      return;
    }
    state_->tasks.push_back(std::move(task));
    if (needs_thread()) {
      try {
        add_thread();
      } catch (const std::system_error&) {
        if (threads_.empty()) {
          throw;
        }
      }
    }
  }
  state_->condition.notify_one();
}

bool TaskPool::replace_blocked_threads() {
  const std::lock_guard lock(state_->mutex);
  exempt_count_ = state_->blocked_count;
  try {
    while (needs_thread()) {
      add_thread();
    }
  } catch (const std::system_error&) {
    return true;
  }
  ++state_->generation;
  state_->blocked_count = threads_.size() - state_->idle_count;
  return state_->tasks.size() > state_->idle_count;
}

void TaskPool::cancel() {
  std::deque<Task> dropped;
  const std::lock_guard completion_lock(state_->completion_mutex);
  const std::lock_guard lock(state_->mutex);
  state_->is_cancelled = true;
  dropped.swap(state_->tasks);
  state_->condition.notify_all();
}

void TaskPool::run_tasks(State& state) {
  while (true) {
    Task task;
    std::uint64_t generation = 0;
    {
      std::unique_lock lock(state.mutex);
      state.condition.wait(lock, [&] { return state.is_cancelled || !state.tasks.empty(); });
      if (state.is_cancelled) {
        return;
      }
      task = std::move(state.tasks.front());
      state.tasks.pop_front();
      --state.idle_count;
      generation = state.generation;
    }
    task.work();
    const std::shared_lock completion_lock(state.completion_mutex);
    if (state.is_cancelled) {
      return;
    }
    {
      // The completion often causes the next task, which this thread should take.
      const std::lock_guard lock(state.mutex);
      ++state.idle_count;
      state.blocked_count -= generation != state.generation ? 1 : 0;
    }
    task.completion();
  }
}

}  // namespace pullwire
