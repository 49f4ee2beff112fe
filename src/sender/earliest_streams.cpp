#include "sender/earliest_streams.hpp"

#include <algorithm>

#include "wire/parameters.hpp"

namespace pullwire {
namespace {

/// Each takes up to 5 bytes of the attach state.
constexpr std::size_t kMaxStreamCount = 256;

std::uint32_t get_id_prefix(const StreamId& stream_id) {
  return ByteReader(std::as_bytes(std::span(stream_id.bytes))).read_fixed<std::uint32_t>();
}

}  // namespace

void EarliestStreams::record_request(const AttachRequest& request) {
  for (const auto& [stream_id, sequences] : request.streams) {
    // A revert of the sender can still give a pending message another stream.
    const bool is_finished = sequences.begin < sequences.end &&
                             request.confirmed.find_absent(sequences.begin) >= sequences.end;
    if (id_prefixes_.empty() && stream_id == request.streams.front().stream_id) {
      sequences_ = {sequences.begin, sequences.begin};
    }
    if (is_finished && sequences.begin == sequences_.end && id_prefixes_.size() < kMaxStreamCount) {
      sequences_.end = sequences.end;
      id_prefixes_.push_back(get_id_prefix(stream_id));
    }
  }
}

bool EarliestStreams::has_foreign_stream(const AttachRequest& request,
                                         std::span<const StreamPosition> positions) const {
  const auto is_listed = [&](const StreamPosition& position) {
    return request.get_listed_end(position.tags.stream_id) != 0;
  };
  // A migrated stream may be another connection's.
  const auto is_foreign = [&](const StreamPosition& position) {
    return position.has_same_outbox_name && !position.is_migrated &&
           position.settled_end > sequences_.begin && position.settled_end <= sequences_.end &&
           std::ranges::count(id_prefixes_, get_id_prefix(position.tags.stream_id)) == 0;
  };
  return std::ranges::none_of(positions, is_listed) && std::ranges::any_of(positions, is_foreign);
}

std::vector<std::byte> EarliestStreams::encode_streams() const {
  ValueWriter writer;
  writer.write_varint(sequences_.begin);
  writer.write_varint(sequences_.end);
  for (const std::uint32_t prefix : id_prefixes_) {
    writer.write_varint(prefix);
  }
  return writer.take_bytes();
}

void EarliestStreams::decode_streams(ByteReader& reader) {
  sequences_ = {reader.read_varint(), reader.read_varint()};
  while (reader.get_remaining() != 0) {
    id_prefixes_.push_back(static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX)));
  }
}

}  // namespace pullwire
