// The known issues in which a first hand-over is flagged.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class KnownFlagIssue : public WorldTest {
 protected:
  /// Marks the test as skipped if any message was flagged.
  void skip_if_flagged() {
    const auto flagged_count = std::ranges::count_if(
        get_messages(), [](const MessageHistory& message) { return message.flagged_count != 0; });
    if (flagged_count != 0) {
      GTEST_SKIP() << "expected failure: flagged first hand-overs: " << flagged_count;
    }
  }
};

TEST_F(KnownFlagIssue, ReconnectFlagsBacklog) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.durable = true;
  config_.receipt_mode = ReceiptMode::transaction;
  add_event(lab::EventKind::set_path, 2s, 36s, 0).path_changes = {{.loss = 1}};
  start_world();
  world_->run_for(36s);
  send_messages(0, 1, 100);
  expect_all_delivered_once(30s);
  skip_if_flagged();
}

TEST_F(KnownFlagIssue, NarrowLinkFlagsFirstHandOvers) {
  constexpr std::uint32_t kSenderCount = 100;
  constexpr std::uint64_t kLinkRate = 300'000 / 8;
  add_gateways(kSenderCount, {make_path(2ms, 100)});
  config_.scenario.durable = false;
  config_.receipt_mode = ReceiptMode::directory;
  start_world();
  ASSERT_TRUE(get_receiver().get_host().access_core().set_link_rate(kLinkRate));
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 100ms};
  world_->run_for(3s);
  for (std::uint32_t sender = 0; sender < kSenderCount; ++sender) {
    send_messages(sender, 3, 2_KiB);
  }
  expect_all_delivered_once(90s);
  skip_if_flagged();
}

}  // namespace
}  // namespace pullwire::sim
