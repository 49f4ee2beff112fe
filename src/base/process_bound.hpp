// Tells an object of this process from the copy that `fork` made of its parent's.
#pragma once

#include <atomic>
#include <cstdint>

namespace pullwire {

[[gnu::constructor(101)]] void register_fork_counter();

/// In a child, the parent's threads do not exist and its mutexes may be locked for good. An
/// inherited object must therefore be neither used nor destroyed.
class ProcessBound {
 public:
  bool is_inherited() const { return generation_ != fork_count.load(std::memory_order_relaxed); }

 private:
  friend void register_fork_counter();

  // NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): it describes the process.
  static std::atomic<std::uint32_t> fork_count;
  std::uint32_t generation_ = fork_count.load(std::memory_order_relaxed);
};

}  // namespace pullwire
