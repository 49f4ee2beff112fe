// The layout of stream ids.
#pragma once

#include <algorithm>

#include "base/random.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

/// Keeps 96 bits of the random `id`. The other 32 tell it from the ids of earlier releases, to
/// which alone a store's frozen eviction horizon applies.
inline StreamId make_stream_id(UniqueId id) {
  constexpr std::array<std::uint8_t, 4> kMarker = {0x70, 0x77, 0x75, 0x00};
  std::ranges::copy(kMarker, id.bytes.begin() + 8);
  return id;
}

inline StreamId draw_stream_id(RandomSource& random) {
  return make_stream_id(random.draw_value<UniqueId>());
}

}  // namespace pullwire
