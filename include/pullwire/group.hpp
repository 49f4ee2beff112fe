// Several receivers that share a receipt store, used as one. Every method is thread-safe.
#pragma once

#include "pullwire/sender.hpp"

namespace pullwire {

struct GroupOptions {
  /// Tells the outbox which of its connections belong together, also after `members` has changed.
  std::string name;
  /// 1 to 64 receivers with different names, in any order. With lanes they are the *seeds*: the
  /// sender gets the member list from one of them, and keeps them as its last candidates.
  std::vector<ReceiverAddress> members;
  /// Of each connection; see ConnectOptions.
  std::uint64_t send_buffer = 16_MiB;
  /// 1 to 32 enables lanes. Use 8, or 32 above 20 MB/s. An outbox that has had lanes refuses any
  /// other value. With 0, the group is fixed, and has a connection and a session per member.
  std::uint32_t lane_count = 0;
};

/// With lanes, it has the connections "NAME/0", "NAME/1" and so on, which move between the members
/// that the receipt store lists. Otherwise it has one connection per member, named after it. Events
/// and completions name those connections; a rollback report can also name a removed member's.
/// Needs a directory or named outbox. Copyable; returns `closed` once its Sender is.
/// The ordered messages of one `SendOptions::key` are first handed over in send order. A message
/// without a key is unordered, and takes the connection with the fewest pending messages.
class PULLWIRE_API Group {
 public:
  Group(std::uint32_t index, std::vector<Connection> connections,
        std::optional<std::uint64_t> last_stored_tag,
        std::optional<std::uint64_t> last_high_priority_tag,
        std::shared_ptr<SenderRuntime> runtime);

  /// As those of Connection. If a restart with other members has moved the key, its new connection
  /// counts as full until the messages that were recovered for its former one have outcomes.
  Result<MessageId> send(std::span<const std::byte> payload, const SendOptions& options = {},
                         Duration timeout = kNoTimeout);
  Result<MessageId> send(SharedPayload payload, const SendOptions& options = {},
                         Duration timeout = kNoTimeout);
  Result<MessageId> try_send(std::span<const std::byte> payload, const SendOptions& options = {});
  Result<MessageId> try_send(SharedPayload payload, const SendOptions& options = {});

  /// The lanes or the members' connections in their order, then the former connections for which
  /// the outbox still holds messages or outcomes or, without increasing tags, the highest tag.
  const std::vector<Connection>& get_connections() const { return connections_; }
  /// Returns the index in `get_connections()` of the lane or member that takes `key`.
  std::size_t get_member_index(std::uint64_t key) const;

  /// Returns the highest `last_stored_tag` that the outbox had for any of the group's present or
  /// former connections when the sender was opened. With increasing tags, continue after it.
  std::optional<std::uint64_t> get_last_stored_tag() const { return last_stored_tag_; }
  /// The same for `last_high_priority_tag`.
  std::optional<std::uint64_t> get_last_high_priority_tag() const {
    return last_high_priority_tag_;
  }

  /// Waits until every message accepted before the call has an outcome.
  Status flush(Duration timeout);

 private:
  std::uint32_t index_;
  std::vector<Connection> connections_;
  std::optional<std::uint64_t> last_stored_tag_;
  std::optional<std::uint64_t> last_high_priority_tag_;
  std::shared_ptr<SenderRuntime> runtime_;
};

}  // namespace pullwire
