// What a backup uplink carries while the receiver refuses the sender.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

/// The receiver's store fails, so the receiver refuses each handshake.
class BackupUplinkTest : public WorldTest {
 protected:
  void start_refusals() {
    add_gateways(1, {make_path(20ms, 100), make_path(60ms, 100)});
    config_.scenario.gateways[0].paths[1].backup = true;
    config_.receipt_mode = ReceiptMode::transaction;
    start_world();
    world_->kill_sender(0);
    world_->get_store(0)->set_faults({.refusal = 1});
    world_->start_sender(0);
    world_->run_for(5s);
  }
};

TEST_F(BackupUplinkTest, RefusedSenderSendsNoHandshakeOverItsBackup) {
  start_refusals();
  const std::uint32_t initial_count = get_sender().get_event_count(EventKind::connect_failed);
  const std::uint64_t initial_bytes = get_offered_bytes(1);
  world_->run_for(60s);
  EXPECT_GT(get_sender().get_event_count(EventKind::connect_failed), initial_count + 10);
  EXPECT_LT(get_offered_bytes(1) - initial_bytes, 5000U);
  world_->get_store(0)->set_faults({});
}

TEST_F(BackupUplinkTest, RefusedSenderUsesItsBackupOnceTheOtherUplinkFails) {
  add_event(lab::EventKind::cut_path, 6s, std::nullopt);
  start_refusals();
  world_->get_store(0)->set_faults({});
  send_messages(0, 1, 100);
  expect_all_delivered_once(5s);
}

}  // namespace
}  // namespace pullwire::sim
