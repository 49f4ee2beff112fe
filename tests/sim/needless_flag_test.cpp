// Situations in which no first hand-over may be flagged.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class NeedlessFlagTest : public WorldTest {
 protected:
  static constexpr std::uint32_t kSenderCount = 100;

  /// The receiver imposes a control interval of 4 s.
  void start_narrow_link() {
    add_gateways(kSenderCount, {make_path(2ms, 100)});
    start_world();
    ASSERT_TRUE(get_receiver().get_host().access_core().set_link_rate(300'000 / 8));
  }

  std::ptrdiff_t count_flagged_messages() const {
    return std::ranges::count_if(
        get_messages(), [](const MessageHistory& message) { return message.flagged_count != 0; });
  }
};

TEST_F(NeedlessFlagTest, ReconnectAfterALongOutageFlagsNothing) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.durable = true;
  config_.receipt_mode = ReceiptMode::transaction;
  add_event(lab::EventKind::set_path, 2s, 36s, 0).path_changes = {{.loss = 1}};
  start_world();
  world_->run_for(36s);
  send_messages(0, 1, 100);
  expect_all_delivered_once(30s);
  EXPECT_EQ(count_flagged_messages(), 0);
}

TEST_F(NeedlessFlagTest, GatewayRestartFlagsNothing) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.durable = true;
  config_.receipt_mode = ReceiptMode::transaction;
  start_world();
  for (int start_count = 0; start_count < 40; ++start_count) {
    world_->close_sender(0);
    world_->run_for(1s);
    world_->start_sender(0);
    send_messages(0, 1, 100);
    expect_all_delivered_once(30s);
    world_->run_for(100ms);
  }
  EXPECT_EQ(count_flagged_messages(), 0);
}

TEST_F(NeedlessFlagTest, ReceiverWithADirectoryFlagsOnlyWhatWasStoredBeforeItsStart) {
  add_gateways(1, {make_path(20ms, 100)});
  config_.scenario.durable = true;
  config_.receipt_mode = ReceiptMode::directory;
  add_event(lab::EventKind::set_path, 2s, 3s, 0).path_changes = {{.loss = 1}};
  start_world();
  get_receiver().get_host().begin_drain(10s);
  world_->run_for(1100ms);
  send_messages(0, 1, 100);
  world_->run_for(100ms);
  world_->start_receiver(0);
  world_->run_for(2s);
  send_messages(0, 1, 100);
  expect_all_delivered_once(30s);
  EXPECT_EQ(get_messages()[0].flagged_count, 1U);
  EXPECT_EQ(get_messages()[1].flagged_count, 0U);
}

TEST_F(NeedlessFlagTest, NarrowLinkFlagsNothing) {
  config_.scenario.durable = false;
  config_.receipt_mode = ReceiptMode::directory;
  start_narrow_link();
  get_receiver().access_behavior() = {.batch_size = 1, .batch_interval = 100ms};
  world_->run_for(3s);
  for (std::uint32_t sender = 0; sender < kSenderCount; ++sender) {
    send_messages(sender, 3, 2_KiB);
  }
  expect_all_delivered_once(90s);
  EXPECT_EQ(count_flagged_messages(), 0);
}

TEST_F(NeedlessFlagTest, NextStartWaitsOutAnExtendedLeaseBeforeAnotherStore) {
  config_.scenario.durable = true;
  config_.receipt_mode = ReceiptMode::memory;
  start_narrow_link();
  get_receiver().access_behavior().is_receiving = false;
  send_messages(0, 1, 100);
  world_->run_for(12s);
  world_->kill_sender(0);
  world_->kill_receiver(0);
  get_receiver().access_behavior().is_receiving = true;
  world_->start_receiver(0);
  world_->start_sender(0);
  world_->run_for(10s);
  EXPECT_EQ(get_messages()[0].handed_count, 0U);
  expect_all_delivered_once(1s);
}

}  // namespace
}  // namespace pullwire::sim
