#include "lab/report/floor.hpp"

#include <gmock/gmock.h>

#include "tests/check/run_builder.hpp"

namespace pullwire::lab {
namespace {

using testing::ElementsAre;

/// Ten packets, which take 10 ms at 12 Mbit/s.
constexpr std::uint32_t kSize = 14'400;

/// Returns the floor of two messages that are due at t=0.
std::vector<std::int64_t> compute_floor(const std::vector<std::string>& overrides) {
  const std::vector<MessageRow> messages = {{.key = {.index = 0}, .size = kSize},
                                            {.key = {.index = 1}, .size = kSize}};
  return compute_floor_latencies(build_scenario(overrides), messages);
}

TEST(Floor, QueuesOrderedMessagesOnly) {
  EXPECT_THAT(compute_floor({}), ElementsAre(30 * kMs, 40 * kMs));
  EXPECT_THAT(compute_floor({"load.ordered=false"}), ElementsAre(30 * kMs, 30 * kMs));
}

TEST(Floor, UsesSlowerPathOnlyWhenItArrivesEarlier) {
  EXPECT_THAT(compute_floor({"gateways.0.paths=[{rtt_ms=20, mbit=12}, {rtt_ms=48, mbit=12}]"}),
              ElementsAre(30 * kMs, 37 * kMs));
}

TEST(Floor, UsesBackupOnlyDuringCut) {
  const std::string paths =
      "gateways.0.paths=[{rtt_ms=20, mbit=12}, {rtt_ms=24, mbit=12, backup=true}]";
  EXPECT_THAT(compute_floor({paths}), ElementsAre(30 * kMs, 40 * kMs));
  EXPECT_THAT(compute_floor({paths, "events=[{at_s=0, kind='cut_path'}]"}),
              ElementsAre(34 * kMs, 44 * kMs));
}

TEST(Floor, WaitsForOnlyPathToReturn) {
  EXPECT_THAT(compute_floor({"events=[{at_s=0, kind='cut_path', for_s=1}]"}),
              ElementsAre(1030 * kMs, 1040 * kMs));
  EXPECT_THAT(compute_floor({"events=[{at_s=0, kind='cut_path'}]"}), ElementsAre(kNoTime, kNoTime));
}

}  // namespace
}  // namespace pullwire::lab
