// A message can reach the application before its connection has reported any age.
#include "receive/sender_clocks.hpp"

#include <gtest/gtest.h>

namespace pullwire::tool {
namespace {

class SenderClocksTest : public testing::Test {
 protected:
  static std::int64_t read_unix_time() {
    return std::chrono::system_clock::now().time_since_epoch() / 1ns;
  }

  /// Returns the time of a file that a sender whose clock is 1 h ahead wrote and sent 10 min ago.
  std::int64_t convert_version_time() {
    const std::int64_t send_time = read_unix_time() + 50min / 1ns;
    return clocks_.convert_version_time({"gw1", {}},
                                        {.version_time = send_time, .send_time = send_time});
  }

  void expect_true_age(std::int64_t version_time) const {
    EXPECT_LE(version_time, read_unix_time() - 10min / 1ns);
    EXPECT_GT(version_time, read_unix_time() - 15min / 1ns);
  }

  /// How many more readings of the statistics precede the sender's first report.
  int unreported_count_ = 0;
  SenderClocks clocks_{[this] {
    return std::vector{ConnectionStatistics{
        .peer_name = "gw1", .oldest_queued_age = unreported_count_-- > 0 ? 0min : 10min}};
  }};
};

TEST_F(SenderClocksTest, WaitsForTheFirstReport) {
  unreported_count_ = 1;
  expect_true_age(convert_version_time());
}

TEST_F(SenderClocksTest, MissingReportGivesNoBoundAndIsNotCached) {
  unreported_count_ = 1'000'000;
  EXPECT_EQ(convert_version_time(), 0);
  unreported_count_ = 0;
  expect_true_age(convert_version_time());
}

}  // namespace
}  // namespace pullwire::tool
