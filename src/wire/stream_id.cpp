#include "wire/stream_id.hpp"

#include <algorithm>

namespace pullwire {
namespace {

/// The last 8 bytes of an id are one big-endian number: this marker, then the start tick. The
/// marker tells it from the entirely random ids that earlier releases have stored.
constexpr std::uint64_t kMarker = 0x707774;
constexpr int kTickBitCount = 40;
constexpr std::int64_t kMaxTick = (std::int64_t{1} << kTickBitCount) - 1;
constexpr std::size_t kRandomSize = 8;

}  // namespace

StreamId draw_stream_id(RandomSource& random, WallTime start_time) {
  const std::int64_t tick =
      std::clamp<std::int64_t>(start_time.time_since_epoch() / 10ms, 1, kMaxTick);
  std::uint64_t suffix = (kMarker << kTickBitCount) | static_cast<std::uint64_t>(tick);
  auto id = random.draw_value<StreamId>();
  for (std::size_t index = id.bytes.size(); index-- > kRandomSize; suffix >>= 8) {
    id.bytes[index] = static_cast<std::uint8_t>(suffix);
  }
  return id;
}

std::uint64_t get_start_tick(const StreamId& id) {
  std::uint64_t suffix = 0;
  for (const std::uint8_t byte : std::span(id.bytes).subspan(kRandomSize)) {
    suffix = (suffix << 8) | byte;
  }
  return suffix >> kTickBitCount == kMarker ? suffix & kMaxTick : 0;
}

}  // namespace pullwire
