#include "sender/rollback/own_streams.hpp"

#include <algorithm>

#include "wire/parameters.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// Besides as many as the request lists, and the store's latest. Each takes about 8 bytes of the
/// attach state.
constexpr std::size_t kMaxStreamCount = 256;

std::uint32_t get_id_prefix(const StreamId& stream_id) {
  return ByteReader(std::as_bytes(std::span(stream_id.bytes))).read_fixed<std::uint32_t>();
}

}  // namespace

void OwnStreams::add_stream(const StreamId& stream_id, std::uint64_t end_sequence) {
  const std::uint32_t id_prefix = get_id_prefix(stream_id);
  if (const auto known = std::ranges::find(streams_, id_prefix, &Stream::id_prefix);
      known != streams_.end()) {
    end_sequence = std::max(end_sequence, known->end_sequence);
    streams_.erase(known);
  }
  streams_.push_back({id_prefix, end_sequence});
}

void OwnStreams::record_request(const AttachRequest& request) {
  for (const auto& [stream_id, sequences] : request.streams) {
    if (sequences.end != kMaxCounter) {
      add_stream(stream_id, sequences.end);
    }
  }
  const std::size_t count =
      std::min(streams_.size(), kMaxStreamCount + kLatestStreamCount + request.streams.size());
  streams_.erase(streams_.begin(), streams_.end() - static_cast<std::ptrdiff_t>(count));
}

void OwnStreams::record_proven_positions(const AttachRequest& request,
                                         std::span<const StreamPosition> positions) {
  for (const StreamPosition& position : positions) {
    if (position.has_same_outbox_name && !position.is_migrated &&
        request.get_listed_end(position.tags.stream_id) == 0) {
      add_stream(position.tags.stream_id, position.settled_end);
    }
  }
}

bool OwnStreams::covers_position(const StreamPosition& position) const {
  const auto known =
      std::ranges::find(streams_, get_id_prefix(position.tags.stream_id), &Stream::id_prefix);
  return known != streams_.end() && position.settled_end <= known->end_sequence;
}

std::vector<std::byte> OwnStreams::encode_streams() const {
  ValueWriter writer;
  for (const auto& [id_prefix, end_sequence] : streams_) {
    writer.write_varint(id_prefix);
    writer.write_varint(end_sequence);
  }
  return writer.take_bytes();
}

void OwnStreams::decode_streams(ByteReader& reader) {
  while (reader.get_remaining() != 0) {
    streams_.push_back(
        {static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX)), reader.read_varint()});
  }
}

void OwnStreams::decode_earliest_streams(ByteReader& reader) {
  // They begin with the range of all their sequences.
  reader.read_varint();
  const std::uint64_t end_sequence = reader.read_varint();
  while (reader.get_remaining() != 0) {
    streams_.push_back({static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX)), end_sequence});
  }
}

}  // namespace pullwire
