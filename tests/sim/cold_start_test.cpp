// Overload delays handshakes and attaches, and does not restart them.
#include "handshake/handshake_packet.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class ColdStartTest : public WorldTest {
 protected:
  /// The gateways are stopped.
  void start_group(std::uint32_t member_count, std::uint32_t gateway_count) {
    add_gateways(gateway_count, {make_path(20ms, 100)});
    config_.scenario.aggregators.count = member_count;
    config_.scenario.aggregators.group = true;
    config_.deployment.shard_count = 1;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
    start_world();
    for (std::uint32_t index = 0; index < gateway_count; ++index) {
      world_->close_sender(index);
    }
    world_->run_for(1s);
    world_->get_environment().get_fabric().set_observer(
        [this](const Flow&, lab::Direction, std::span<const std::byte> bytes, const lab::Transit&) {
          if (get_packet_kind(bytes) == PacketKind::handshake) {
            client_ids_.insert(parse_handshake_packet(bytes)->client_id);
          }
        });
  }

  std::set<std::uint64_t> client_ids_;
};

TEST_F(ColdStartTest, UnansweredHandshakeContinuesAfterItsTimeout) {
  start_group(2, 1);
  get_receiver(0).get_host().get_process().pause();
  get_receiver(1).get_host().get_process().pause();
  world_->start_sender(0);
  send_messages(0, 1, 100);
  world_->run_for(8s);
  EXPECT_GT(get_sender().get_event_count(EventKind::connect_failed), 4U);
  get_receiver(0).get_host().get_process().resume();
  get_receiver(1).get_host().get_process().resume();
  expect_all_delivered_once(2s);
  EXPECT_EQ(client_ids_.size(), 2U);
}

TEST_F(ColdStartTest, GatewayRunsFourHandshakesAtATime) {
  start_group(12, 1);
  world_->start_sender(0);
  world_->run_for(30ms);
  EXPECT_EQ(client_ids_.size(), 4U);
  world_->run_for(300ms);
  EXPECT_EQ(get_sender().get_event_count(EventKind::connected), 24U);
  EXPECT_EQ(get_sender().get_event_count(EventKind::connect_failed), 0U);
}

TEST_F(ColdStartTest, SilentMembersDoNotKeepTheSlots) {
  start_group(6, 1);
  for (std::uint32_t index = 0; index < 5; ++index) {
    world_->kill_receiver(index);
  }
  world_->start_sender(0);
  world_->run_for(400ms);
  EXPECT_EQ(get_receiver(5).get_event_count(EventKind::connected), 2U);
}

TEST_F(ColdStartTest, AttachesWaitForASlowStoreWhileTheirQueueMoves) {
  constexpr std::uint32_t kGatewayCount = 200;
  config_.scenario.aggregators.lane_count = 16;
  start_group(2, kGatewayCount);
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.get_host().set_extra_store_delay(1200ms);
  }
  for (std::uint32_t index = 0; index < kGatewayCount; ++index) {
    world_->start_sender(index);
  }
  world_->run_for(20s);
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    EXPECT_EQ(receiver.get_event_count(EventKind::connect_failed), 0U);
    receiver.get_host().set_extra_store_delay({});
  }
}

}  // namespace
}  // namespace pullwire::sim
