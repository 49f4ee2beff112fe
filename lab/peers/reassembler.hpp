// Rebuilds one gateway's messages from chunks that arrive in any order, and any number of times.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/interval_set.hpp"
#include "lab/peers/frames.hpp"

namespace pullwire::lab {

struct AssembledMessage {
  std::uint32_t index = 0;
  std::uint32_t size = 0;
  std::unique_ptr<std::byte[]> bytes;
  bool is_resent = false;
  /// As in ChunkHeader. `bytes` has room for the original, and `size` is what arrives.
  std::uint32_t saved_size = 0;

  std::span<std::byte> get_payload() const { return {bytes.get(), size + saved_size}; }
};

class Reassembler {
 public:
  explicit Reassembler(bool is_ordered) : is_ordered_(is_ordered) {}

  /// Stops waiting for the messages that `chunk` says will not come.
  /// Returns how many received bytes it discarded.
  std::uint64_t skip_messages(const ChunkHeader& chunk);
  /// Returns where the chunk's bytes belong, or nothing if they are not needed. The chunk must lie
  /// within `message_size`. Call `commit_chunk` once they are there.
  std::optional<std::span<std::byte>> locate_chunk(const ChunkHeader& chunk);
  /// Returns how many of the chunk's bytes were new.
  std::uint64_t commit_chunk(const ChunkHeader& chunk);
  /// Returns the next message to hand over. Call it until it returns nothing after each chunk.
  std::optional<AssembledMessage> pop_message();
  /// Returns the full size of the messages that have begun to arrive and are not popped yet.
  std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }

  void record_ack(const AckFrame& ack);
  /// Returns the ack of a message that the application has settled.
  std::optional<AckFrame> find_ack(std::uint32_t index) const;

 private:
  struct PartialMessage {
    AssembledMessage message;
    IntervalSet received;
    std::uint64_t received_bytes = 0;
  };

  bool is_ordered_;
  std::map<std::uint32_t, PartialMessage> partial_;
  std::uint64_t reserved_bytes_ = 0;
  std::uint32_t last_committed_index_ = 0;
  /// Skipped messages count as complete.
  IntervalSet complete_;
  IntervalSet settled_;
  IntervalSet rejected_;
};

}  // namespace pullwire::lab
