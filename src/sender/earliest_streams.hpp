// The ids of an outbox's earliest streams, which it no longer lists.
#pragma once

#include "wire/attach.hpp"

namespace pullwire {

/// An outbox that replaces a wiped one begins at sequence 0 again. If the store was wiped too, only
/// their ids tell its streams from those that a returning backup has forgotten.
class EarliestStreams {
 public:
  /// Takes a request that was accepted.
  void record_request(const AttachRequest& request);
  /// Returns whether `positions` have none of the streams of `request`, but a stream of this outbox
  /// name whose last receipt has the sequence of one of these streams, and another id.
  bool has_foreign_stream(const AttachRequest& request,
                          std::span<const StreamPosition> positions) const;

  std::vector<std::byte> encode_streams() const;
  /// Reads the rest of `reader`.
  void decode_streams(ByteReader& reader);

 private:
  /// The sequences of consecutive finished streams, and the first bytes of their ids.
  SequenceRange sequences_;
  std::vector<std::uint32_t> id_prefixes_;
};

}  // namespace pullwire
