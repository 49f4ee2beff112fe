#include "receiver/position_comparison.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

TEST(PositionComparisonTest, NewStreamIsNotReportedBelowTheEvictionHorizon) {
  SenderRecord sender;
  sender.identity = std::make_shared<SenderIdentity>();
  sender.horizon.end_index = 50;
  AttachRequest request;
  request.streams.push_back({.sequences = {0, 1}});
  EXPECT_EQ(compare_positions(sender, request, {}).min_stream_index, 50U);
}

}  // namespace
}  // namespace pullwire
