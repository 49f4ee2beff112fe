// Software prefetch.
#pragma once

#include <cstddef>

namespace pullwire {

/// Starts loading `count` objects into the cache.
template <typename T>
void prefetch_objects(const T* objects, std::size_t count = 1) {
  constexpr std::size_t kCacheLineSize = 64;
  for (std::size_t offset = 0; offset < count * sizeof(T); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(objects) + offset);
  }
}

}  // namespace pullwire
