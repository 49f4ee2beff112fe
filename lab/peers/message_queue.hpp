// A TCP gateway's unacknowledged messages to one aggregator, and the order of their chunks.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "lab/peers/frames.hpp"
#include "pullwire/types.hpp"

namespace pullwire::lab {

/// Ordered messages leave first in, first out; unordered ones by shortest remainder.
class MessageQueue {
 public:
  MessageQueue(bool is_ordered, std::uint64_t capacity_bytes)
      : is_ordered_(is_ordered), capacity_bytes_(capacity_bytes) {}

  bool has_room(std::size_t size) const {
    return total_bytes_ + size <= capacity_bytes_ || messages_.empty();
  }
  /// Returns false if the message does not fit. `saved_size` is as in ChunkHeader.
  bool push_message(std::uint32_t index, const SharedPayload& payload,
                    std::uint32_t saved_size = 0);
  /// Forgets an acknowledged message. Returns false if it was not there.
  bool erase_message(std::uint32_t index);
  bool contains_message(std::uint32_t index) const { return messages_.contains(index); }
  /// Queues every message again from its start.
  void rewind_messages();

  /// Returns the next chunk to transmit.
  std::optional<ChunkHeader> peek_chunk() const;
  void pop_chunk();
  /// These two require that the chunk's message is in the queue.
  /// Returns `chunk` with the current `skipped_from`, `is_resent` and `saved_size`.
  ChunkHeader complete_header(ChunkHeader chunk) const;
  std::span<const std::byte> get_bytes(const ChunkHeader& chunk) const;
  /// Returns the unsent bytes that the receiver may need together with the next chunk: all of them
  /// if ordered, and otherwise the rest of its message.
  std::uint64_t get_backlog_bytes() const;

 private:
  struct Entry {
    SharedPayload payload;
    std::uint32_t saved_size = 0;
    std::uint32_t sent_bytes = 0;
    bool is_resent = false;

    std::uint32_t get_size() const { return static_cast<std::uint32_t>(payload.bytes.size()); }
    std::uint32_t get_remainder() const { return get_size() - sent_bytes; }
  };
  /// The remainder (0 if ordered), then the index.
  using Priority = std::pair<std::uint32_t, std::uint32_t>;

  Priority get_priority(std::uint32_t index, const Entry& entry) const {
    return {is_ordered_ ? 0 : entry.get_remainder(), index};
  }

  bool is_ordered_;
  std::uint64_t capacity_bytes_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t unsent_bytes_ = 0;
  std::map<std::uint32_t, Entry> messages_;
  std::set<Priority> unsent_;
};

}  // namespace pullwire::lab
