// A `flush` that an event loop polls.
#pragma once

#include <utility>
#include <vector>

#include "pullwire/sender.hpp"

namespace pullwire {

/// The messages that had been accepted when a `flush` began.
struct FlushTargets {
  /// Each connection's index and next sequence.
  std::vector<std::pair<std::uint32_t, std::uint64_t>> next_sequences;
  /// Whether names that are not connected count too.
  bool covers_sender = false;
};

/// Covers the messages that were accepted before its construction.
class PendingFlush {
 public:
  explicit PendingFlush(const Sender& sender);
  explicit PendingFlush(const Connection& connection);

  /// Returns what `flush` with a zero timeout would, for those messages.
  Status poll_status() const;
  /// Ends the wait for the sync of one of them, as the timeout of a durable `send` does. After the
  /// error `timeout`, that message is never sent.
  Status withdraw_unstored_message(const MessageId& id) const;

 private:
  PendingFlush(std::shared_ptr<SenderRuntime> runtime,
               std::optional<std::uint32_t> connection_index);

  std::shared_ptr<SenderRuntime> runtime_;
  FlushTargets targets_;
};

}  // namespace pullwire
