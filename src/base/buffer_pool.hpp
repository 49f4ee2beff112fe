// Reuse of message buffers, which saves the page faults of fresh allocations.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer_arena.hpp"

namespace pullwire {

/// Owns uninitialised bytes. It may be destroyed without its pool.
class Buffer {
 public:
  std::span<std::byte> get_bytes() const { return {storage_.get(), storage_ ? size_ : 0}; }
  /// Keeps the bytes alive. The pool does not reuse a buffer that has another owner.
  std::shared_ptr<const void> share_ownership() {
    // Calls of Message::share_payload may overlap.
    std::atomic_ref(was_shared_).store(true, std::memory_order_relaxed);
    return storage_;
  }

 private:
  friend class BufferPool;
  std::shared_ptr<std::byte[]> storage_;
  std::size_t size_ = 0;
  bool is_from_arena_ = false;
  bool was_shared_ = false;
};

/// Free lists by size class for small buffers; large ones come from `arena`. Not thread-safe.
class BufferPool {
 public:
  explicit BufferPool(std::shared_ptr<BufferArena> arena) : arena_(std::move(arena)) {}

  /// With `is_memory_short`, small buffers come from the arena too. That is slower, but the heap of
  /// each thread would keep its largest size on top of a full arena.
  Buffer allocate_buffer(std::size_t size, bool is_memory_short = false);
  void recycle_buffer(Buffer buffer);

 private:
  std::shared_ptr<BufferArena> arena_;
  std::size_t cached_bytes_ = 0;
  std::vector<std::vector<std::shared_ptr<std::byte[]>>> free_lists_;
};

}  // namespace pullwire
