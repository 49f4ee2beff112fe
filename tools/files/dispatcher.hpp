// Feeds a Sink from worker threads: in order for each sender, and round robin across senders.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.hpp"
#include "files/sinks.hpp"

namespace pullwire::tool {

/// A sender whose messages fail is retried after a delay, and occupies no worker meanwhile.
/// The receiver's memory budget bounds the queues.
class Dispatcher {
 public:
  Dispatcher(Sink& sink, std::uint32_t worker_count, const Output& output);
  /// Waits for the calls in progress, and releases the remaining messages.
  ~Dispatcher();

  void add_messages(std::vector<Message> messages);
  /// Waits up to `timeout` until no message is left, apart from those that wait for a retry.
  void drain_queues(Duration timeout);

 private:
  void run_worker();
  /// Returns when the sender may be served again.
  Instant call_sink(const std::string& sender_name, std::deque<Message>& messages);

  Sink& sink_;
  const Output& output_;
  std::mutex mutex_;
  std::condition_variable changed_;
  /// Has an entry for each sender that is in `schedule_` or with a worker.
  std::map<std::string, std::deque<Message>> queues_;
  std::multimap<Instant, std::string> schedule_;
  std::uint32_t busy_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace pullwire::tool
