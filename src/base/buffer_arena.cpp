#include "base/buffer_arena.hpp"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>

namespace pullwire {
namespace {

constexpr std::size_t kGranularity = 1024;
constexpr std::size_t kRegionSize = std::size_t{32} << 20U;
constexpr std::size_t kPageSize = 4096;
constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;

constexpr std::size_t round_up(std::size_t size, std::size_t unit) {
  return (size + unit - 1) / unit * unit;
}

std::span<std::byte> map_region(std::size_t min_size) {
  const std::size_t size = std::max(kRegionSize, round_up(min_size, kHugePageSize));
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    throw std::bad_alloc();
  }
  madvise(address, size, MADV_HUGEPAGE);
  return {static_cast<std::byte*>(address), size};
}

void unmap_region(std::byte* begin, std::size_t size) {
  ASAN_UNPOISON_MEMORY_REGION(begin, size);
  munmap(begin, size);
}

}  // namespace

BufferArena::~BufferArena() {
  for (const auto& [begin, size] : regions_) {
    unmap_region(begin, size);
  }
}

std::shared_ptr<std::byte[]> BufferArena::allocate_bytes(std::size_t size) {
  const std::size_t extent_size = round_up(size, kGranularity);
  std::byte* begin = take_extent(extent_size);
  ASAN_UNPOISON_MEMORY_REGION(begin, size);
  return {begin, [arena = shared_from_this(), extent_size](std::byte* bytes) {
            if (!arena->is_inherited()) {
              arena->free_extent(bytes, extent_size);
            }
          }};
}

void BufferArena::add_resident_region() {
  const std::span<std::byte> region = map_region(kRegionSize);
  for (std::size_t offset = 0; offset < region.size(); offset += kPageSize) {
    region[offset] = {};
  }
  const std::scoped_lock lock(mutex_);
  add_region(region);
}

std::size_t BufferArena::get_free_size() const {
  const std::scoped_lock lock(mutex_);
  return free_bytes_;
}

std::size_t BufferArena::get_mapped_size() const {
  const std::scoped_lock lock(mutex_);
  std::size_t mapped_size = 0;
  for (const auto& [begin, size] : regions_) {
    mapped_size += size;
  }
  return mapped_size;
}

std::byte* BufferArena::take_extent(std::size_t size) {
  const std::scoped_lock lock(mutex_);
  if (free_by_size_.empty() || free_by_size_.rbegin()->first < size) {
    add_region(map_region(size));
  }
  std::byte* begin = free_by_size_.lower_bound({size, nullptr})->second;
  if (const std::size_t extent_size = erase_free(free_by_address_.find(begin));
      extent_size > size) {
    insert_free(begin + size, extent_size - size);
  }
  return begin;
}

void BufferArena::free_extent(std::byte* begin, std::size_t size) {
  ASAN_POISON_MEMORY_REGION(begin, size);
  std::unique_lock lock(mutex_);
  if (const auto next = free_by_address_.find(begin + size);
      next != free_by_address_.end() && !regions_.contains(begin + size)) {
    size += erase_free(next);
  }
  if (auto previous = free_by_address_.lower_bound(begin);
      previous != free_by_address_.begin() && !regions_.contains(begin)) {
    --previous;
    if (previous->first + previous->second == begin) {
      begin = previous->first;
      size += erase_free(previous);
    }
  }
  const auto region = regions_.find(begin);
  if (region == regions_.end() || region->second != size || free_bytes_ <= max_spare_bytes_) {
    insert_free(begin, size);
    return;
  }
  regions_.erase(region);
  lock.unlock();
  unmap_region(begin, size);
}

void BufferArena::add_region(std::span<std::byte> region) {
  ASAN_POISON_MEMORY_REGION(region.data(), region.size());
  regions_.emplace(region.data(), region.size());
  insert_free(region.data(), region.size());
}

void BufferArena::insert_free(std::byte* begin, std::size_t size) {
  free_by_address_.emplace(begin, size);
  free_by_size_.emplace(size, begin);
  free_bytes_ += size;
}

std::size_t BufferArena::erase_free(ExtentMap::iterator extent) {
  const std::size_t size = extent->second;
  free_by_size_.erase({size, extent->first});
  free_by_address_.erase(extent);
  free_bytes_ -= size;
  return size;
}

}  // namespace pullwire
