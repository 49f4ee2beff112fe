#include "store/log/crc32c.hpp"

#include <isa-l/crc.h>

#include <algorithm>
#include <climits>

#include "base/vector_state.hpp"

namespace pullwire {

std::uint32_t extend_crc32c(std::uint32_t checksum, std::span<const std::byte> bytes) {
  std::uint32_t state = ~checksum;
  while (!bytes.empty()) {
    const std::size_t size = std::min<std::size_t>(bytes.size(), INT_MAX / 2);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(size), state);
    bytes = bytes.subspan(size);
  }
  clear_upper_vector_state();
  return ~state;
}

}  // namespace pullwire
