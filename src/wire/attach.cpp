#include "wire/attach.hpp"

#include <set>

#include "wire/frames.hpp"
#include "wire/stream_id.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kFixedPartSize = 160 + kMaxErrorTextSize;
constexpr std::size_t kMaxStreamRangeSize = sizeof(StreamId) + 2 * kMaxVarintSize;

bool read_flag(ByteReader& reader) {
  return reader.read_varint(1) != 0;
}

void write_optional_varint(ByteWriter& writer, std::optional<std::uint64_t> value) {
  writer.write_fixed(value.has_value());
  writer.write_varint(value.value_or(0));
}

std::optional<std::uint64_t> read_optional_varint(ByteReader& reader) {
  const bool has_value = read_flag(reader);
  const std::uint64_t value = reader.read_varint();
  return has_value ? std::optional(value) : std::nullopt;
}

void write_range(ByteWriter& writer, SequenceRange range, std::uint64_t base) {
  writer.write_varint(range.begin - base);
  writer.write_varint(range.end - range.begin);
}

SequenceRange read_range(ByteReader& reader, std::uint64_t base) {
  const std::uint64_t begin = base + reader.read_varint(kMaxCounter - base);
  return {begin, begin + reader.read_varint(kMaxCounter - begin)};
}

void write_stream_ranges(ByteWriter& writer, std::span<const StreamRange> ranges) {
  writer.write_varint(ranges.size());
  for (const StreamRange& range : ranges) {
    writer.write_fixed(range.stream_id);
    write_range(writer, range.sequences, 0);
  }
}

std::vector<StreamRange> read_stream_ranges(ByteReader& reader, std::size_t max_count) {
  std::vector<StreamRange> ranges(reader.read_varint(max_count));
  for (StreamRange& range : ranges) {
    range = {reader.read_fixed<StreamId>(), read_range(reader, 0)};
  }
  return ranges;
}

bool are_streams_valid(const std::vector<StreamRange>& streams) {
  std::set<StreamId> ids;
  for (std::size_t index = 0; index < streams.size(); ++index) {
    const bool is_last = index + 1 == streams.size();
    const std::uint64_t expected_end = is_last ? kMaxCounter : streams[index + 1].sequences.begin;
    if (streams[index].sequences.end != expected_end ||
        streams[index].sequences.begin == expected_end || is_reserved(streams[index].stream_id) ||
        !ids.insert(streams[index].stream_id).second) {
      return false;
    }
  }
  return !streams.empty();
}

}  // namespace

std::vector<std::byte> encode_attach_request(const AttachRequest& request) {
  std::vector<std::byte> bytes(kFixedPartSize + request.streams.size() * kMaxStreamRangeSize +
                               request.confirmed.size() * 2 * kMaxVarintSize);
  ByteWriter writer(bytes);
  writer.write_fixed(request.instance_id);
  writer.write_varint(request.attach_number);
  writer.write_fixed(request.is_first_attach);
  writer.write_fixed(request.has_durable_outbox);
  writer.write_fixed(request.has_alternatives);
  writer.write_fixed(request.required_store_id.has_value());
  if (request.required_store_id) {
    writer.write_fixed(*request.required_store_id);
  }
  writer.write_varint(request.exposed_sequence);
  write_stream_ranges(writer, request.streams);
  writer.write_varint(request.confirmed.size());
  std::uint64_t base = 0;
  for (const Interval& range : request.confirmed) {
    write_range(writer, range, base);
    base = range.end;
  }
  bytes.resize(writer.get_size());
  return bytes;
}

Result<AttachRequest> decode_attach_request(std::span<const std::byte> bytes) {
  ByteReader reader(bytes);
  AttachRequest request;
  request.instance_id = reader.read_fixed<UniqueId>();
  request.attach_number = reader.read_varint();
  request.is_first_attach = read_flag(reader);
  request.has_durable_outbox = read_flag(reader);
  request.has_alternatives = read_flag(reader);
  if (read_flag(reader)) {
    request.required_store_id = reader.read_fixed<UniqueId>();
  }
  request.exposed_sequence = reader.read_varint(kMaxCounter);
  request.streams = read_stream_ranges(reader, kMaxAttachStreams);
  std::uint64_t base = 0;
  for (std::uint64_t count = reader.read_varint(kMaxPendingMessages / 2 + 1); count != 0; --count) {
    const SequenceRange range = read_range(reader, base);
    request.confirmed.insert(range);
    base = range.end;
  }
  if (!reader.is_valid() || reader.get_remaining() != 0 || !are_streams_valid(request.streams) ||
      request.confirmed.find_absent(0) < request.streams.front().sequences.begin ||
      base > request.confirmed.find_absent(0) + kMaxPendingMessages) {
    return Error{ErrorCode::protocol, "the attach request is malformed"};
  }
  return request;
}

std::vector<std::byte> encode_attach_reply(const Result<AttachReply>& reply) {
  std::size_t capacity = kFixedPartSize;
  if (reply) {
    capacity += reply->lost_ranges.size() * kMaxStreamRangeSize +
                reply->settled_tags.size() * (kMaxLaterTags + 5) * kMaxVarintSize;
  }
  std::vector<std::byte> bytes(capacity);
  ByteWriter writer(bytes);
  writer.write_fixed(static_cast<bool>(reply));
  if (reply) {
    write_session_id(writer, reply->session_id);
    writer.write_fixed(reply->store_id);
    writer.write_varint(reply->max_message_size);
    writer.write_varint(reply->first_window);
    writer.write_fixed(reply->is_open);
    writer.write_varint(to_microseconds(reply->exclusive_time));
    write_stream_ranges(writer, reply->lost_ranges);
    writer.write_varint(reply->settled_tags.size());
    for (const SettledTags& tags : reply->settled_tags) {
      writer.write_fixed(tags.stream_id);
      write_optional_varint(writer, tags.through_tag);
      writer.write_varint(tags.later_tags.size());
      for (const std::uint64_t tag : tags.later_tags) {
        writer.write_varint(tag);
      }
    }
  } else {
    write_error(writer, reply.error());
  }
  bytes.resize(writer.get_size());
  return bytes;
}

Result<AttachReply> decode_attach_reply(std::span<const std::byte> bytes) {
  const Error malformed{ErrorCode::protocol, "the attach reply is malformed"};
  ByteReader reader(bytes);
  if (!read_flag(reader)) {
    const Error refusal = read_error(reader);
    return reader.is_valid() ? refusal : malformed;
  }
  AttachReply reply;
  reply.session_id = read_session_id(reader);
  reply.store_id = reader.read_fixed<UniqueId>();
  reply.max_message_size = reader.read_varint(kMessageSizeLimit);
  reply.first_window = reader.read_varint(kMaxCounter);
  reply.is_open = read_flag(reader);
  reply.exclusive_time = std::chrono::microseconds(reader.read_varint(kMaxTimestampMicroseconds));
  reply.lost_ranges = read_stream_ranges(reader, kMaxLostRanges);
  reply.settled_tags.resize(reader.read_varint(kMaxSettledTagStreams));
  for (SettledTags& tags : reply.settled_tags) {
    tags.stream_id = reader.read_fixed<StreamId>();
    tags.through_tag = read_optional_varint(reader);
    tags.later_tags.resize(reader.read_varint(kMaxLaterTags));
    for (std::uint64_t& tag : tags.later_tags) {
      tag = reader.read_varint();
    }
  }
  if (!reader.is_valid() || reader.get_remaining() != 0) {
    return malformed;
  }
  return reply;
}

}  // namespace pullwire
