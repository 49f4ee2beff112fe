// The request and reply that a handshake carries, in which the two ends compare positions.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/interval_set.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

/// Bounds on the lists in a reply; longer ones are cut.
inline constexpr std::size_t kMaxLostRanges = 1024;
inline constexpr std::size_t kMaxSettledTagStreams = 8;
inline constexpr std::size_t kMaxLaterTags = 1024;

struct AttachRequest {
  /// Drawn by each start of a sender.
  UniqueId instance_id;
  /// Counts this instance's handshakes for the connection.
  std::uint64_t attach_number = 0;
  /// Whether no receiver has accepted this instance's connection yet.
  bool is_first_attach = false;
  bool has_durable_outbox = false;
  /// Whether the connection's standbys or addresses may lead to another running receiver.
  bool has_alternatives = false;
  /// When set, a receiver with another store must refuse.
  std::optional<UniqueId> required_store_id;
  /// Oldest first, with ascending disjoint sequences. The last is the one that takes new
  /// messages; its range ends at kMaxCounter.
  std::vector<StreamRange> streams;
  /// The sequences whose outcomes the sender has.
  IntervalSet confirmed;
  /// One past the last message that a receiver may have had, from this sender or from a copy of its
  /// outbox.
  std::uint64_t exposed_sequence = 0;
};

struct AttachReply {
  SessionId session_id;
  UniqueId store_id;
  std::uint64_t max_message_size = 0;
  std::uint64_t first_window = 0;
  bool is_open = false;

  /// No other receiver has had a message that was stored within this time before the reply. It is 0
  /// if this receiver has dropped a message that its application had seen.
  Duration exclusive_time{};

  /// Confirmed ranges that the receipt store no longer has.
  std::vector<StreamRange> lost_ranges;
  /// Not empty if the receipts are ahead of the sender's outbox.
  std::vector<SettledTags> settled_tags;
};

std::vector<std::byte> encode_attach_request(const AttachRequest& request);
Result<AttachRequest> decode_attach_request(std::span<const std::byte> bytes);
/// An error is a refusal.
std::vector<std::byte> encode_attach_reply(const Result<AttachReply>& reply);
Result<AttachReply> decode_attach_reply(std::span<const std::byte> bytes);

}  // namespace pullwire
