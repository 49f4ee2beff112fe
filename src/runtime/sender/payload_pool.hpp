// A sender's copies of payloads.
#pragma once

#include <mutex>

#include "base/buffer_pool.hpp"
#include "base/time.hpp"
#include "store/outbox/outbox_store.hpp"

namespace pullwire {

/// Copies tiny payloads into shared blocks. Not thread-safe.
class PayloadPacker {
 public:
  static constexpr std::size_t kMaxSize = kMinMessageCharge / 4;

  /// Requires at most kMaxSize bytes.
  SharedPayload copy_payload(std::span<const std::byte> bytes);

 private:
  /// A message that keeps a block alive by itself is charged as much against `send_buffer`.
  using Block = std::array<std::byte, kMinMessageCharge>;

  std::shared_ptr<Block> block_;
  std::span<std::byte> free_bytes_;
};

/// Thread-safe. Outlives the payloads that it returns.
class PayloadPool {
 public:
  /// Copies outside the pool's lock. The buffer returns to the pool with the last owner.
  SharedPayload copy_payload(std::span<const std::byte> bytes);
  /// Frees the cached buffers if none was needed for a while.
  /// Calls of this method must not overlap.
  void trim_cache(Instant now);

 private:
  struct Owner;
  static BufferPool make_pool() { return BufferPool(std::make_shared<BufferArena>(16_MiB)); }

  std::mutex mutex_;
  BufferPool pool_ = make_pool();
  bool was_used_ = false;
  Instant next_trim_time_;
};

}  // namespace pullwire
