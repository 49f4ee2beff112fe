// Builds messages, and reads a whole outbox for comparison.
#pragma once

#include "store/outbox/directory_outbox.hpp"
#include "tests/store/store_helpers.hpp"

namespace pullwire {

using Records = std::vector<OutboxRecord>;

/// The payload's bytes depend on `sequence`.
inline StoredMessage make_message(std::uint64_t sequence, std::size_t size) {
  auto bytes = std::make_shared<std::vector<std::byte>>(size);
  for (std::size_t index = 0; index < size; ++index) {
    (*bytes)[index] = static_cast<std::byte>(sequence + index * 7 + 1);
  }
  return {sequence, sequence + 100, sequence % 2 == 0, {*bytes, bytes}};
}

struct ConnectionContents : RecoveredConnection {
  /// Without those that are lost.
  std::vector<StoredMessage> messages;
};

using OutboxContents = std::map<std::string, ConnectionContents>;

inline OutboxContents read_contents(const OpenedOutbox& outbox) {
  OutboxContents contents;
  for (const auto& [name, connection] : outbox.recovered.connections) {
    contents[name] = {
        connection,
        require_value(outbox.store->read_messages({name, {0, UINT64_MAX}, UINT64_MAX})).messages};
  }
  return contents;
}

/// Returns text that is equal for equal outboxes.
inline std::string describe_outbox(const OutboxContents& outbox) {
  std::string text;
  for (const auto& [name, connection] : outbox) {
    text += fmt::format("{}: next {}, tag {}, store {}\n", name, connection.next_sequence,
                        connection.last_stored_tag.value_or(0),
                        connection.receipt_store_id.value_or(UniqueId()).bytes[0]);
    for (const StreamStart& stream : connection.streams) {
      text += fmt::format("stream {} from {}\n", stream.stream_id.bytes[0], stream.first_sequence);
    }
    for (const StoredMessage& message : connection.messages) {
      const std::span<const std::byte> bytes = message.payload.bytes;
      const StoredMessage expected = make_message(message.sequence, bytes.size());
      text += fmt::format("message {}: tag {}, ordered {}, {} bytes, intact {}\n", message.sequence,
                          message.tag, message.is_ordered, bytes.size(),
                          !message.is_damaged && std::ranges::equal(bytes, expected.payload.bytes));
    }
    for (const Interval& sequences : connection.cancellations) {
      text += fmt::format("cancelled {} to {}\n", sequences.begin, sequences.end);
    }
    for (const StoredOutcome& outcome : connection.outcomes) {
      text +=
          fmt::format("outcome {}: tag {}, {}, code {}, '{}'\n", outcome.sequence, outcome.tag,
                      to_string(outcome.outcome), outcome.rejection_code, outcome.rejection_reason);
    }
  }
  return text;
}

inline std::string describe_outbox(const OpenedOutbox& outbox) {
  return describe_outbox(read_contents(outbox));
}

}  // namespace pullwire
