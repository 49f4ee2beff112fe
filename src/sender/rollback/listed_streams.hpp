// The streams that an attach lists beyond those that the outbox remembers.
#pragma once

#include "wire/attach.hpp"

namespace pullwire {

/// An outbox forgets a finished stream by its position. A stream that finished late must be listed
/// for longer, or a loss of its last receipts would not be noticed.
class ListedStreams {
 public:
  /// Prepends to `request.streams`, which are the outbox's, the earlier ones that finished during
  /// one of them. Sets `request.loss_horizon`. Beyond kMaxAttachStreams, it removes those that
  /// finished first.
  void extend_request(AttachRequest& request) const;
  /// Takes a request that was accepted.
  void record_request(const AttachRequest& request);

  std::vector<std::byte> encode_streams() const;
  /// Reads the rest of `reader`.
  void decode_streams(ByteReader& reader);

 private:
  struct Stream {
    StreamId stream_id;
    std::uint64_t first_sequence = 0;
    /// The first sequence of the latest start in which one of its messages may have been settled.
    std::uint64_t settlement_sequence = 0;
  };

  void omit_finished_streams(AttachRequest& request) const;

  /// Those of the latest accepted request. An id of zeros stands for a gap.
  std::vector<Stream> streams_;
};

}  // namespace pullwire
