#include "base/buffer_pool.hpp"

#include <algorithm>
#include <bit>

namespace pullwire {
namespace {

constexpr std::size_t kMaxSmallSize = 8 << 10;
/// The arena's granularity would waste more of a buffer up to this size than a size class does.
constexpr std::size_t kMaxTinySize = 2 << 10;
constexpr std::size_t kMaxCachedBytes = 2 << 20;

struct SizeClass {
  std::size_t index;
  std::size_t capacity;
};

// Four classes per power of two, so a buffer is at most 25% larger than its contents.
SizeClass get_size_class(std::size_t size) {
  const std::size_t last_offset = std::max<std::size_t>(size, 64) - 1;
  const auto shift = static_cast<std::size_t>(std::bit_width(last_offset)) - 3;
  const std::size_t step_count = last_offset >> shift;
  return {4 * shift + step_count - 4, (step_count + 1) << shift};
}

}  // namespace

Buffer BufferPool::allocate_buffer(std::size_t size, bool is_memory_short) {
  const SizeClass size_class = get_size_class(size);
  Buffer buffer;
  buffer.size_ = size;
  buffer.is_from_arena_ = size > (is_memory_short ? kMaxTinySize : kMaxSmallSize);
  if (buffer.is_from_arena_) {
    buffer.storage_ = arena_->allocate_bytes(size);
  } else if (size_class.index < free_lists_.size() && !free_lists_[size_class.index].empty()) {
    buffer.storage_ = std::move(free_lists_[size_class.index].back());
    free_lists_[size_class.index].pop_back();
    cached_bytes_ -= size_class.capacity;
  } else {
    buffer.storage_ = std::make_shared_for_overwrite<std::byte[]>(size_class.capacity);
  }
  return buffer;
}

void BufferPool::recycle_buffer(Buffer buffer) {
  const SizeClass size_class = get_size_class(buffer.size_);
  if (!buffer.storage_ || buffer.is_from_arena_ ||
      cached_bytes_ + size_class.capacity > kMaxCachedBytes) {
    return;
  }
  // The reference count is in the payload's first cache line, which another core has read.
  if (buffer.was_shared_) {
    if (buffer.storage_.use_count() > 1) {
      return;
    }
    // use_count() is a relaxed load; this decrement synchronises with the last other owner's.
    buffer.share_ownership().reset();
  }
  free_lists_.resize(std::max(free_lists_.size(), size_class.index + 1));
  free_lists_[size_class.index].push_back(std::move(buffer.storage_));
  cached_bytes_ += size_class.capacity;
}

}  // namespace pullwire
