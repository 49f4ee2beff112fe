// A receiver whose connections are divided among the workers of a consumer.
#pragma once

#include <unordered_map>

#include "pullwire/receiver.hpp"

namespace pullwire {

/// Each connection belongs to one partition, by its sender's name and its own. Messages stay in the
/// receiver's queue until their worker asks for them, so the admission follows the workers' rate.
/// Exported only for the SQL stores. Thread-safe.
class PULLWIRE_API PartitionedReceiver {
 public:
  /// `partition_count` is from 1 to 64.
  static Result<PartitionedReceiver> open(ReceiverOptions options, std::uint32_t partition_count);

  Receiver& get_receiver() { return receiver_; }
  /// Like `Receiver::receive_batch`, but an event does not end the wait. `sender_limits` has the
  /// maximum number of messages in the batch by sender name. Returns no value, at once, after
  /// `stop_deliveries` or `Receiver::close`.
  std::optional<std::vector<Message>> receive_batch(
      std::uint32_t partition_index, Duration timeout, std::size_t max_count,
      const std::unordered_map<std::string, std::size_t>& sender_limits);
  /// Waits up to `timeout` for an event. Returns false, at once, when `receive_batch` has no value.
  bool wait_for_event(Duration timeout);
  /// Replaces `Receiver::poll_events`. No acknowledgement covers a report before `handle_event` has
  /// got it. If that returns false for a report, the report is queued again and the result is
  /// false.
  bool dispatch_events(const std::function<bool(const Event&)>& handle_event);
  void stop_deliveries();

 private:
  explicit PartitionedReceiver(Receiver receiver) : receiver_(std::move(receiver)) {}

  Receiver receiver_;
};

}  // namespace pullwire
