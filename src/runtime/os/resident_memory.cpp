#include "runtime/os/resident_memory.hpp"

namespace pullwire {

ResidentMemory::ResidentMemory(BufferArena& arena, MemoryLedger& memory,
                               std::uint64_t max_message_size)
    : arena_(arena), memory_(memory) {
  // A small load never waits for touched pages.
  memory_.set_resident_limit(8_MiB + 3 * max_message_size);
}

void ResidentMemory::expect_usage(std::uint64_t size) {
  expected_usage_ = size;
  check_usage();
}

bool ResidentMemory::needs_growth() const {
  const std::uint64_t limit = memory_.get_resident_limit();
  return limit < memory_.get_budget() &&
         std::max({2 * memory_.get_reserved(), memory_.get_refused_usage(),
                   expected_usage_.load()}) > limit;
}

void ResidentMemory::check_usage() {
  if (needs_growth() && !is_growing_.exchange(true)) {
    worker_.post_task([this] { grow_limit(); });
  }
}

void ResidentMemory::grow_limit() {
  // Small messages take no space in the arena, so its free space may already allow more. An
  // incomplete message may not have taken its space yet.
  const auto get_usable_bytes = [&] {
    return std::max(arena_.get_mapped_size(),
                    memory_.get_complete_bytes() + arena_.get_free_size());
  };
  const std::uint64_t limit = memory_.get_resident_limit();
  if (get_usable_bytes() < std::min(limit + limit / 8, memory_.get_budget())) {
    arena_.add_resident_region();
  }
  memory_.set_resident_limit(std::max(limit, get_usable_bytes()));
  is_growing_ = false;
  check_usage();
}

}  // namespace pullwire
