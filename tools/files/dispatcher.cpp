#include "files/dispatcher.hpp"

#include <fmt/format.h>

#include "runtime/system.hpp"

namespace pullwire::tool {
namespace {

constexpr Duration kRetryDelay = 1s;

}  // namespace

Dispatcher::Dispatcher(Sink& sink, std::uint32_t worker_count, const Output& output)
    : sink_(sink), output_(output) {
  while (workers_.size() < worker_count) {
    workers_.emplace_back([this] { run_worker(); });
  }
}

Dispatcher::~Dispatcher() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

void Dispatcher::add_messages(std::vector<Message> messages) {
  const std::lock_guard lock(mutex_);
  for (Message& message : messages) {
    const auto [queue, is_new] = queues_.try_emplace(message.sender_name());
    queue->second.push_back(std::move(message));
    if (is_new) {
      schedule_.emplace(read_clock(), queue->first);
      changed_.notify_one();
    }
  }
}

void Dispatcher::drain_queues(Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, make_deadline(timeout), [&] {
    return busy_count_ == 0 && (schedule_.empty() || schedule_.begin()->first > read_clock());
  });
}

void Dispatcher::run_worker() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const Instant next_time = schedule_.empty() ? kNever : schedule_.begin()->first;
    if (next_time > read_clock()) {
      changed_.wait_until(lock, next_time);
      continue;
    }
    const std::string sender_name = std::move(schedule_.extract(schedule_.begin()).mapped());
    std::deque<Message>& queue = queues_.at(sender_name);
    std::deque<Message> messages = std::exchange(queue, {});
    ++busy_count_;
    lock.unlock();
    const Instant ready_time = call_sink(sender_name, messages);
    lock.lock();
    --busy_count_;
    std::ranges::move(queue, std::back_inserter(messages));
    queue = std::move(messages);
    if (queue.empty()) {
      queues_.erase(sender_name);
    } else {
      schedule_.emplace(ready_time, sender_name);
    }
    changed_.notify_all();
  }
}

Instant Dispatcher::call_sink(const std::string& sender_name, std::deque<Message>& messages) {
  try {
    sink_.take_messages(messages);
    return read_clock();
  } catch (const std::runtime_error& error) {
    output_.print_diagnostic(
        LogLevel::error,
        fmt::format("cannot take a message of {}: {}; retrying", sender_name, error.what()));
    return read_clock() + kRetryDelay;
  }
}

}  // namespace pullwire::tool
