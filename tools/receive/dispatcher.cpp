#include "receive/dispatcher.hpp"

#include <fmt/format.h>

#include "runtime/os/system.hpp"

namespace pullwire::tool {
namespace {

constexpr Duration kStallReportInterval = 30s;
constexpr Duration kFullOutputTimeout = 1s;

/// Counts no failure. The library keeps back those that are ordered behind a failed message.
void release_without_delay(std::deque<Message>& messages) {
  for (Message& message : messages) {
    message.release(0s);
  }
  messages.clear();
}

}  // namespace

Dispatcher::Dispatcher(Receiver& receiver, const BatchContext& context, std::uint32_t worker_count)
    : receiver_(receiver), context_(context) {
  try {
    while (workers_.size() < worker_count) {
      workers_.emplace_back([this] { run_worker(); });
    }
  } catch (const std::system_error&) {
    stop_workers();
    throw;
  }
}

Dispatcher::~Dispatcher() {
  stop_workers();
}

void Dispatcher::stop_workers() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

void Dispatcher::collect_messages() {
  const std::lock_guard lock(mutex_);
  for (Message& message : receiver_.receive_batch(0s)) {
    const auto [queue, is_new] = queues_.try_emplace(message.sender_name());
    queue->second.messages.push_back(std::move(message));
    if (is_new) {
      ready_senders_.push_back(queue->first);
      changed_.notify_one();
    }
  }
}

void Dispatcher::release_queues() {
  const std::lock_guard lock(mutex_);
  for (const std::string& sender_name : std::exchange(ready_senders_, {})) {
    release_without_delay(queues_.extract(sender_name).mapped().messages);
  }
  for (auto& [sender_name, queue] : queues_) {
    queue.must_release = true;
  }
}

void Dispatcher::report_stalls() {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clock();
  for (auto& [sender_name, queue] : queues_) {
    if (queue.next_stall_report && now >= *queue.next_stall_report) {
      queue.next_stall_report = now + kStallReportInterval;
      context_.output.print_diagnostic(
          LogLevel::warning,
          fmt::format("a file of {} has waited {} more for the disk or the program", sender_name,
                      format_seconds(to_seconds(kStallReportInterval))));
    }
  }
}

void Dispatcher::drain_queues(Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, make_deadline(timeout), [&] { return queues_.empty(); });
}

bool Dispatcher::finish_batches() {
  stop_workers();
  std::unique_lock lock(mutex_);
  Instant deadline = make_deadline(kFullOutputTimeout);
  while (!changed_.wait_for(lock, 10ms, [&] { return queues_.size() == ready_senders_.size(); })) {
    if (!context_.sink.is_output_full()) {
      deadline = make_deadline(kFullOutputTimeout);
    } else if (read_clock() >= deadline) {
      return false;
    }
  }
  return true;
}

void Dispatcher::run_worker() {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, [&] { return is_stopping_ || !ready_senders_.empty(); }),
         !is_stopping_) {
    const std::string sender_name = std::move(ready_senders_.front());
    ready_senders_.pop_front();
    Queue& queue = queues_.at(sender_name);
    std::deque<Message> messages = std::exchange(queue.messages, {});
    queue.next_stall_report = read_clock() + kStallReportInterval;
    lock.unlock();
    const bool has_succeeded = run_batch(sender_name, messages);
    lock.lock();
    queue.next_stall_report.reset();
    std::ranges::move(queue.messages, std::back_inserter(messages));
    queue.messages = std::move(messages);
    if (!has_succeeded) {
      queue.messages.front().release();
      queue.messages.pop_front();
    }
    if (!has_succeeded || queue.must_release) {
      release_without_delay(queue.messages);
    }
    if (queue.messages.empty()) {
      queues_.erase(sender_name);
    } else {
      ready_senders_.push_back(sender_name);
    }
    changed_.notify_all();
  }
}

bool Dispatcher::run_batch(const std::string& sender_name, std::deque<Message>& messages) {
  // A reload releases the queues only after its revocation list is stored. A message may
  // expire while it waits for a worker.
  if (!may_take_message(messages.front())) {
    return false;
  }
  try {
    take_batch(context_, messages);
    return true;
  } catch (const std::runtime_error& error) {
    context_.storage.record_error(error);
    context_.output.print_diagnostic(
        LogLevel::error,
        fmt::format("cannot take a message of {}: {}; retrying", sender_name, error.what()));
    return false;
  }
}

}  // namespace pullwire::tool
