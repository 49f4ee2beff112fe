#include "base/buffer_arena.hpp"

#include <gtest/gtest.h>

#include <random>

#include "base/buffer_pool.hpp"
#include "pullwire/types.hpp"

namespace pullwire {
namespace {

TEST(BufferArenaTest, LiveBuffersNeverOverlapAndFreedSpaceMerges) {
  const auto arena = std::make_shared<BufferArena>(1024_MiB);
  std::mt19937 generator(1);
  std::map<std::byte*, std::pair<std::size_t, std::shared_ptr<std::byte[]>>> live;
  for (int step = 0; step < 2000; ++step) {
    const std::size_t size = 1 + generator() % (generator() % 8 == 0 ? 4_MiB : 100_KiB);
    auto bytes = arena->allocate_bytes(size);
    const auto [entry, is_new] = live.try_emplace(bytes.get(), size, bytes);
    ASSERT_TRUE(is_new);
    ASSERT_TRUE(std::next(entry) == live.end() || bytes.get() + size <= std::next(entry)->first);
    ASSERT_TRUE(entry == live.begin() ||
                std::prev(entry)->first + std::prev(entry)->second.first <= bytes.get());
    if (live.size() > 200) {
      live.erase(std::next(live.begin(), generator() % live.size()));
    }
  }
  live.clear();
  const std::size_t mapped_size = arena->get_mapped_size();
  std::vector<std::shared_ptr<std::byte[]>> whole_regions;
  while (whole_regions.size() < mapped_size / 32_MiB) {
    whole_regions.push_back(arena->allocate_bytes(32_MiB));
  }
  EXPECT_EQ(arena->get_mapped_size(), mapped_size);
}

TEST(BufferArenaTest, RegionsBeyondTheSpareAreUnmapped) {
  const auto arena = std::make_shared<BufferArena>(1_MiB);
  std::vector buffers = {arena->allocate_bytes(32_MiB), arena->allocate_bytes(100_MiB)};
  EXPECT_EQ(arena->get_mapped_size(), 132_MiB);
  buffers.clear();
  EXPECT_EQ(arena->get_mapped_size(), 32_MiB);
}

TEST(BufferArenaTest, BufferOutlivesTheLastOtherOwnerOfItsArena) {
  const auto bytes = std::make_shared<BufferArena>(0)->allocate_bytes(10);
  bytes[9] = std::byte{7};
  EXPECT_EQ(bytes[9], std::byte{7});
}

TEST(BufferPoolTest, SmallBuffersUseTheArenaOnlyWhileMemoryIsShort) {
  const auto arena = std::make_shared<BufferArena>(64_MiB);
  BufferPool pool(arena);
  pool.recycle_buffer(pool.allocate_buffer(5_KiB));
  EXPECT_EQ(arena->get_mapped_size(), 0U);
  Buffer buffer = pool.allocate_buffer(5_KiB, true);
  EXPECT_EQ(arena->get_mapped_size() - arena->get_free_size(), 5_KiB);
  pool.recycle_buffer(std::move(buffer));
  EXPECT_EQ(arena->get_free_size(), arena->get_mapped_size());
}

}  // namespace
}  // namespace pullwire
