#include "wire/stream_id.hpp"

#include <gtest/gtest.h>

#include "lab/fake_crypto/fake_random.hpp"

namespace pullwire {
namespace {

TEST(StreamIdTest, IsRandomAroundItsMarker) {
  FakeRandom random(1);
  const std::string first = to_string(draw_stream_id(random));
  const std::string second = to_string(draw_stream_id(random));
  EXPECT_EQ(first.substr(16, 8), "70777500");
  EXPECT_NE(first.substr(0, 16), second.substr(0, 16));
  EXPECT_NE(first.substr(24), second.substr(24));
}

}  // namespace
}  // namespace pullwire
