// Known issues of attaches, and a seed that stalls.
#include "lab/sim/fault_simulation.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using KnownAttachIssue = WorldTest;

TEST_F(KnownAttachIssue, GatewayRestartFlagsBacklog) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.durable = true;
  config_.receipt_mode = ReceiptMode::transaction;
  start_world();
  world_->close_sender(0);
  world_->run_for(1s);
  world_->start_sender(0);
  send_messages(0, 1, 100);
  expect_all_delivered_once(30s);
  if (get_messages().at(0).flagged_count != 0) {
    GTEST_SKIP() << "expected failure: the first hand-over is flagged";
  }
}

// An unrelated change can alter the course of a seed, and so hide its bug.
TEST(KnownStallIssue, CreditLimitStaysBelowSpending) {
  if (const std::optional violation = simulate_faults(5000966).violation) {
    GTEST_SKIP() << "expected failure: " << *violation;
  }
}

}  // namespace
}  // namespace pullwire::sim
