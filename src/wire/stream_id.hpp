// The layout of stream ids.
#pragma once

#include "base/random.hpp"
#include "base/time.hpp"

namespace pullwire {

/// Returns a new id with 64 random bits, from which `get_start_tick` recovers `start_time`.
StreamId draw_stream_id(RandomSource& random, WallTime start_time);

/// Returns the start time in `id` in units of 10 ms since 1970, or 0 if `id` has none. It is a
/// property of the id, so a wrong clock at the sender cannot make two ends disagree about it.
std::uint64_t get_start_tick(const StreamId& id);

/// Stream ids that no sender may use: receipts under them describe the evicted streams.
constexpr StreamId make_reserved_stream_id(std::uint8_t number) {
  StreamId id;
  id.bytes.fill(0xff);
  id.bytes.back() = number;
  return id;
}
constexpr bool is_reserved(const StreamId& id) {
  return id == make_reserved_stream_id(id.bytes.back());
}

}  // namespace pullwire
