// The TCP peers' wire format. Frames are little-endian and never span TLS records.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

namespace pullwire::lab {

inline constexpr std::size_t kMaxRecordSize = 16'384;

/// Gateway to aggregator; `length` payload bytes follow. A chunk may arrive more than once.
struct ChunkHeader {
  std::uint32_t index = 0;
  std::uint32_t message_size = 0;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  /// The gateway will not send the messages from this index up to `index`, as they are acknowledged
  /// or lost. A restarted aggregator must not wait for them.
  std::uint32_t skipped_from = std::numeric_limits<std::uint32_t>::max();
  /// The message was transmitted on a connection that has failed, so it may have been handed over.
  std::uint32_t is_resent = 0;
  /// The original size minus `message_size`; 0 unless the message is compressed.
  std::uint32_t saved_size = 0;
};

inline constexpr std::uint32_t kMaxChunkLength = kMaxRecordSize - sizeof(ChunkHeader);

/// Aggregator to gateway: the application has settled the message. It may arrive more than once.
struct AckFrame {
  std::uint32_t index = 0;
  std::uint32_t is_rejected = 0;
};

}  // namespace pullwire::lab
