// Selects the fingerprints that a commit of an outbox copies to the journal.
#pragma once

#include "store/outbox/outbox_segment.hpp"
#include "store/outbox/outbox_state.hpp"

namespace pullwire {

/// Serves one connection. A receiver can have only the first kMaxPendingMessages live messages, so
/// a segment's fingerprints are copied when it comes that close, and the journal stays bounded.
/// The fingerprints of resident messages are restated by the commits that follow theirs.
class FingerprintCopier {
 public:
  /// Returns the segments whose fingerprints a commit of `record_count` records must copy, among
  /// those of `connection` and `added_segments`, which the commit adds.
  std::vector<StoredSegment> select_segments(const ConnectionState& connection,
                                             std::span<const StoredSegment> added_segments,
                                             std::size_t record_count) const;
  /// Adds the fingerprints that the next commit restates.
  void restate_fingerprints(const ConnectionState& connection, RecordEncoder& encoder) const;
  /// Call it after a successful commit that has copied `segments`, before `connection` changes.
  void finish_commit(const ConnectionState& connection, std::span<const StoredSegment> segments);

 private:
  /// The segments below it are not selected again, even if they were unreadable.
  std::uint64_t copied_sequence_ = 0;
  /// The first sequence that the connection's latest commit may have stored.
  std::uint64_t last_commit_sequence_ = 0;
};

/// Returns the fingerprints of the messages in `segments`, and omits those that are unreadable.
std::vector<StoredFingerprints> read_fingerprints(Directory& directory, const UniqueId& log_id,
                                                  std::span<const StoredSegment> segments);

}  // namespace pullwire
