// Takes messages on worker threads: in order for each sender, and round robin across senders.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.hpp"
#include "receive/file_batch.hpp"

namespace pullwire::tool {

/// After a failure it releases everything that it holds of that sender. The library then delays
/// the retry, keeps the order, and bounds the memory of senders that are stuck.
class Dispatcher {
 public:
  Dispatcher(Receiver& receiver, const BatchContext& context, std::uint32_t worker_count);
  /// Waits for the batches in progress, and releases the remaining messages.
  ~Dispatcher();

  /// Queues the messages that the receiver has now.
  void collect_messages();
  /// Releases the queued messages, each sender's after its current batch, so that the library can
  /// drop those of a sender that it no longer accepts.
  void release_queues();
  /// Warns of each batch that has made no progress for a long time.
  void report_stalls();
  /// Waits up to `timeout` until no message is left.
  void drain_queues(Duration timeout);
  /// Starts no further batch, and waits for those in progress. Returns false if one is left after
  /// standard output has been full for a second; the destructor would then wait for its reader.
  bool finish_batches();

 private:
  struct Queue {
    std::deque<Message> messages;
    /// Set while a worker has the sender.
    std::optional<Instant> next_stall_report;
    bool must_release = false;
  };

  void stop_workers();
  void run_worker();
  /// Returns false after a failure.
  bool run_batch(const std::string& sender_name, std::deque<Message>& messages);

  Receiver& receiver_;
  const BatchContext& context_;
  /// Also held while messages are received and released, so that none overtakes a released one.
  std::mutex mutex_;
  std::condition_variable changed_;
  /// Has an entry for each sender that is in `ready_senders_` or with a worker.
  std::map<std::string, Queue> queues_;
  std::deque<std::string> ready_senders_;
  bool is_stopping_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace pullwire::tool
