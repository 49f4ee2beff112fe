// Builders and comparisons for the stores' tests.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <stdexcept>

#include "crypto/system_random.hpp"
#include "pullwire/receipts.hpp"
#include "store/outbox_store.hpp"

namespace pullwire {

/// Throws on an error, which fails the test with the error's message.
inline void require_success(const Status& status) {
  if (!status) {
    throw std::runtime_error(status.error().message);
  }
}

template <typename T>
T require_value(Result<T> result) {
  require_success(result ? Status() : result.error());
  return std::move(*result);
}

/// Matches a failed Result or Status.
MATCHER_P2(fails_with, code, text, "") {
  if (arg) {
    return false;
  }
  *result_listener << to_string(arg.error().code) << ": " << arg.error().message;
  return arg.error().code == code && arg.error().message.find(text) != std::string::npos;
}

inline std::filesystem::path get_fixture_path(const std::string& name) {
  return std::filesystem::path(PULLWIRE_SOURCE_DIR) / "tests/store/fixtures" / name;
}

inline UniqueId make_id(std::uint64_t value) {
  UniqueId id;
  std::memcpy(id.bytes.data(), &value, sizeof(value));
  return id;
}

/// The payload's bytes depend on `sequence`.
inline StoredMessage make_message(std::uint64_t sequence, std::size_t size) {
  auto bytes = std::make_shared<std::vector<std::byte>>(size);
  for (std::size_t index = 0; index < size; ++index) {
    (*bytes)[index] = static_cast<std::byte>(sequence + index * 7 + 1);
  }
  return {sequence, sequence + 100, sequence % 2 == 0, {*bytes, bytes}};
}

/// Returns text that is equal for equal outboxes.
inline std::string describe_outbox(const RecoveredOutbox& outbox) {
  std::string text;
  for (const auto& [name, connection] : outbox) {
    text += fmt::format("{}: next {}, tag {}, store {}\n", name, connection.next_sequence,
                        connection.last_stored_tag.value_or(0),
                        connection.receipt_store_id.value_or(UniqueId()).bytes[0]);
    for (const StreamStart& stream : connection.streams) {
      text += fmt::format("stream {} from {}\n", stream.stream_id.bytes[0], stream.first_sequence);
    }
    for (const StoredMessage& message : connection.pending_messages) {
      const std::span<const std::byte> bytes = message.payload.bytes;
      const StoredMessage expected = make_message(message.sequence, bytes.size());
      text += fmt::format("message {}: tag {}, ordered {}, {} bytes, intact {}\n", message.sequence,
                          message.tag, message.is_ordered, bytes.size(),
                          std::ranges::equal(bytes, expected.payload.bytes));
    }
    for (const StoredOutcome& outcome : connection.outcomes) {
      text +=
          fmt::format("outcome {}: tag {}, {}, code {}, '{}'\n", outcome.sequence, outcome.tag,
                      to_string(outcome.outcome), outcome.rejection_code, outcome.rejection_reason);
    }
  }
  return text;
}

}  // namespace pullwire
