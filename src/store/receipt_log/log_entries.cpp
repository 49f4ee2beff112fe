#include "store/receipt_log/log_entries.hpp"

#include <unordered_map>

#include "base/byte_io.hpp"
#include "store/log/crc32c.hpp"

namespace pullwire {
namespace {

/// The low bits of a record's first number. The values are stored and must not change.
enum class RecordType : std::uint8_t { next_claim = 0, claim = 1, reply = 2, definition = 3 };
constexpr std::uint64_t kRecordTypeCount = 4;

std::uint32_t compute_entry_checksum(const LogId& log_id, std::string_view body) {
  return extend_crc32c(extend_crc32c(0, std::as_bytes(std::span(log_id.bytes))),
                       std::as_bytes(std::span(body)));
}

class EntryWriter {
 public:
  explicit EntryWriter(LogEntryKind kind) : bytes_(1, static_cast<char>(kind)) {}

  void write_head(std::uint64_t handle, RecordType type) {
    write_varint(handle * kRecordTypeCount + static_cast<std::uint64_t>(type));
  }
  void write_varint(std::uint64_t value) {
    const std::size_t offset = bytes_.size();
    bytes_.resize(offset + get_varint_size(value));
    ByteWriter(std::as_writable_bytes(std::span(bytes_)).subspan(offset)).write_varint(value);
  }
  /// Small differences of either sign, modulo 2^64, get short varints.
  void write_difference(std::uint64_t value, std::uint64_t base) {
    const std::uint64_t difference = value - base;
    write_varint((difference << 1U) ^ (0 - (difference >> 63U)));
  }
  void write_fixed(const auto& value) {
    bytes_.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }
  void write_string(std::string_view text) {
    write_varint(text.size());
    bytes_.append(text);
  }
  std::string finish_entry(const LogId& log_id) {
    write_fixed(compute_entry_checksum(log_id, bytes_));
    return std::move(bytes_);
  }

 private:
  std::string bytes_;
};

/// Returns a reader of the bytes after the kind. It is invalid if the checksum is wrong.
ByteReader open_entry(const LogId& log_id, std::string_view bytes) {
  const std::size_t body_size = bytes.size() - std::min(bytes.size(), sizeof(std::uint32_t));
  ByteReader checksum(std::as_bytes(std::span(bytes)).subspan(body_size));
  ByteReader input(std::as_bytes(std::span(bytes)).first(body_size));
  input.read_bytes(sizeof(LogEntryKind));
  if (checksum.read_fixed<std::uint32_t>() !=
      compute_entry_checksum(log_id, bytes.substr(0, body_size))) {
    input.mark_invalid();
  }
  return input;
}

std::uint64_t read_difference(ByteReader& input, std::uint64_t base) {
  const std::uint64_t value = input.read_varint();
  return base + ((value >> 1U) ^ (0 - (value & 1U)));
}

bool is_next_claim(const Receipt& receipt, const ClaimContext& context) {
  const std::uint64_t sequence = context.end_sequence;
  return receipt.sequences == SequenceRange{sequence, sequence + 1} &&
         receipt.verdict == Verdict::consumed && receipt.tag &&
         receipt.fingerprint.sequence == sequence &&
         receipt.fingerprint.previous_value == context.fingerprint;
}

void advance_context(ClaimContext& context, const Receipt& receipt) {
  context = {receipt.sequences.end, receipt.tag.value_or(context.tag), receipt.fingerprint.value};
}

void write_claim(EntryWriter& output, std::uint64_t handle, const ClaimContext& context,
                 const Receipt& receipt) {
  const auto [begin, end] = receipt.sequences;
  const bool is_next = is_next_claim(receipt, context);
  output.write_head(handle, is_next ? RecordType::next_claim : RecordType::claim);
  if (!is_next) {
    output.write_difference(begin, context.end_sequence);
    output.write_varint(end - begin);
    output.write_difference(receipt.fingerprint.sequence, begin);
    output.write_fixed(receipt.fingerprint.previous_value);
    output.write_varint(receipt.tag ? 1 : 0);
    output.write_varint(static_cast<std::uint64_t>(receipt.verdict));
  }
  if (receipt.verdict == Verdict::rejected) {
    output.write_varint(receipt.rejection_code);
    output.write_string(receipt.rejection_reason);
  }
  if (receipt.tag) {
    output.write_difference(*receipt.tag, context.tag);
  }
  output.write_difference(receipt.completed_sequence, begin);
  output.write_fixed(receipt.fingerprint.value);
}

void read_claim(ByteReader& input, RecordType type, const ClaimContext& context, Receipt& receipt) {
  std::uint64_t begin = context.end_sequence;
  receipt.sequences = {begin, begin + 1};
  receipt.fingerprint = {.sequence = begin, .previous_value = context.fingerprint};
  bool has_tag = true;
  if (type == RecordType::claim) {
    begin = read_difference(input, begin);
    receipt.sequences = {begin, begin + input.read_varint()};
    receipt.fingerprint.sequence = read_difference(input, begin);
    receipt.fingerprint.previous_value = input.read_fixed<std::uint32_t>();
    has_tag = input.read_varint(1) == 1;
    receipt.verdict = static_cast<Verdict>(input.read_varint(static_cast<int>(Verdict::forgotten)));
  }
  if (receipt.verdict == Verdict::rejected) {
    receipt.rejection_code = static_cast<std::uint32_t>(input.read_varint(UINT32_MAX));
    receipt.rejection_reason = input.read_string(SIZE_MAX);
  }
  if (has_tag) {
    receipt.tag = read_difference(input, context.tag);
  }
  receipt.completed_sequence = read_difference(input, begin);
  receipt.fingerprint.value = input.read_fixed<std::uint32_t>();
}

struct DefinedStream {
  StreamId id;
  ClaimContext context;
};

void read_record(ByteReader& input, std::unordered_map<std::uint64_t, DefinedStream>& streams,
                 const RecordVisitor& visit_record) {
  const std::uint64_t head = input.read_varint();
  const auto type = static_cast<RecordType>(head % kRecordTypeCount);
  if (type == RecordType::definition) {
    streams[head / kRecordTypeCount] = {input.read_fixed<StreamId>()};
    return;
  }
  const auto found = streams.find(head / kRecordTypeCount);
  DefinedStream undefined;
  DefinedStream& stream = found != streams.end() ? found->second : undefined;
  Receipt record{.stream_id = stream.id};
  if (type == RecordType::reply) {
    const std::uint64_t sequence = read_difference(input, stream.context.end_sequence);
    record.sequences = {sequence, sequence + 1};
    record.reply = input.read_string(kMaxReplySize);
  } else {
    read_claim(input, type, stream.context, record);
    advance_context(stream.context, record);
  }
  if (record.sequences.begin >= record.sequences.end && found != streams.end()) {
    input.mark_invalid();
  }
  if (input.is_valid() && found != streams.end()) {
    visit_record(record);
  }
}

}  // namespace

std::string ClaimEncoder::encode_claims(std::span<const Receipt> receipts) {
  EntryWriter output(LogEntryKind::claims);
  for (const Receipt& receipt : receipts) {
    const auto [entry, is_new] = streams_.try_emplace(receipt.stream_id, Stream{streams_.size()});
    Stream& stream = entry->second;
    if (is_new) {
      output.write_head(stream.handle, RecordType::definition);
      output.write_fixed(receipt.stream_id);
    }
    write_claim(output, stream.handle, stream.context, receipt);
    advance_context(stream.context, receipt);
  }
  return output.finish_entry(log_id_);
}

std::optional<std::string> ClaimEncoder::encode_replies(std::span<const Receipt> receipts) const {
  EntryWriter output(LogEntryKind::claims);
  bool has_reply = false;
  for (const Receipt& receipt : receipts) {
    if (!receipt.reply.empty() && receipt.verdict == Verdict::consumed) {
      const Stream& stream = streams_.at(receipt.stream_id);
      output.write_head(stream.handle, RecordType::reply);
      output.write_difference(receipt.sequences.begin, stream.context.end_sequence);
      output.write_string(receipt.reply);
      has_reply = true;
    }
  }
  return has_reply ? std::optional(output.finish_entry(log_id_)) : std::nullopt;
}

std::optional<std::uint64_t> decode_claims(const LogId& log_id, std::span<const LogEntry> entries,
                                           const RecordVisitor& visit_record) {
  std::unordered_map<std::uint64_t, DefinedStream> streams;
  std::optional<std::uint64_t> damaged_index;
  for (std::size_t position = 0; position < entries.size(); ++position) {
    const LogEntry& entry = entries[position];
    if (position != 0 && entries[position - 1].index + 1 != entry.index) {
      damaged_index = entry.index - 1;
      streams.clear();
    }
    ByteReader input = open_entry(log_id, entry.bytes);
    while (entry.has_kind(LogEntryKind::claims) && input.get_remaining() != 0) {
      read_record(input, streams, visit_record);
    }
    if (!input.is_valid()) {
      damaged_index = entry.index;
      streams.clear();
    }
  }
  return damaged_index;
}

std::string encode_stream_ids(const LogId& log_id, LogEntryKind kind,
                              std::span<const StreamId> stream_ids) {
  EntryWriter output(kind);
  for (const StreamId& stream_id : stream_ids) {
    output.write_fixed(stream_id);
  }
  return output.finish_entry(log_id);
}

std::optional<std::vector<StreamId>> decode_recall(const LogId& log_id, const LogEntry& entry) {
  ByteReader input = open_entry(log_id, entry.bytes);
  std::vector<StreamId> stream_ids;
  while (input.get_remaining() != 0) {
    stream_ids.push_back(input.read_fixed<StreamId>());
  }
  return input.is_valid() && entry.has_kind(LogEntryKind::recall)
             ? std::optional(std::move(stream_ids))
             : std::nullopt;
}

}  // namespace pullwire
