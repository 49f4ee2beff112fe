// Memory for the frames that a TUN device returns.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

namespace pullwire::lab {

/// Frames are read back to back into large chunks, so a packet is copied once into the emulator and
/// once out of it. A chunk is reused when no packet refers to it. One thread allocates, any thread
/// releases, and the arena outlives every reference.
class FrameArena {
 public:
  /// The offload header and the largest IP packet.
  static constexpr std::size_t kMaxFrameSize = 65'600;

  /// Faults in `initial_bytes` now, so that the run does not wait for them.
  explicit FrameArena(std::size_t initial_bytes);

  /// Returns kMaxFrameSize bytes to read the next frame into.
  std::span<std::byte> get_free_space();
  /// Keeps the first `size` bytes of the free space for as long as the result is held.
  const std::shared_ptr<std::byte>& commit_frame(std::size_t size);

 private:
  std::byte* take_chunk();

  std::vector<std::vector<std::byte>> chunks_;
  std::mutex free_mutex_;
  std::vector<std::byte*> free_chunks_;
  std::shared_ptr<std::byte> current_;
  std::size_t used_size_ = 0;
};

}  // namespace pullwire::lab
