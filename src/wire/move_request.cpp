#include "wire/move_request.hpp"

#include <algorithm>

#include "wire/parameters.hpp"

namespace pullwire {

std::vector<std::byte> encode_move_request(const MoveRequest& request) {
  ValueWriter writer;
  writer.write_varint(static_cast<std::uint64_t>(request.kind));
  for (const Duration limit :
       {request.max_wait, request.max_median_wait, request.max_idle_time, request.max_stall_time}) {
    writer.write_varint(to_microseconds(std::clamp(limit, Duration(), kMaxReportedDelay)));
  }
  writer.write_varint(request.rate);
  writer.write_varint(request.backlog_size);
  return writer.take_bytes();
}

MoveRequest read_move_request(ByteReader& reader) {
  MoveRequest request{.kind = static_cast<MoveKind>(
                          reader.read_varint(static_cast<std::uint64_t>(MoveKind::required)))};
  for (Duration* limit : {&request.max_wait, &request.max_median_wait, &request.max_idle_time,
                          &request.max_stall_time}) {
    *limit = std::chrono::microseconds(reader.read_varint(to_microseconds(kMaxReportedDelay)));
  }
  request.rate = reader.read_varint();
  request.backlog_size = reader.read_varint();
  return request;
}

}  // namespace pullwire
