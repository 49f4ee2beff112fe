#include "store/receipts/receipt_rows.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <concepts>
#include <ranges>

#include "base/byte_io.hpp"
#include "store/log/crc32c.hpp"
#include "store/receipts/legacy_receipts.hpp"

namespace pullwire {
namespace {

constexpr std::uint8_t kRowFormatVersion = 1;
constexpr std::uint8_t kStreamRowFormatVersion = 2;
/// No row has more series of tags: see `StreamReceipts::trim_tags` and kMaxEntryCount.
constexpr std::uint64_t kMaxTagCount = 64 * kMaxPendingMessages;

template <typename Value, typename Type>
concept Is = std::same_as<std::remove_const_t<Value>, Type>;

/// Rows of an earlier build have these. They are read and dropped.
struct PendingMark {
  std::uint32_t id = 0;
  IntervalSet sequences;
};

// Each overload lists the stored fields of one type, for both RowEncoder and RowDecoder.
void visit_fields(auto& visit, Is<SequenceRange> auto& range) {
  visit(range.begin, range.end);
}
void visit_fields(auto& visit, Is<StreamRange> auto& range) {
  visit(range.stream_id, range.sequences);
}
void visit_fields(auto& visit, Is<SettledTags> auto& tags) {
  visit(tags.stream_id, tags.through_tag, tags.later_tags);
}
void visit_fields(auto& visit, Is<RollbackReport> auto& report) {
  visit(report.id, report.lost_ranges, report.settled_tags);
}
void visit_fields(auto& visit, Is<OutcomeRun> auto& run) {
  visit(run.sequences, run.verdict);
  if (run.verdict == Verdict::rejected) {
    visit(run.rejection_code, run.rejection_reason);
  }
}
void visit_fields(auto& visit, Is<StreamReceipts::Tag> auto& tag) {
  visit(tag.sequence, tag.value);
}
void visit_fields(auto& visit, Is<UnlistedMessage> auto& message) {
  visit(message.id.stream_id, message.id.sequence, message.max_tag);
}
void visit_fields(auto& visit, Is<RecordedMove> auto& move) {
  visit(move.sequence, move.fingerprint, move.instance_id, move.attach_number);
}
void visit_fields(auto& visit, Is<FormerGroupTag> auto& group) {
  visit(group.group_name, group.max_tag);
}

void visit_fields(auto& visit, Is<ConnectionRow> auto& row) {
  visit(row.ownership.epoch, row.ownership.owner_token, row.ownership.incarnation, row.instance_id,
        row.attach_number, row.attach_id, row.contest_mark, row.drained_sequences,
        row.outbox_behind_id, row.unlisted_message);
  visit.visit_trailing(row.group_name, row.checked_out_streams, row.creation_index,
                       row.has_reported_behind);
  // Release 0.3.0 takes a longer row for damaged, so only a row that needs this field has it.
  if (std::same_as<decltype(row), ConnectionRow&> || !row.former_groups.empty()) {
    visit.visit_trailing(row.former_groups);
  }
}
void visit_fields(auto& visit, Is<StoredReply> auto& reply) {
  visit(reply.sequence, reply.bytes);
}
void visit_fields(auto& visit, Is<ReplyPageRow> auto& row) {
  visit(row.replies);
}
void visit_fields(auto& visit, Is<PendingMark> auto& mark) {
  visit(mark.id, mark.sequences);
}
void visit_fields(auto& visit, Is<FingerprintChain::Entry> auto& entry) {
  visit(entry.sequence, entry.fingerprint.value, entry.fingerprint.previous_value, entry.is_linked);
}
void visit_fields(auto& visit, Is<FormerPosition> auto& position) {
  visit(position.index, position.settled_end);
}
void visit_fields(auto& visit, Is<ConnectionKey> auto& key) {
  visit(key.sender_name, key.outbox_name, key.connection_name);
}
void visit_fields(auto& visit, Is<Checkout> auto& checkout) {
  visit(checkout.log_id, checkout.index, checkout.connection);
}
void visit_fields(auto& visit, Is<LogRow> auto& row) {
  visit(row.first_index);
}
void visit_fields(auto& visit, Is<StreamRow> auto& row) {
  // Earlier releases stored the sender's completed sequence here.
  std::uint64_t unused_sequence = 0;
  visit(row.sender_name, row.outbox_name, row.index, row.trusted_sequence,
        row.receipts.first_sequence, row.receipts.settled_end, row.receipts.max_tag,
        row.receipts.runs, row.receipts.tags, row.replies.recent, row.replies.pages,
        row.replies.dropped, row.receipts.withdrawn_sequence, unused_sequence);
  std::vector<PendingMark> pending_marks;
  visit.visit_trailing(pending_marks, row.fingerprints.entries, row.former_position,
                       row.receipts.untagged_sequences, row.undecided_sequences, row.moves,
                       row.checkout, row.had_nontransactional_owner);
}
void visit_fields(auto& visit, Is<TagRange> auto& range) {
  visit(range.stream_id, range.min_tag, range.max_tag);
}
void visit_fields(auto& visit, Is<TagReservation> auto& reservation) {
  visit(reservation.owner_token, reservation.range);
}
void visit_fields(auto& visit, Is<OpenStream> auto& stream) {
  visit(stream.outbox_name, stream.stream_id);
}
void visit_fields(auto& visit, Is<TagRow> auto& row) {
  visit(row.ranges);
  visit.visit_trailing(row.reservations, row.open_stream);
}
void visit_fields(auto& visit, Is<VerdictPageRow> auto& row) {
  visit(row.runs);
}
void visit_fields(auto& visit, Is<FingerprintPageRow> auto& row) {
  visit(row.fingerprints.entries);
}
void visit_fields(auto& /*visit*/, Is<IndexRow> auto& /*row*/) {}
void visit_fields(auto& /*visit*/, Is<std::monostate> auto& /*row*/) {}
void visit_fields(auto& visit, Is<ReportRow> auto& row) {
  visit(row.key, row.sender_loss, row.receiver_loss, row.outbox_behind);
  if (row.outbox_behind) {
    visit.visit_trailing(row.outbox_behind->has_truncated_tags);
  }
}
void visit_fields(auto& visit, Is<HorizonRow> auto& row) {
  visit(row.end_sequence, row.start_tick);
}

void visit_fields(auto& visit, Is<ContestRow> auto& row) {
  visit(row.latest_mark);
}
void visit_fields(auto& visit, Is<DeliveryAttempt> auto& attempt) {
  visit(attempt.message_id.stream_id, attempt.message_id.sequence, attempt.owner_token,
        attempt.attempt_number);
}
void visit_fields(auto& visit, Is<StoredAttempt> auto& stored) {
  visit(stored.attempt, stored.receiver_identity, stored.has_process_ended);
}
void visit_fields(auto& visit, Is<AttemptRow> auto& row) {
  visit(row.attempts);
}
void visit_fields(auto& visit, Is<GroupList> auto& group) {
  visit(group.group_name, group.list, group.joined_names);
}
void visit_fields(auto& visit, Is<MemberRow> auto& row) {
  visit(row.groups);
}
void visit_fields(auto& visit, Is<MemberLoadRow> auto& row) {
  visit(row.start_time, row.report_time, row.connection_count);
}
void visit_fields(auto& visit, Is<GatewayRow> auto& row) {
  visit(row.receiver_name, row.first_contact_time, row.contact_time, row.has_durable_outbox,
        row.report);
}

class RowEncoder {
 public:
  explicit RowEncoder(std::string& output) : output_(output) {}

  void operator()(const auto&... fields) { (write_field(fields), ...); }
  void visit_trailing(const auto&... fields) { (*this)(fields...); }

 private:
  void write_field(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7U) {
      output_.push_back(static_cast<char>(value | 0x80U));
    }
    output_.push_back(static_cast<char>(value));
  }
  void write_field(std::uint32_t value) { write_field(std::uint64_t{value}); }
  void write_field(bool value) { output_.push_back(value ? 1 : 0); }
  void write_field(Verdict verdict) { write_field(static_cast<std::uint64_t>(verdict)); }
  void write_field(const UniqueId& id) {
    output_.append(reinterpret_cast<const char*>(id.bytes.data()), id.bytes.size());
  }
  void write_field(std::string_view text) {
    write_field(text.size());
    output_.append(text);
  }
  void write_field(const std::string& text) { write_field(std::string_view(text)); }
  void write_field(const std::vector<std::byte>& bytes) {
    write_field(std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  }
  void write_field(const MemberList& list) { write_field(encode_member_list(list)); }
  void write_field(const GatewayReport& report) { write_field(encode_gateway_report(report)); }
  void write_field(WallTime time) { write_field(to_microseconds(time.time_since_epoch())); }
  /// Writes each series of equal differences once, with its length.
  void write_field(const std::vector<StreamReceipts::Tag>& tags) {
    // The differences of the sequence and the value, and how often they occur.
    std::vector<std::array<std::uint64_t, 3>> groups;
    std::uint64_t tag_count = 0;
    const auto add_group = [&](std::uint64_t distance, std::uint64_t step, std::uint64_t count) {
      if (!groups.empty() && groups.back()[0] == distance && groups.back()[1] == step) {
        groups.back()[2] += count;
      } else if (count != 0) {
        groups.push_back({distance, step, count});
      }
      tag_count += count;
    };
    StreamReceipts::Tag previous;
    for (const StreamReceipts::Tag& tag : tags) {
      const std::uint64_t first = tag.get_first_sequence();
      add_group(first - previous.sequence, tag.get_value(first) - previous.value, 1);
      add_group(1, tag.step, tag.earlier_count);
      previous = tag;
    }
    write_field(tag_count);
    for (const auto& [distance, step, count] : groups) {
      (*this)(distance, step, count - 1);
    }
  }
  template <typename T>
  void write_field(const std::optional<T>& value) {
    output_.push_back(value ? 1 : 0);
    if (value) {
      write_field(*value);
    }
  }
  template <typename T>
  void write_field(const T& value) {
    if constexpr (std::ranges::range<T>) {
      write_field(value.size());
      for (const auto& element : value) {
        write_field(element);
      }
    } else {
      visit_fields(*this, value);
    }
  }

  std::string& output_;
};

class RowDecoder {
 public:
  explicit RowDecoder(ByteReader& input) : input_(input) {}

  void operator()(auto&... fields) { (read_field(fields), ...); }
  /// Reads fields that a row of an earlier build ends without.
  void visit_trailing(auto&... fields) {
    ((input_.get_remaining() > sizeof(std::uint32_t) ? read_field(fields) : void()), ...);
  }

  /// Reads a stream row of kRowFormatVersion.
  void read_former_stream(StreamRow& row, bool is_migrated) {
    StreamReceipts& receipts = row.receipts;
    (*this)(row.sender_name, row.outbox_name, row.index, row.trusted_sequence,
            receipts.first_sequence, receipts.settled_end, receipts.max_tag, receipts.runs);
    read_field<StreamReceipts::Tag>(receipts.tags);
    SequenceRange dropped;
    (*this)(row.replies.recent, row.replies.pages, dropped);
    row.replies.dropped.insert(dropped);
    // That version has no withdrawn sequence. A first `forgotten` run is none if it stands for the
    // sequences before a migrated stream, or was trimmed because of 128 later rejections.
    const bool may_be_trimmed = is_migrated || std::ranges::count(receipts.runs, Verdict::rejected,
                                                                  &OutcomeRun::verdict) >= 128;
    const auto withdrawn = std::ranges::find_if(receipts.runs, [&](const OutcomeRun& run) {
      return run.verdict == Verdict::cancelled ||
             (run.verdict == Verdict::forgotten &&
              !(may_be_trimmed && &run == receipts.runs.data()));
    });
    if (withdrawn != receipts.runs.end()) {
      receipts.withdrawn_sequence = withdrawn->sequences.begin;
    }
  }

 private:
  void read_field(std::uint64_t& value) { value = input_.read_varint(); }
  void read_field(std::uint32_t& value) {
    value = static_cast<std::uint32_t>(input_.read_varint(UINT32_MAX));
  }
  void read_field(bool& value) { value = input_.read_varint(1) == 1; }
  void read_field(Verdict& verdict) {
    verdict = static_cast<Verdict>(input_.read_varint(static_cast<int>(Verdict::cancelled)));
  }
  void read_field(UniqueId& id) { id = input_.read_fixed<UniqueId>(); }
  void read_field(std::string& text) { text = input_.read_string(SIZE_MAX); }
  /// Reads a string with the wire's encoding of `value`.
  void read_encoded(auto& value, const auto& decode) {
    if (auto decoded = decode(input_.read_bytes(input_.read_varint()))) {
      value = std::move(*decoded);
    } else {
      input_.mark_invalid();
    }
  }
  void read_field(MemberList& list) { read_encoded(list, decode_member_list); }
  void read_field(GatewayReport& report) { read_encoded(report, decode_gateway_report); }
  void read_field(WallTime& time) {
    // Up to the year 2116, so that sums of times and ages do not overflow.
    time = WallTime(std::chrono::microseconds(
        std::min(input_.read_varint(), to_microseconds(Duration::max() / 2))));
  }
  void read_field(IntervalSet& set) {
    std::vector<Interval> ranges;
    read_field(ranges);
    for (const Interval& range : ranges) {
      set.insert(range);
    }
  }
  void read_field(std::vector<StreamReceipts::Tag>& tags) {
    std::uint64_t remaining_count = input_.read_varint(kMaxCounter);
    for (StreamReceipts::Tag tag; remaining_count != 0 && input_.is_valid();) {
      StreamReceipts::Tag difference;
      read_field(difference);
      std::uint64_t count = input_.read_varint(remaining_count - 1) + 1;
      remaining_count -= count;
      const auto continues_series = [&] {
        return !tags.empty() && difference.sequence == 1 &&
               (tag.earlier_count == 0 || tag.step == difference.value);
      };
      for (; count != 0 && !continues_series() && tags.size() <= kMaxTagCount; --count) {
        tag = {tag.sequence + difference.sequence, tag.value + difference.value};
        tags.push_back(tag);
      }
      if (tags.size() > kMaxTagCount) {
        input_.mark_invalid();
      } else if (count != 0) {
        tag = {tag.sequence + count, tag.value + count * difference.value,
               tag.earlier_count + count, difference.value};
        tags.back() = tag;
      }
    }
  }
  template <typename T>
  void read_field(std::optional<T>& value) {
    if (input_.read_varint(1) == 1) {
      read_field(value.emplace());
    }
  }
  template <typename T>
  void read_field(std::vector<T>& values) {
    values.resize(input_.read_varint(input_.get_remaining()));
    for (T& value : values) {
      read_field(value);
    }
  }
  void read_field(auto& value) { visit_fields(*this, value); }

  ByteReader& input_;
};

std::string make_key(RowKind kind, const auto&... fields) {
  std::string key;
  key.reserve(64);
  key.push_back(static_cast<char>(kind));
  RowEncoder{key}(fields...);
  return key;
}

/// All unnamed outboxes share the result.
std::string make_shared_key(RowKind kind, const ConnectionKey& key) {
  const std::string_view name = key.outbox_name;
  return make_key(kind, key.sender_name,
                  name.starts_with(kUnnamedOutboxPrefix) ? name.substr(0, 1) : name,
                  key.connection_name);
}

void append_big_endian(std::string& key, std::uint64_t value) {
  for (int shift = 56; shift >= 0; shift -= 8) {
    key.push_back(static_cast<char>(value >> shift));
  }
}

std::string make_page_key(RowKind kind, const StreamId& stream_id, std::uint64_t end_sequence) {
  std::string key = make_key(kind, stream_id);
  append_big_endian(key, end_sequence);
  return key;
}

/// Ends the verdict summary that release 0.2.0 appended to some stream rows. It is skipped.
constexpr std::string_view kSummaryMarker = "verdicts";

RowContent make_content(std::string_view key) {
  switch (static_cast<RowKind>(key.empty() ? '\0' : key.front())) {
    case RowKind::attempts:
      return AttemptRow();
    case RowKind::connection:
      return ConnectionRow();
    case RowKind::fingerprint_page:
      return FingerprintPageRow();
    case RowKind::contest:
      return ContestRow();
    case RowKind::horizon:
      return HorizonRow();
    case RowKind::index:
      return key.size() > sizeof(StreamId) ? IndexRow() : RowContent();
    case RowKind::log:
      return LogRow();
    case RowKind::gateway:
      return GatewayRow();
    case RowKind::member_load:
      return MemberLoadRow();
    case RowKind::members:
      return MemberRow();
    case RowKind::reply_page:
      return ReplyPageRow();
    case RowKind::report:
      return ReportRow();
    case RowKind::stream:
      return key.size() > sizeof(StreamId) ? StreamRow() : RowContent();
    case RowKind::tags:
      return TagRow();
    case RowKind::verdict_page:
      return VerdictPageRow();
  }
  return {};
}

}  // namespace

std::string make_row_key(RowKind kind, const ConnectionKey& key) {
  return make_key(kind, key.sender_name, key.outbox_name, key.connection_name);
}

std::string make_outbox_prefix(const ConnectionKey& key) {
  return make_key(RowKind::connection, key.sender_name, key.outbox_name);
}

std::string make_unnamed_prefix(const ConnectionKey& key) {
  // Their names have one size, and differ after the first character.
  std::string prefix = make_outbox_prefix(key);
  prefix.resize(prefix.size() - key.outbox_name.size() + 1);
  return prefix;
}

std::string make_sender_key(RowKind kind, std::string_view sender_name) {
  return make_key(kind, sender_name);
}

std::string make_stream_key(const StreamId& stream_id) {
  return make_key(RowKind::stream, stream_id);
}

std::string make_log_key(const UniqueId& log_id) {
  return make_key(RowKind::log, log_id);
}

std::string make_gateway_key(std::string_view sender_name, std::string_view outbox_name) {
  return make_key(RowKind::gateway, sender_name, outbox_name);
}

std::string make_load_key(std::string_view receiver_name, WallTime start_time,
                          std::uint32_t shard_index) {
  return make_key(RowKind::member_load, receiver_name, start_time, shard_index);
}

std::string make_reply_key(const StreamId& stream_id, std::uint64_t first_sequence) {
  return make_key(RowKind::reply_page, stream_id, first_sequence);
}

std::string make_verdict_key(const StreamId& stream_id, std::uint64_t end_sequence) {
  return make_page_key(RowKind::verdict_page, stream_id, end_sequence);
}

std::string make_fingerprint_key(const StreamId& stream_id, std::uint64_t end_sequence) {
  return make_page_key(RowKind::fingerprint_page, stream_id, end_sequence);
}

std::string make_tag_key(const ConnectionKey& key) {
  return make_shared_key(RowKind::tags, key);
}

std::string convert_to_tag_key(std::string_view index_key) {
  constexpr std::size_t kSuffixSize = sizeof(std::uint64_t) + sizeof(StreamId);
  return make_key(RowKind::tags).append(index_key.substr(1, index_key.size() - 1 - kSuffixSize));
}

std::string make_index_prefix(const ConnectionKey& key) {
  return make_shared_key(RowKind::index, key);
}

std::string make_index_key(const ConnectionKey& key, std::uint64_t index,
                           const StreamId& stream_id) {
  std::string result = make_index_prefix(key);
  append_big_endian(result, ~index);
  RowEncoder{result}(stream_id);
  return result;
}

StreamId get_key_stream_id(std::string_view key) {
  return ByteReader(std::as_bytes(std::span(key)).last(std::min(key.size(), sizeof(StreamId))))
      .read_fixed<StreamId>();
}

ConnectionKey decode_connection_key(std::string_view key) {
  ByteReader input(std::as_bytes(std::span(key)).subspan(sizeof(RowKind)));
  ConnectionKey names;
  RowDecoder{input}(names);
  return names;
}

std::uint64_t get_key_end_sequence(std::string_view key) {
  // Only the last 8 bytes remain.
  std::uint64_t sequence = 0;
  for (const char byte : key) {
    sequence = (sequence << 8U) | static_cast<std::uint8_t>(byte);
  }
  return sequence;
}

RowRange make_prefix_range(const std::string& prefix, std::size_t max_count) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  end.back() = static_cast<char>(static_cast<std::uint8_t>(end.back()) + 1);
  return {prefix, std::move(end), max_count};
}

std::uint32_t compute_checksum(std::string_view key, std::uint64_t version, std::string_view body) {
  const std::uint32_t checksum = extend_crc32c(extend_crc32c(0, std::as_bytes(std::span(key))),
                                               std::as_bytes(std::span(&version, 1)));
  return extend_crc32c(checksum, std::as_bytes(std::span(body)));
}

StoredRow encode_row(std::string key, std::uint64_t version, const RowContent& content) {
  StoredRow row{std::move(key), version};
  if (!std::holds_alternative<std::monostate>(content)) {
    row.value.reserve(112);
    row.value.push_back(static_cast<char>(
        std::holds_alternative<StreamRow>(content) ? kStreamRowFormatVersion : kRowFormatVersion));
    RowEncoder encoder(row.value);
    std::visit(encoder, content);
    const std::uint32_t checksum = compute_checksum(row.key, version, row.value);
    row.value.append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
  }
  return row;
}

std::optional<RowContent> decode_row(std::string_view key, const StoredRow& row) {
  RowContent content = make_content(key);
  if (row.value.size() <= sizeof(std::uint32_t) || content.index() == 0) {
    return std::nullopt;
  }
  const std::string_view body(row.value.data(), row.value.size() - sizeof(std::uint32_t));
  ByteReader input(std::as_bytes(std::span(row.value)));
  const auto format_version = input.read_fixed<std::uint8_t>();
  auto* stream = std::get_if<StreamRow>(&content);
  if (format_version == (stream != nullptr ? kStreamRowFormatVersion : kRowFormatVersion)) {
    std::visit(RowDecoder(input), content);
    if (stream != nullptr && input.get_remaining() > sizeof(std::uint32_t) &&
        body.ends_with(kSummaryMarker)) {
      input.read_bytes(input.get_remaining() - sizeof(std::uint32_t));
    }
  } else if (stream != nullptr && format_version == kRowFormatVersion) {
    RowDecoder(input).read_former_stream(*stream, is_legacy_stream_id(get_key_stream_id(key)));
  } else {
    return std::nullopt;
  }
  if (input.read_fixed<std::uint32_t>() != compute_checksum(key, row.version, body) ||
      !input.is_valid() || input.get_remaining() != 0) {
    return std::nullopt;
  }
  return content;
}

}  // namespace pullwire
