// A sender whose memory is reverted while no packet number shows it: the discarded run reaches the
// receiver only on path 0, and the reverted run only on path 1.
#include "receiver/session/outcome_log.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class HiddenRevertTest : public WorldTest {
 protected:
  /// The snapshot has a transmitted message without an outcome. The discarded run acknowledges it.
  void SetUp() override {
    add_gateways(1, {make_path(20ms, 100), make_path(20ms, 100)});
    config_.receipt_mode = ReceiptMode::database;
    start_world();
    snapshot_.emplace(config_).run_for(1s);
    for (World* world : {&*world_, &*snapshot_}) {
      world->get_senders()[0].send_message({.size = 100});
      world->run_for(5ms);
    }
    select_path(0);
    world_->run_for(10s);
    ASSERT_EQ(count_delivered(), 1U);
  }

  void TearDown() override {
    WorldTest::TearDown();
    world_.reset();
  }

  /// Cuts every other path.
  void select_path(std::optional<std::uint32_t> index) {
    world_->get_environment().get_fabric().set_filter([index](const Flow& flow) {
      return flow.path == index ? std::optional(Duration()) : std::nullopt;
    });
  }

  void expect_outcome_after_revert() {
    world_->revert_sender(0, *snapshot_, 1us);
    select_path(1);
    // The receiver's last acks of path 0 are lost.
    Fabric& fabric = world_->get_environment().get_fabric();
    fabric.set_max_return_size(0);
    world_->run_for(300ms);
    fabric.set_max_return_size(SIZE_MAX);
    world_->finish_work(10s);
    EXPECT_EQ(world_->get_environment().get_violation(), std::nullopt);
  }

  std::optional<World> snapshot_;
};

TEST_F(HiddenRevertTest, ConnectionIsAttached) {
  expect_outcome_after_revert();
}

TEST_F(HiddenRevertTest, ReceiverHasDetachedTheConnection) {
  select_path(std::nullopt);
  world_->restore_database(0, {});
  world_->run_for(3s);
  ASSERT_EQ(get_receiver().get_event_count(EventKind::disconnected), 1U);
  expect_outcome_after_revert();
}

TEST_F(HiddenRevertTest, DiscardedRunHasAttachedAgain) {
  world_->restore_database(0, {});
  world_->run_for(3s);
  ASSERT_EQ(get_receiver().get_event_count(EventKind::connected), 2U);
  expect_outcome_after_revert();
}

TEST_F(HiddenRevertTest, DiscardedRunHasSentManyStatuses) {
  world_->run_for(10min);
  expect_outcome_after_revert();
}

TEST(HiddenRevertLogTest, AcknowledgementAfterAGapIsDiscardedOnceTheGapIsFilled) {
  OutcomeLog log;
  log.append_run({{0, 1}});
  log.append_run({{2, 3}});
  std::array<std::byte, 1000> packet{};
  ByteWriter writer(packet);
  OutcomesFrame frame;
  log.write_runs(Instant(1s), writer, frame);
  // The discarded run has only the second outcome, and the reverted run only the first.
  log.acknowledge_later_runs({1, 2});
  log.handle_acknowledgement(Instant(1s), 0, 1s);
  EXPECT_EQ(log.get_first_index(), 0U);
  log.handle_acknowledgement(Instant(1s), 1, 1s);
  EXPECT_EQ(log.get_first_index(), 2U);
}

}  // namespace
}  // namespace pullwire::sim
