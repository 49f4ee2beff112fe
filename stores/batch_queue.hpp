// The messages that wait for one worker of a consumer.
#pragma once

#include <deque>
#include <unordered_map>

#include "consumer_worker.hpp"

namespace pullwire::sql {

/// Senders take turns, and each keeps its order. A rejected or failing message needs transactions
/// of its own, so a sender with many of them gets a smaller part of each batch. Not thread-safe.
class BatchQueue {
 public:
  bool empty() const { return rotation_.empty(); }
  void push_message(PendingMessage pending);
  std::vector<PendingMessage> take_batch(std::size_t max_count);
  /// `isolated_counts` has, by sender name, the number of messages of the latest batch that were
  /// rejected or have failed.
  void finish_batch(const std::map<std::string, std::size_t>& isolated_counts,
                    std::size_t max_count);
  /// Moves the messages that `returned` blocks into it.
  void return_blocked_messages(ReturnedMessages& returned);

 private:
  /// Moves the senders that have begun to wait since the latest batch, and have no more than an
  /// equal share of `max_count` messages, to the front. They take up to half of the batch.
  void promote_short_queues(std::size_t max_count);

  /// These three are by sender name. No queue is empty.
  std::unordered_map<std::string, std::deque<PendingMessage>> queues_;
  /// Has only the senders that may not fill a batch.
  std::unordered_map<std::string, std::size_t> batch_limits_;
  std::vector<std::pair<std::string, std::size_t>> taken_counts_;
  /// The keys of `queues_`, the next one first.
  std::deque<std::string> rotation_;
  /// The number of names that `push_message` has appended to it since the latest batch.
  std::size_t new_sender_count_ = 0;
};

}  // namespace pullwire::sql
