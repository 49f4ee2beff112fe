// The encoding of an outbox's records. docs/contributors/storage-formats.md describes the format.
#pragma once

#include <functional>

#include "store/log/log_frame.hpp"
#include "store/outbox/outbox_store.hpp"

namespace pullwire {

/// A message whose payload is at `payload_offset` among the payloads of its block.
struct MessageHeader {
  std::uint64_t sequence = 0;
  std::uint64_t tag = 0;
  bool is_ordered = true;
  bool is_damaged = false;
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;
  std::uint64_t payload_offset = 0;
  bool has_headers = false;
  std::uint64_t expiry_time = 0;
  std::uint32_t fingerprint = 0;
  std::uint64_t submit_time = 0;
  std::uint32_t saved_size = 0;
};

/// Moves the messages below `sequences.end` from the journal to a segment file.
struct StoredSegment {
  std::uint64_t id = 0;
  SequenceRange sequences;
  /// The sum of its messages' charges.
  std::uint64_t charge = 0;
  std::uint64_t last_tag = 0;
  /// One past its last unordered message; 0 if it has none, or an earlier release wrote it.
  std::uint64_t unordered_end = 0;
  /// The sum of its messages' stored sizes; empty if an earlier release wrote it.
  std::optional<std::uint64_t> payload_size;
  std::uint64_t last_submit_time = 0;
  /// The sum over its messages.
  std::uint64_t saved_size = 0;
};

/// The sequences that have outcomes.
struct StoredSettlement {
  SequenceRange sequences;
};

/// Copies of the fingerprints of consecutive messages. A value of 0 is no copy.
struct StoredFingerprints {
  std::uint64_t first_sequence = 0;
  std::vector<std::uint32_t> values;
};

/// Ends a segment. It describes every connection as of the commit that wrote the segment, so that
/// a segment which outlasts the journal shows what was stored before its messages.
struct StoredSnapshot {
  /// 0 if an earlier release wrote the segment.
  std::uint64_t commit_number = 0;
  /// Encoded records, without messages.
  std::vector<std::byte> records;
};

/// Ends a withdrawal file whose last tags are the latest ones, and not the highest.
struct StoredArbitraryTags {};

/// Ends a connection in a checkpoint of format 1 or 2, which lists every pending message.
struct LegacyPosition {
  std::uint64_t next_sequence = 0;
  std::optional<std::uint64_t> last_stored_tag;
};

using DecodedRecord =
    std::variant<StreamStart, StoredMessage, StoredOutcome, StoredAcknowledgement,
                 StoredCancellation, StoredLastTag, StoredReceiptStoreId, StoredAttachState,
                 OutboxNames, StoredDamageReport, MessageHeader, StoredSegment, StoredSettlement,
                 LegacyPosition, StoredCancelRequest, StoredDamagedRanges, StoredClock,
                 StoredFingerprints, StoredMemberList, StoredSnapshot, StoredPassedTag,
                 StoredArbitraryTags>;

/// Calls `handle` for each record up to the end of `body`, or up to a zero byte in the place of a
/// record type. Marks `body` as invalid at a malformed record.
void decode_outbox_records(
    ByteReader& body,
    const std::function<void(const std::string& connection_name, DecodedRecord record)>& handle);

/// Returns the message of `header`, marked as damaged unless `payload` has its size and checksum.
StoredMessage verify_payload(const MessageHeader& header, SharedPayload payload);
SharedPayload copy_payload(ByteSpan bytes);

/// Accumulates records, and keeps the payloads of messages apart without copying them.
class RecordEncoder {
 public:
  /// Applies to the records that follow.
  void set_connection(const std::string& name);

  void add_record(const StreamStart& start);
  void add_record(const StoredMessage& message);
  void add_record(const StoredOutcome& outcome);
  void add_record(const StoredAcknowledgement& acknowledgement);
  void add_record(const StoredCancellation& cancellation);
  void add_record(const StoredCancelRequest& request);
  void add_record(const StoredLastTag& last_tag);
  void add_record(const StoredPassedTag& passed_tag);
  void add_record(const StoredReceiptStoreId& store);
  void add_record(const StoredAttachState& state);
  void add_record(const StoredMemberList& list);
  void add_record(const OutboxNames& names);
  void add_record(const StoredDamageReport& report);
  void add_record(const StoredDamagedRanges& damaged);
  void add_record(const StoredClock& clock);
  void add_record(const StoredSegment& segment);
  void add_record(const StoredSettlement& settlement);
  void add_record(const StoredFingerprints& fingerprints);
  void add_record(const StoredSnapshot& snapshot);
  void add_record(const StoredArbitraryTags& marker);

  /// Both refer to the encoder and to the records' payloads.
  std::vector<ByteSpan> get_records() const;
  std::span<const ByteSpan> get_payloads() const { return payloads_; }

 private:
  void write_range(SequenceRange range);

  FrameBody records_;
  std::vector<ByteSpan> payloads_;
  std::optional<std::string> connection_name_;
};

}  // namespace pullwire
