#include "runtime/os/resident_memory.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

TEST(ResidentMemoryTest, SmallLoadMapsNothing) {
  BufferArena arena(256_MiB);
  MemoryLedger memory(256_MiB, 4_MiB);
  ResidentMemory resident_memory(arena, memory, 4_MiB);
  ASSERT_TRUE(memory.try_reserve_unscheduled(4_MiB));
  resident_memory.check_usage();
  resident_memory.stop();
  EXPECT_EQ(arena.get_mapped_size(), 0U);
}

TEST(ResidentMemoryTest, RefusedReservationSucceedsOnceItsPagesAreTouched) {
  BufferArena arena(256_MiB);
  MemoryLedger memory(256_MiB, 1_MiB);
  ResidentMemory resident_memory(arena, memory, 1_MiB);
  ASSERT_FALSE(memory.try_reserve_scheduled(60_MiB));
  resident_memory.check_usage();
  while (!memory.try_reserve_scheduled(60_MiB)) {
    std::this_thread::sleep_for(1ms);
  }
  resident_memory.check_usage();
  while (memory.get_resident_limit() < 120_MiB) {
    std::this_thread::sleep_for(1ms);
  }
  resident_memory.stop();
  // The reservation has no buffer yet, and must not count on top of the free space.
  EXPECT_LE(memory.get_resident_limit(), arena.get_mapped_size());
}

}  // namespace
}  // namespace pullwire
