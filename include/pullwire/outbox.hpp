// Where a sender keeps its messages.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "pullwire/types.hpp"

namespace pullwire {

/// Where a sender keeps messages until their outcomes are acknowledged.
struct Outbox {
  /// Messages end with the process.
  static Outbox in_memory(std::string name = {}) { return {std::nullopt, std::move(name)}; }
  /// Messages survive kills and power loss. One process at a time can open `path`, and only
  /// with the sender name that it was first opened with.
  static Outbox in_directory(std::filesystem::path path, std::string name = {}) {
    return {std::move(path), std::move(name)};
  }

  std::optional<std::filesystem::path> directory;
  /// Optional, up to 253 bytes. Tells this outbox from the others of the same sender name, also
  /// after its disk was wiped. A directory keeps its name, and opens under no other.
  std::string name;
  /// Bound on the messages in a directory, of all connections together; each counts as at least
  /// 256 bytes. Beyond it, or on a full disk, sends wait. At least `max_message_size`.
  std::uint64_t max_size = 128 * 1024_MiB;
};

/// A message in a directory outbox, or its unacknowledged outcome.
struct OutboxEntry {
  MessageId id;
  /// Empty if damage has destroyed it.
  std::optional<std::uint64_t> tag;
  bool ordered = true;
  /// Whether the message has no outcome yet.
  bool pending = true;
  /// Of a pending message. Empty if damage has destroyed it.
  std::optional<SharedPayload> payload;
  /// For a pending message, `unknown`: its outcome once it is removed, since this outbox or a copy
  /// of it may have sent it.
  Outcome outcome = Outcome::unknown;
  std::uint32_t rejection_code = 0;
  std::string rejection_reason;
  std::string reply;
  std::vector<Header> headers;
  /// A pending message that is cancelled has no payload.
  Cancellation cancellation = Cancellation::none;
};

}  // namespace pullwire
