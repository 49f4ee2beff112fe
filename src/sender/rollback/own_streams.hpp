// The ids and ends of an outbox's latest streams, also of those that it no longer lists.
#pragma once

#include "wire/attach.hpp"

namespace pullwire {

class OwnStreams {
 public:
  /// Takes a request that was accepted.
  void record_request(const AttachRequest& request);
  /// Takes the positions of a reply that does not show the outbox to be behind. The store's latest
  /// streams thus stay known, however many starts have had no receipt since.
  void record_proven_positions(const AttachRequest& request,
                               std::span<const StreamPosition> positions);
  /// Returns whether the stream is known, and has no receipt beyond its known end.
  bool covers_position(const StreamPosition& position) const;

  std::vector<std::byte> encode_streams() const;
  /// These read the rest of `reader`. The second takes the format of an earlier release, which kept
  /// the first streams of an outbox.
  void decode_streams(ByteReader& reader);
  void decode_earliest_streams(ByteReader& reader);

 private:
  struct Stream {
    /// The first bytes of its id.
    std::uint32_t id_prefix = 0;
    std::uint64_t end_sequence = 0;
  };

  /// Makes the stream the latest one. Its known end never decreases.
  void add_stream(const StreamId& stream_id, std::uint64_t end_sequence);

  /// Oldest first.
  std::vector<Stream> streams_;
};

}  // namespace pullwire
