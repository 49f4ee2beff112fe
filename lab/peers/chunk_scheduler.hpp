// Assigns the chunks of one gateway's messages for one aggregator to its subflows.
#pragma once

#include <deque>
#include <vector>

#include "lab/peers/message_queue.hpp"
#include "lab/peers/subflow.hpp"

namespace pullwire::lab {

/// With several subflows, each chunk takes the earliest estimated arrival, and one that TCP has
/// not acknowledged in time is reinjected on a subflow that is not stalled.
class ChunkScheduler {
 public:
  ChunkScheduler(MessageQueue queue, std::vector<Subflow> subflows)
      : queue_(std::move(queue)), subflows_(std::move(subflows)) {}
  // NOLINTNEXTLINE(performance-noexcept-move-constructor): moving a std::deque allocates.
  ChunkScheduler(ChunkScheduler&&) = default;

  /// Reconnects, reinjects and transmits what it can. Returns when to call again, or kNever.
  Instant transmit_chunks(Instant now);

  MessageQueue& get_queue() { return queue_; }
  std::span<Subflow> get_subflows() { return subflows_; }
  bool is_connected() const;

 private:
  struct Reinjection {
    SentChunk chunk;
    const Subflow* origin;
  };

  bool is_striped() const { return subflows_.size() > 1; }
  /// Returns true if an established subflow was lost.
  bool recover_subflows(Instant now);
  /// Stops tracking the chunks of acknowledged messages and returns the earliest deadline.
  Instant find_next_deadline();
  void collect_overdue_chunks(Instant now);
  void reinject_chunks(Instant now);
  /// Returns the subflow for a chunk of `length` bytes out of `backlog_bytes`, or null to wait.
  Subflow* select_subflow(std::uint32_t length, std::uint64_t backlog_bytes, Instant now);
  void write_chunk(Subflow& subflow, const ChunkHeader& chunk, Instant now);

  MessageQueue queue_;
  std::vector<Subflow> subflows_;
  std::deque<Reinjection> reinjections_;
};

}  // namespace pullwire::lab
