// Software prefetch. The functions are always inlined, as GCC removes a call with no other effect.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace pullwire {

/// Starts loading `count` objects into the cache.
template <typename T>
[[gnu::always_inline]] inline void prefetch_objects(const T* objects, std::size_t count = 1) {
  constexpr std::size_t kCacheLineSize = 64;
  for (std::size_t offset = 0; offset < count * sizeof(T); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(objects) + offset);
  }
}

/// Starts loading up to `size` more of `bytes`, after the part at `offset` that has this size.
[[gnu::always_inline]] inline void prefetch_successor(std::span<const std::byte> bytes,
                                                      std::size_t offset, std::size_t size) {
  const std::span<const std::byte> rest = bytes.subspan(offset + size);
  prefetch_objects(rest.data(), std::min(rest.size(), size));
}

}  // namespace pullwire
