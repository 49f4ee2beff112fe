#include "sender/session/control_allowance.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr Instant kStart(1h);

TEST(ControlAllowanceTest, AllowsFourPacketsAtOnceAndThenOnePerInterval) {
  ControlAllowance allowance;
  for (int count = 0; count < 4; ++count) {
    EXPECT_LE(allowance.get_send_time(1s), kStart);
    allowance.count_packet(kStart, 1s);
  }
  EXPECT_EQ(allowance.get_send_time(1s), kStart + 1s);
  allowance.change_interval(kStart, 1s, 250ms);
  EXPECT_EQ(allowance.get_send_time(250ms), kStart + 250ms);
  allowance.change_interval(kStart, 250ms, 0s);
  EXPECT_EQ(allowance.get_send_time(0s), kStart);
}

}  // namespace
}  // namespace pullwire
