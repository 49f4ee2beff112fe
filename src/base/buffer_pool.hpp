// Reuse of message buffers, which saves the page faults of fresh allocations.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

namespace pullwire {

/// Owns uninitialised bytes. It may be destroyed without its pool.
class Buffer {
 public:
  std::span<std::byte> get_bytes() const { return {storage_.get(), storage_ ? size_ : 0}; }
  /// Keeps the bytes alive. The pool does not reuse a buffer that has another owner.
  std::shared_ptr<const void> share_ownership() const { return storage_; }

 private:
  friend class BufferPool;
  std::shared_ptr<std::byte[]> storage_;
  std::size_t size_ = 0;
};

/// Free lists by size class. Not thread-safe.
class BufferPool {
 public:
  explicit BufferPool(std::size_t max_cached_bytes) : max_cached_bytes_(max_cached_bytes) {}

  Buffer allocate_buffer(std::size_t size);
  void recycle_buffer(Buffer buffer);

 private:
  std::size_t max_cached_bytes_;
  std::size_t cached_bytes_ = 0;
  std::vector<std::vector<std::shared_ptr<std::byte[]>>> free_lists_;
};

}  // namespace pullwire
