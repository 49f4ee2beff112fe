#include "wire/stream_id.hpp"

#include <gtest/gtest.h>

#include "lab/sim/random_source.hpp"

namespace pullwire::sim {
namespace {

TEST(StreamIdTest, HoldsItsStartTime) {
  SeededSource random(1, {});
  const StreamId id = draw_stream_id(random, WallTime(0x0102030405 * 10ms + 9ms));
  EXPECT_EQ(to_string(id).substr(16), "7077740102030405");
  EXPECT_EQ(get_start_tick(id), 0x0102030405U);
}

TEST(StreamIdTest, IdsOfOneInstantDiffer) {
  SeededSource random(2, {});
  EXPECT_NE(draw_stream_id(random, {}), draw_stream_id(random, {}));
}

TEST(StreamIdTest, TimeBefore1970IsTheFirstTick) {
  SeededSource random(3, {});
  EXPECT_EQ(to_string(draw_stream_id(random, WallTime(-1h))).substr(16), "7077740000000001");
}

TEST(StreamIdTest, EntirelyRandomIdHasNoStartTime) {
  SeededSource random(4, {});
  for (int draw = 0; draw < 1000; ++draw) {
    EXPECT_EQ(get_start_tick(random.draw_value<StreamId>()), 0U);
  }
}

}  // namespace
}  // namespace pullwire::sim
