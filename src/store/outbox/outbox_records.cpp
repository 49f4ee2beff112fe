#include "store/outbox/outbox_records.hpp"

#include "store/log/crc32c.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// The values are stored and must not change. 10 begins a block.
enum class RecordType : std::uint8_t {
  padding = 0,
  /// Names the connection of the records that follow.
  connection = 1,
  stream_start = 2,
  legacy_message = 3,
  outcome = 4,
  acknowledgement = 5,
  receipt_store_id = 6,
  legacy_position = 7,
  attach_state = 8,
  names = 9,
  message_header = 11,
  cancellation = 12,
  last_tag = 13,
  damage_report = 14,
  segment = 15,
  settlement = 16,
  /// The fields of `outcome`, and those that formats 1 and 2 lack.
  extended_outcome = 20,
  cancel_request = 21,
  damaged_ranges = 22,
  /// As `segment`. A release that cannot read its fingerprints must refuse the journal.
  fingerprinted_segment = 23,
  /// `fingerprinted_segment` with its unordered end.
  extended_segment = 24,
  /// `extended_segment` with its payload size and its last submit time.
  timed_segment = 25,
  clock = 26,
  fingerprints = 27,
  /// `timed_segment` with its saved size. A release that cannot decompress must refuse the journal.
  compressed_segment = 28,
  member_list = 29,
  snapshot = 30,
  passed_tag = 31,
  arbitrary_tags = 32,
};

static_assert(static_cast<int>(Outcome::delivered) == 0 &&
                  static_cast<int>(Outcome::rejected) == 1 &&
                  static_cast<int>(Outcome::not_delivered) == 2 &&
                  static_cast<int>(Outcome::unknown) == 3,
              "Outcome values are stored");

constexpr std::uint64_t kOrderedFlag = 1;
constexpr std::uint64_t kDamagedFlag = 2;
constexpr std::uint64_t kHeadersFlag = 4;
constexpr std::uint64_t kExpiryFlag = 8;
constexpr std::uint64_t kFingerprintFlag = 16;
constexpr std::uint64_t kSubmitTimeFlag = 32;
constexpr std::uint64_t kCompressedFlag = 64;
/// Sums of two values up to this cannot overflow.
constexpr std::uint64_t kMaxStoredCount = UINT64_MAX / 4;

/// A checkpoint stores the next sequence as the end of a range, which must be readable too.
std::uint64_t read_sequence(ByteReader& body) {
  return body.read_varint(kMaxStoredCount - 1);
}

SequenceRange read_range(ByteReader& body) {
  const std::uint64_t begin = body.read_varint(kMaxStoredCount);
  return {begin, begin + body.read_varint(kMaxStoredCount - begin)};
}

Cancellation read_cancellation(ByteReader& body) {
  return static_cast<Cancellation>(body.read_varint(static_cast<int>(Cancellation::expired)));
}

std::string read_text(ByteReader& body) {
  return std::string(body.read_string(SIZE_MAX));
}

std::vector<std::byte> read_opaque_bytes(ByteReader& body) {
  const ByteSpan bytes = body.read_bytes(body.read_varint());
  return {bytes.begin(), bytes.end()};
}

StoredMessage decode_legacy_message(ByteReader& body) {
  // A C caller's `unordered` of 0xFF was stored as 0xFE.
  return {.sequence = read_sequence(body),
          .tag = body.read_varint(),
          .is_ordered = body.read_varint() == 1,
          .payload = copy_payload(body.read_bytes(body.read_varint(kMessageSizeLimit)))};
}

MessageHeader decode_message_header(ByteReader& body, std::uint64_t& payload_offset) {
  MessageHeader header{.sequence = read_sequence(body), .tag = body.read_varint()};
  const std::uint64_t flags =
      body.read_varint(kOrderedFlag | kDamagedFlag | kHeadersFlag | kExpiryFlag | kFingerprintFlag |
                       kSubmitTimeFlag | kCompressedFlag);
  header.is_ordered = (flags & kOrderedFlag) != 0;
  header.is_damaged = (flags & kDamagedFlag) != 0;
  header.size = static_cast<std::uint32_t>(body.read_varint(kMaxEncodedMessageSize));
  header.checksum = body.read_fixed<std::uint32_t>();
  header.has_headers = (flags & kHeadersFlag) != 0;
  header.expiry_time = (flags & kExpiryFlag) != 0 ? body.read_varint() : 0;
  header.fingerprint = (flags & kFingerprintFlag) != 0 ? body.read_fixed<std::uint32_t>() : 0;
  header.submit_time = (flags & kSubmitTimeFlag) != 0 ? body.read_varint() : 0;
  if ((flags & kCompressedFlag) != 0) {
    header.saved_size =
        static_cast<std::uint32_t>(body.read_varint(kMaxEncodedMessageSize - header.size));
  }
  header.payload_offset = std::exchange(payload_offset, payload_offset + header.size);
  return header;
}

StoredOutcome decode_outcome(ByteReader& body) {
  return {.sequence = read_sequence(body),
          .tag = body.read_varint(),
          .outcome = static_cast<Outcome>(body.read_varint(static_cast<int>(Outcome::unknown))),
          .rejection_code = static_cast<std::uint32_t>(body.read_varint(UINT32_MAX)),
          .rejection_reason = read_text(body)};
}

StoredSegment decode_segment(RecordType type, ByteReader& body) {
  StoredSegment segment{body.read_fixed<std::uint64_t>(), read_range(body),
                        body.read_varint(kMaxStoredCount), body.read_varint()};
  if (type >= RecordType::extended_segment) {
    segment.unordered_end = body.read_varint();
  }
  if (type >= RecordType::timed_segment) {
    segment.payload_size = body.read_varint(segment.charge);
    segment.last_submit_time = body.read_varint();
  }
  if (type == RecordType::compressed_segment) {
    segment.saved_size = body.read_varint(kMaxStoredCount);
  }
  return segment;
}

StoredFingerprints decode_fingerprints(ByteReader& body) {
  StoredFingerprints fingerprints{.first_sequence = read_sequence(body)};
  fingerprints.values.resize(body.read_varint(body.get_remaining() / sizeof(std::uint32_t)));
  for (std::uint32_t& value : fingerprints.values) {
    value = body.read_fixed<std::uint32_t>();
  }
  return fingerprints;
}

DecodedRecord decode_record(RecordType type, ByteReader& body, std::uint64_t& payload_offset) {
  switch (type) {
    case RecordType::stream_start:
      return StreamStart{body.read_fixed<StreamId>(), body.read_varint(kMaxStoredCount)};
    case RecordType::legacy_message:
      return decode_legacy_message(body);
    case RecordType::outcome:
      return decode_outcome(body);
    case RecordType::extended_outcome: {
      StoredOutcome outcome = decode_outcome(body);
      outcome.reply = read_text(body);
      outcome.is_reply_dropped = body.read_varint(1) == 1;
      outcome.cancellation = read_cancellation(body);
      return outcome;
    }
    case RecordType::acknowledgement:
      return StoredAcknowledgement{read_sequence(body)};
    case RecordType::receipt_store_id:
      return StoredReceiptStoreId{body.read_fixed<UniqueId>()};
    case RecordType::legacy_position:
      return LegacyPosition{body.read_varint(kMaxStoredCount), read_optional(body)};
    case RecordType::attach_state:
      return StoredAttachState{read_opaque_bytes(body)};
    case RecordType::member_list:
      return StoredMemberList{read_opaque_bytes(body)};
    case RecordType::snapshot:
      return StoredSnapshot{body.read_varint(kMaxStoredCount), read_opaque_bytes(body)};
    case RecordType::arbitrary_tags:
      return StoredArbitraryTags();
    case RecordType::names:
      return OutboxNames{read_text(body), read_text(body)};
    case RecordType::message_header:
      return decode_message_header(body, payload_offset);
    case RecordType::cancellation:
      return StoredCancellation{read_range(body)};
    case RecordType::cancel_request:
      return StoredCancelRequest{read_range(body), read_cancellation(body)};
    case RecordType::last_tag:
      return StoredLastTag{read_optional(body)};
    case RecordType::passed_tag:
      return StoredPassedTag{read_optional(body)};
    case RecordType::damage_report:
      return StoredDamageReport{read_text(body)};
    case RecordType::damaged_ranges: {
      StoredDamagedRanges damaged;
      damaged.ranges.resize(body.read_varint(body.get_remaining() / sizeof(StreamId)));
      for (StreamRange& range : damaged.ranges) {
        range = {body.read_fixed<StreamId>(), read_range(body)};
      }
      return damaged;
    }
    case RecordType::segment:
    case RecordType::fingerprinted_segment:
    case RecordType::extended_segment:
    case RecordType::timed_segment:
    case RecordType::compressed_segment:
      return decode_segment(type, body);
    case RecordType::clock:
      return StoredClock{body.read_varint(), body.read_varint(), body.read_varint()};
    case RecordType::settlement:
      return StoredSettlement{read_range(body)};
    case RecordType::fingerprints:
      return decode_fingerprints(body);
    default:
      body.mark_invalid();
      return {};
  }
}

}  // namespace

void decode_outbox_records(
    ByteReader& body,
    const std::function<void(const std::string& connection_name, DecodedRecord record)>& handle) {
  std::string connection_name;
  std::uint64_t payload_offset = 0;
  while (body.get_remaining() > 0) {
    const auto type = body.read_fixed<RecordType>();
    if (type == RecordType::padding) {
      return;
    }
    if (type == RecordType::connection) {
      connection_name = read_text(body);
    } else if (DecodedRecord record = decode_record(type, body, payload_offset); body.is_valid()) {
      handle(connection_name, std::move(record));
    }
  }
}

StoredMessage verify_payload(const MessageHeader& header, SharedPayload payload) {
  const bool is_damaged = header.is_damaged || payload.bytes.size() != header.size ||
                          extend_crc32c(0, payload.bytes) != header.checksum;
  return {.sequence = header.sequence,
          .tag = header.tag,
          .is_ordered = header.is_ordered,
          .payload = is_damaged ? SharedPayload() : std::move(payload),
          .is_damaged = is_damaged,
          .has_headers = header.has_headers,
          .expiry_time = header.expiry_time,
          .fingerprint = header.fingerprint,
          .submit_time = header.submit_time,
          .omitted_size = is_damaged ? header.size : 0,
          .saved_size = header.saved_size};
}

SharedPayload copy_payload(ByteSpan bytes) {
  auto copy = std::make_shared<const std::vector<std::byte>>(bytes.begin(), bytes.end());
  return {*copy, copy};
}

void RecordEncoder::set_connection(const std::string& name) {
  if (connection_name_ != name) {
    connection_name_ = name;
    records_.write_fixed(RecordType::connection);
    records_.write_string(name);
  }
}

void RecordEncoder::add_record(const StreamStart& start) {
  records_.write_fixed(RecordType::stream_start);
  records_.write_fixed(start.stream_id);
  records_.write_varint(start.first_sequence);
}

void RecordEncoder::add_record(const StoredMessage& message) {
  records_.write_fixed(RecordType::message_header);
  records_.write_varint(message.sequence);
  records_.write_varint(message.tag);
  records_.write_varint(
      (message.is_ordered ? kOrderedFlag : 0) | (message.is_damaged ? kDamagedFlag : 0) |
      (message.has_headers ? kHeadersFlag : 0) | (message.expiry_time != 0 ? kExpiryFlag : 0) |
      (message.fingerprint != 0 ? kFingerprintFlag : 0) |
      (message.submit_time != 0 ? kSubmitTimeFlag : 0) |
      (message.saved_size != 0 ? kCompressedFlag : 0));
  records_.write_varint(message.payload.bytes.size());
  records_.write_fixed(extend_crc32c(0, message.payload.bytes));
  if (message.expiry_time != 0) {
    records_.write_varint(message.expiry_time);
  }
  if (message.fingerprint != 0) {
    records_.write_fixed(message.fingerprint);
  }
  if (message.submit_time != 0) {
    records_.write_varint(message.submit_time);
  }
  if (message.saved_size != 0) {
    records_.write_varint(message.saved_size);
  }
  payloads_.push_back(message.payload.bytes);
}

void RecordEncoder::add_record(const StoredOutcome& outcome) {
  if (outcome.is_silent) {
    add_record(StoredAcknowledgement{outcome.sequence});
    return;
  }
  const bool is_extended = !outcome.reply.empty() || outcome.is_reply_dropped ||
                           outcome.cancellation != Cancellation::none;
  records_.write_fixed(is_extended ? RecordType::extended_outcome : RecordType::outcome);
  records_.write_varint(outcome.sequence);
  records_.write_varint(outcome.tag);
  records_.write_fixed(outcome.outcome);
  records_.write_varint(outcome.rejection_code);
  records_.write_string(outcome.rejection_reason);
  if (is_extended) {
    records_.write_string(outcome.reply);
    records_.write_varint(outcome.is_reply_dropped ? 1 : 0);
    records_.write_fixed(outcome.cancellation);
  }
}

void RecordEncoder::add_record(const StoredAcknowledgement& acknowledgement) {
  records_.write_fixed(RecordType::acknowledgement);
  records_.write_varint(acknowledgement.sequence);
}

void RecordEncoder::add_record(const StoredCancellation& cancellation) {
  records_.write_fixed(RecordType::cancellation);
  write_range(cancellation.sequences);
}

void RecordEncoder::add_record(const StoredCancelRequest& request) {
  records_.write_fixed(RecordType::cancel_request);
  write_range(request.sequences);
  records_.write_fixed(request.cause);
}

void RecordEncoder::add_record(const StoredLastTag& last_tag) {
  records_.write_fixed(RecordType::last_tag);
  records_.write_optional(last_tag.tag);
}

void RecordEncoder::add_record(const StoredPassedTag& passed_tag) {
  records_.write_fixed(RecordType::passed_tag);
  records_.write_optional(passed_tag.tag);
}

void RecordEncoder::add_record(const StoredReceiptStoreId& store) {
  records_.write_fixed(RecordType::receipt_store_id);
  records_.write_fixed(store.id);
}

void RecordEncoder::add_record(const StoredAttachState& state) {
  records_.write_fixed(RecordType::attach_state);
  records_.write_varint(state.bytes.size());
  records_.copy_bytes(state.bytes);
}

void RecordEncoder::add_record(const StoredMemberList& list) {
  records_.write_fixed(RecordType::member_list);
  records_.write_varint(list.bytes.size());
  records_.copy_bytes(list.bytes);
}

void RecordEncoder::add_record(const OutboxNames& names) {
  records_.write_fixed(RecordType::names);
  records_.write_string(names.sender_name);
  records_.write_string(names.outbox_name);
}

void RecordEncoder::add_record(const StoredDamageReport& report) {
  records_.write_fixed(RecordType::damage_report);
  records_.write_string(report.text);
}

void RecordEncoder::add_record(const StoredDamagedRanges& damaged) {
  records_.write_fixed(RecordType::damaged_ranges);
  records_.write_varint(damaged.ranges.size());
  for (const StreamRange& range : damaged.ranges) {
    records_.write_fixed(range.stream_id);
    write_range(range.sequences);
  }
}

void RecordEncoder::add_record(const StoredClock& clock) {
  records_.write_fixed(RecordType::clock);
  records_.write_varint(clock.time);
  records_.write_varint(clock.wall_time);
  records_.write_varint(clock.legacy_submit_time);
}

void RecordEncoder::add_record(const StoredSegment& segment) {
  records_.write_fixed(segment.saved_size != 0 ? RecordType::compressed_segment
                       : segment.payload_size  ? RecordType::timed_segment
                                               : RecordType::extended_segment);
  records_.write_fixed(segment.id);
  write_range(segment.sequences);
  records_.write_varint(segment.charge);
  records_.write_varint(segment.last_tag);
  records_.write_varint(segment.unordered_end);
  if (segment.payload_size) {
    records_.write_varint(*segment.payload_size);
    records_.write_varint(segment.last_submit_time);
  }
  if (segment.saved_size != 0) {
    records_.write_varint(segment.saved_size);
  }
}

void RecordEncoder::add_record(const StoredSettlement& settlement) {
  records_.write_fixed(RecordType::settlement);
  write_range(settlement.sequences);
}

void RecordEncoder::add_record(const StoredFingerprints& fingerprints) {
  records_.write_fixed(RecordType::fingerprints);
  records_.write_varint(fingerprints.first_sequence);
  records_.write_varint(fingerprints.values.size());
  records_.copy_bytes(std::as_bytes(std::span(fingerprints.values)));
}

void RecordEncoder::add_record(const StoredSnapshot& snapshot) {
  records_.write_fixed(RecordType::snapshot);
  records_.write_varint(snapshot.commit_number);
  records_.write_varint(snapshot.records.size());
  records_.copy_bytes(snapshot.records);
}

void RecordEncoder::add_record(const StoredArbitraryTags& /*marker*/) {
  records_.write_fixed(RecordType::arbitrary_tags);
}

std::vector<ByteSpan> RecordEncoder::get_records() const {
  std::vector<ByteSpan> pieces;
  records_.append_pieces(pieces);
  return pieces;
}

void RecordEncoder::write_range(SequenceRange range) {
  records_.write_varint(range.begin);
  records_.write_varint(range.end - range.begin);
}

}  // namespace pullwire
