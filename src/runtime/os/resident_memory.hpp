// Keeps page faults off the I/O threads. See journal/resident-memory.md.
#pragma once

#include "base/buffer_arena.hpp"
#include "budget/memory_ledger.hpp"
#include "runtime/os/worker.hpp"

namespace pullwire {

/// The first touch of a huge page can take milliseconds, and a burst admits hundreds at once. So
/// a background thread touches pages ahead of their use, and admission waits for it. A receiver
/// that never needs its whole budget never maps it. Thread-safe.
class ResidentMemory {
 public:
  /// Both references must outlive the object.
  ResidentMemory(BufferArena& arena, MemoryLedger& memory, std::uint64_t max_message_size);

  /// Prepares at least `size` bytes even if they are not in use.
  void expect_usage(std::uint64_t size);
  /// Starts the background thread's work if half of the prepared memory is reserved. Cheap.
  void check_usage();
  void start() { worker_.start(); }
  void stop() { worker_.stop(); }

 private:
  bool needs_growth() const;
  void grow_limit();

  BufferArena& arena_;
  MemoryLedger& memory_;

  std::atomic<std::uint64_t> expected_usage_ = 0;
  std::atomic<bool> is_growing_ = false;
  Worker worker_{"pullwire-memory"};
};

}  // namespace pullwire
