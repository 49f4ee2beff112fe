// The move of a reverted sender's messages to a new stream. See journal/stream-moves.md.
#pragma once

#include "base/byte_io.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

// No move is ever dropped. A move beyond either limit is not made, and its messages are abandoned.

/// A receipt store records at most this many moves out of one stream.
inline constexpr std::size_t kMaxRecordedMoveCount = 1024;
/// A connection has at most this many moves with pending messages.
inline constexpr std::size_t kMaxPendingMoveCount = 64;

/// The messages of one history have left a stream, from `sequence` on. These fields determine the
/// id of the new stream.
struct StreamMove {
  StreamId stream_id;
  std::uint64_t sequence = 0;
  /// Of the message at `sequence`, or 0 if it has none.
  std::uint32_t fingerprint = 0;
  bool operator==(const StreamMove&) const = default;
};

/// A move of this outbox that has a pending message.
struct PendingMove {
  StreamMove move;
  /// One past the last message that was moved.
  std::uint64_t end_sequence = 0;
  /// The attach whose reply showed that the former stream had none of these messages.
  UniqueId instance_id;
  std::uint64_t attach_number = 0;
};

std::vector<std::byte> encode_stream_move(const StreamMove& move);
StreamMove read_stream_move(ByteReader& reader);
std::vector<std::byte> encode_pending_move(const PendingMove& pending);
PendingMove read_pending_move(ByteReader& reader);

}  // namespace pullwire
