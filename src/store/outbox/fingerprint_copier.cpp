#include "store/outbox/fingerprint_copier.hpp"

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// A commit restates at least the fingerprints of this many latest sequences, so that they outlast
/// the destruction of several small commits.
constexpr std::uint64_t kMinRestatedCount = 64;

}  // namespace

std::vector<StoredSegment> FingerprintCopier::select_segments(
    const ConnectionState& connection, std::span<const StoredSegment> added_segments,
    std::size_t record_count) const {
  auto entry = connection.get_segments().upper_bound(copied_sequence_);
  const auto end = connection.get_segments().end();
  if (entry == end && added_segments.empty()) {
    return {};
  }
  // Each record may be an outcome, which lets the sender transmit one more message.
  const std::uint64_t end_sequence =
      connection.find_live_prefix_end(kMaxPendingMessages + record_count);
  std::vector<StoredSegment> segments;
  for (; entry != end && entry->second.sequences.begin < end_sequence; ++entry) {
    const std::uint64_t sequence = connection.find_live_sequence(entry->second.sequences.begin);
    // An earlier start may have copied them.
    if (connection.get_copied_fingerprint(sequence) == 0) {
      segments.push_back(entry->second);
    }
  }
  std::ranges::copy_if(
      added_segments, std::back_inserter(segments),
      [&](const StoredSegment& segment) { return segment.sequences.begin < end_sequence; });
  return segments;
}

void FingerprintCopier::restate_fingerprints(const ConnectionState& connection,
                                             RecordEncoder& encoder) const {
  const std::uint64_t next_sequence = connection.get_next_sequence();
  connection.encode_resident_fingerprints(
      std::min(last_commit_sequence_, next_sequence - std::min(next_sequence, kMinRestatedCount)),
      encoder);
}

void FingerprintCopier::finish_commit(const ConnectionState& connection,
                                      std::span<const StoredSegment> segments) {
  last_commit_sequence_ = connection.get_next_sequence();
  if (!segments.empty()) {
    copied_sequence_ = segments.back().sequences.end;
  }
}

std::vector<StoredFingerprints> read_fingerprints(Directory& directory, const UniqueId& log_id,
                                                  std::span<const StoredSegment> segments) {
  std::vector<StoredFingerprints> records;
  for (const StoredSegment& segment : segments) {
    if (const auto reader = SegmentReader::open(directory, log_id, segment.id)) {
      for (const MessageHeader& header : reader->get_headers()) {
        append_fingerprint(header.sequence, header.fingerprint, records);
      }
    }
  }
  return records;
}

}  // namespace pullwire
