#include "base/datagram.hpp"

#include <algorithm>

namespace pullwire {
namespace {

// Limits of one UDP_SEGMENT send on every kernel since 4.18.
constexpr std::size_t kMaxSegmentCount = 64;
constexpr std::size_t kMaxBatchSize = 65'000;

}  // namespace

std::span<std::byte> TransmitQueue::reserve_datagram(std::size_t capacity) {
  if (storage_.size() < used_size_ + capacity) {
    storage_.resize(2 * (used_size_ + capacity));
  }
  return std::span(storage_).subspan(used_size_, capacity);
}

void TransmitQueue::commit_datagram(const Route& route, std::size_t size, bool is_separate) {
  Transmit* last = is_last_open_ && !is_separate ? &transmits_.back() : nullptr;
  if (last != nullptr && size <= last->segment_size && last->size + size <= kMaxBatchSize &&
      last->size < kMaxSegmentCount * last->segment_size && last->route == route) {
    last->size += size;
    is_last_open_ = size == last->segment_size;
  } else {
    transmits_.push_back({route, used_size_, size, size});
    is_last_open_ = !is_separate;
  }
  used_size_ += size;
}

void TransmitQueue::push_datagram(const Route& route, std::span<const std::byte> bytes) {
  std::ranges::copy(bytes, reserve_datagram(bytes.size()).begin());
  commit_datagram(route, bytes.size());
}

void TransmitQueue::move_datagrams(TransmitQueue& source) {
  for (const Transmit& transmit : source.transmits_) {
    const std::span<const std::byte> bytes = source.get_bytes(transmit);
    for (std::size_t offset = 0; offset < bytes.size(); offset += transmit.segment_size) {
      push_datagram(transmit.route,
                    bytes.subspan(offset, std::min(transmit.segment_size, bytes.size() - offset)));
    }
  }
  source.clear();
}

void TransmitQueue::clear() {
  used_size_ = 0;
  transmits_.clear();
  is_last_open_ = false;
}

}  // namespace pullwire
