#include "wire/stream_move.hpp"

#include "wire/parameters.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

std::vector<std::byte> encode_stream_move(const StreamMove& move) {
  ValueWriter writer;
  writer.write_id(move.stream_id);
  writer.write_varint(move.sequence);
  writer.write_varint(move.fingerprint);
  return writer.take_bytes();
}

StreamMove read_stream_move(ByteReader& reader) {
  return {reader.read_fixed<StreamId>(), reader.read_varint(kMaxCounter),
          static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX))};
}

std::vector<std::byte> encode_pending_move(const PendingMove& pending) {
  ValueWriter writer;
  writer.write_bytes(encode_stream_move(pending.move));
  writer.write_varint(pending.end_sequence - pending.move.sequence);
  writer.write_id(pending.instance_id);
  writer.write_varint(pending.attach_number);
  return writer.take_bytes();
}

PendingMove read_pending_move(ByteReader& reader) {
  const StreamMove move = read_stream_move(reader);
  return {move, move.sequence + reader.read_varint(kMaxCounter - move.sequence),
          reader.read_fixed<UniqueId>(), reader.read_varint()};
}

}  // namespace pullwire
