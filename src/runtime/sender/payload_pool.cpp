#include "runtime/sender/payload_pool.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr Duration kTrimInterval = 2s;
/// Up to this size, one allocation for the bytes and their owner costs less than the pool's lock.
constexpr std::size_t kMaxUnpooledSize = 8_KiB;

}  // namespace

SharedPayload PayloadPacker::copy_payload(std::span<const std::byte> bytes) {
  if (!block_ || free_bytes_.size() < bytes.size()) {
    block_ = std::make_shared_for_overwrite<Block>();
    free_bytes_ = *block_;
  }
  const std::span<std::byte> copy = free_bytes_.first(bytes.size());
  free_bytes_ = free_bytes_.subspan(bytes.size());
  std::ranges::copy(bytes, copy.begin());
  return {copy, block_};
}

struct PayloadPool::Owner {
  Owner(PayloadPool& owning_pool, std::size_t size) : pool(owning_pool) {
    const std::lock_guard lock(pool.mutex_);
    pool.was_used_ = true;
    buffer = pool.pool_.allocate_buffer(size);
  }
  Owner(const Owner&) = delete;
  Owner& operator=(const Owner&) = delete;
  ~Owner() {
    const std::lock_guard lock(pool.mutex_);
    pool.pool_.recycle_buffer(std::move(buffer));
  }

  PayloadPool& pool;
  Buffer buffer;
};

SharedPayload PayloadPool::copy_payload(std::span<const std::byte> bytes) {
  if (bytes.size() <= kMaxUnpooledSize) {
    auto storage = std::make_shared_for_overwrite<std::byte[]>(bytes.size());
    const std::span copy(storage.get(), bytes.size());
    std::ranges::copy(bytes, copy.begin());
    return {copy, std::move(storage)};
  }
  auto owner = std::make_shared<Owner>(*this, bytes.size());
  const std::span<std::byte> copy = owner->buffer.get_bytes();
  std::ranges::copy(bytes, copy.begin());
  return {copy, std::move(owner)};
}

void PayloadPool::trim_cache(Instant now) {
  if (now >= next_trim_time_) {
    const std::lock_guard lock(mutex_);
    next_trim_time_ = now + kTrimInterval;
    if (!std::exchange(was_used_, false)) {
      pool_ = make_pool();
    }
  }
}

}  // namespace pullwire
