// Software prefetch. The functions are always inlined, as GCC removes a call with no other effect.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace pullwire {

inline constexpr std::size_t kCacheLineSize = 64;

/// Starts loading `count` objects into the cache.
template <typename T>
[[gnu::always_inline]] inline void prefetch_objects(const T* objects, std::size_t count = 1) {
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < count * sizeof(T); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(objects) + offset);
  }
}

/// Also takes the cache lines from other cores, which a later store would otherwise wait for.
template <typename T>
[[gnu::always_inline]] inline void prefetch_for_write(const T* objects, std::size_t count = 1) {
  const std::span bytes(reinterpret_cast<const char*>(objects), count * sizeof(T));
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
#ifdef __x86_64__
    // The builtin emits this instruction only with -mprfchw.
    asm volatile("prefetchw %0" : : "m"(bytes[offset]));
#else
    __builtin_prefetch(&bytes[offset], 1);
#endif
  }
}

/// Call it for each `index` of a loop that changes the objects behind the first `count` of
/// `pointers`.
template <typename Pointers>
[[gnu::always_inline]] inline void prefetch_ahead(const Pointers& pointers, std::size_t index,
                                                  std::size_t count) {
  constexpr std::size_t kDistance = 8;
  const std::size_t end = std::min(count, index + kDistance + 1);
  for (std::size_t next = index == 0 ? 0 : index + kDistance; next < end; ++next) {
    prefetch_for_write(&*pointers[next]);
  }
}

/// Starts loading up to `size` more of `bytes`, after the part at `offset` that has this size.
[[gnu::always_inline]] inline void prefetch_successor(std::span<const std::byte> bytes,
                                                      std::size_t offset, std::size_t size) {
  const std::span<const std::byte> rest = bytes.subspan(offset + size);
  prefetch_objects(rest.data(), std::min(rest.size(), size));
}

}  // namespace pullwire
