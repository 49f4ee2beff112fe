// What resets and trimmed packets, which carry no authentication tag, can and cannot cause.
#include "handshake/session_reset.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kRoundTripTime = 100ms;

class UnauthenticatedPacketTest : public WorldTest {
 protected:
  void SetUp() override {
    add_gateways(1, {make_path(kRoundTripTime, 100)});
    start_world();
    send_messages(0, 1, 100);
    world_->run_for(3s);
  }

  Fabric& get_fabric() { return world_->get_environment().get_fabric(); }

  /// Sends a message, and holds back its first packet for 10 s. Returns a copy of that packet.
  Packet* intercept_packet() {
    Packet* copy = get_fabric().get_pool().allocate_packet();
    copy->bytes.clear();
    get_fabric().set_filter([&](const Flow& /*flow*/) { return copy->bytes.empty() ? 10s : 0s; });
    get_fabric().set_observer([&](const Flow& flow, lab::Direction /*direction*/,
                                  std::span<const std::byte> bytes, const lab::Transit& transit) {
      if (copy->bytes.empty()) {
        copy->flow = flow;
        copy->arrival = transit.arrival - 10s;
        copy->bytes.assign(bytes.begin(), bytes.end());
      }
    });
    send_messages(0, 1, 500);
    world_->run_for(1ms);
    get_fabric().set_filter({});
    get_fabric().set_observer({});
    EXPECT_GT(copy->bytes.size(), 500U);
    return copy;
  }

  void deliver_trimmed_packet(std::uint32_t binding_offset) {
    Packet* packet = intercept_packet();
    packet->bytes.resize(lab::kTrimmedPayloadSize);
    packet->flow.binding += binding_offset;
    get_receiver().get_host().accept_packet(packet);
    world_->run_for(kRoundTripTime + 2ms);
  }
};

TEST_F(UnauthenticatedPacketTest, ATrimmedPacketIsKnownAsLostAfterOneRoundTrip) {
  const std::uint64_t lost_count = get_path(0).lost_packets;
  deliver_trimmed_packet(0);
  EXPECT_EQ(get_statistics().trimmed_packets, 1U);
  EXPECT_EQ(get_path(0).lost_packets, lost_count + 1);
}

TEST_F(UnauthenticatedPacketTest, ATrimmedPacketFromAnotherAddressIsIgnored) {
  const std::uint64_t lost_count = get_path(0).lost_packets;
  deliver_trimmed_packet(1);
  EXPECT_EQ(get_statistics().trimmed_packets, 0U);
  EXPECT_EQ(get_statistics().invalid_packets, 1U);
  EXPECT_EQ(get_path(0).lost_packets, lost_count);
}

TEST_F(UnauthenticatedPacketTest, AResetWithoutTheTokenEndsNoSession) {
  Packet* packet = intercept_packet();
  const Duration interception_time = get_elapsed();
  world_->run_for(3s);
  packet->arrival += get_elapsed() - interception_time;
  packet->bytes.resize(kResetSize);
  packet->bytes[0] = static_cast<std::byte>(PacketKind::reset_hint);
  get_sender().get_host().accept_packet(packet);
  world_->run_for(3s);
  expect_no_reconnect();
}

TEST_F(UnauthenticatedPacketTest, ARestartedReceiverEndsTheSessionInOneRoundTrip) {
  world_->kill_receiver(0);
  world_->start_receiver(0);
  send_messages(0, 1, 100);
  world_->run_for(kRoundTripTime + 5ms);
  EXPECT_EQ(get_sender().get_event_count(EventKind::disconnected), 1U);
}

}  // namespace
}  // namespace pullwire::sim
