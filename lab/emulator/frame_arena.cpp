#include "lab/emulator/frame_arena.hpp"

namespace pullwire::lab {
namespace {

constexpr std::size_t kChunkSize = 512 << 10;
constexpr std::size_t kAlignment = 64;

}  // namespace

FrameArena::FrameArena(std::size_t initial_bytes) {
  for (std::size_t size = 0; size <= initial_bytes; size += kChunkSize) {
    free_chunks_.push_back(chunks_.emplace_back(kChunkSize).data());
  }
}

std::span<std::byte> FrameArena::get_free_space() {
  if (!current_ || used_size_ + kMaxFrameSize > kChunkSize) {
    current_.reset(take_chunk(), [this](std::byte* chunk) {
      const std::lock_guard lock(free_mutex_);
      free_chunks_.push_back(chunk);
    });
    used_size_ = 0;
  }
  return {current_.get() + used_size_, kMaxFrameSize};
}

const std::shared_ptr<std::byte>& FrameArena::commit_frame(std::size_t size) {
  used_size_ += (size + kAlignment - 1) / kAlignment * kAlignment;
  return current_;
}

std::byte* FrameArena::take_chunk() {
  const std::lock_guard lock(free_mutex_);
  if (free_chunks_.empty()) {
    return chunks_.emplace_back(kChunkSize).data();
  }
  std::byte* chunk = free_chunks_.back();
  free_chunks_.pop_back();
  return chunk;
}

}  // namespace pullwire::lab
