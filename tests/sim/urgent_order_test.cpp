// The order of high-priority messages when a plain connection becomes a member of a group.
#include <numeric>

#include "tests/sim/group_deployment.hpp"

namespace pullwire::sim {
namespace {

/// The parameter is the number of restarts while both urgent lanes have messages.
class UrgentOrderTest : public testing::TestWithParam<int> {};

TEST_P(UrgentOrderTest, GroupSendsAfterThePendingMessagesOfAFormerPlainConnection) {
  GroupDeployment run({.durable = true, .gateways = {{.paths = {make_path(20ms, 10)}}}});
  const auto restart_sender = [&] {
    run.run_for(100ms);
    run.sender.kill_process();
    ASSERT_TRUE(run.sender.start_process());
  };
  std::vector<std::uint64_t> tags(20);
  std::iota(tags.begin(), tags.end(), 1);
  for (const std::uint64_t tag : std::span(tags).first(10)) {
    run.send_message(0, tag, Priority::high, 100'000);
  }
  run.sender.join_group();
  restart_sender();
  for (const std::uint64_t tag : std::span(tags).subspan(10)) {
    run.send_message(0, tag, Priority::high);
  }
  for (int count = 0; count < GetParam(); ++count) {
    restart_sender();
  }
  run.run_for(10s);
  EXPECT_EQ(run.handed_tags, tags);
}

INSTANTIATE_TEST_SUITE_P(Restarts, UrgentOrderTest, testing::Values(0, 1));

}  // namespace
}  // namespace pullwire::sim
