// A message ends the process of each member whose application gets it.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

/// The second parameter is whether the messages are ordered.
class FatalMessageTest : public WorldTest,
                         public testing::WithParamInterface<std::tuple<ReceiptMode, bool>> {
 protected:
  static constexpr std::uint32_t kMemberCount = 3;
  static constexpr std::uint32_t kGatewayCount = 8;
  static constexpr std::uint32_t kMaxDeliveryCount = 3;

  FatalMessageTest() {
    add_gateways(kGatewayCount, {make_path(20ms, 100)});
    config_.scenario.aggregators.count = kMemberCount;
    config_.scenario.aggregators.group = true;
    config_.receipt_mode = std::get<ReceiptMode>(GetParam());
    config_.has_one_database = true;
    config_.deployment.max_delivery_count = kMaxDeliveryCount;
    start_world();
  }

  void send_message(std::uint32_t gateway) {
    get_sender(gateway).send_message({.size = 100, .is_ordered = std::get<bool>(GetParam())});
  }

  void set_hold_time(Duration hold_time) {
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior().hold_time = {hold_time, hold_time};
    }
  }

  /// Returns the index of the member that has the first connection of gateway 0, if any has.
  std::optional<std::uint32_t> find_member_index() {
    const SenderHost& host = get_sender().get_host();
    const std::string name =
        host.get_core().get_statistics(host.read_clock()).connections.at(0).receiver_name;
    for (std::uint32_t index = 0; index < kMemberCount; ++index) {
      if (get_receiver(index).get_host().get_config().name == name) {
        return index;
      }
    }
    return std::nullopt;
  }

  /// Kills that member, and restarts it after 1 s.
  void crash_member() {
    if (const std::optional<std::uint32_t> index = find_member_index()) {
      world_->kill_receiver(*index);
      world_->get_environment().get_loop().schedule_after(
          1s, [this, index] { world_->start_receiver(*index); });
      ++crash_count_;
    }
  }

  /// All gateways send. Each of the first `fatal_count` hand-overs of one message causes a crash.
  Tag run_with_fatal_message(std::uint32_t fatal_count) {
    set_hold_time(5ms);
    const Tag tag = get_messages().size() + 2;
    for (int count = 0; count < 5; ++count) {
      send_message(0);
    }
    std::uint32_t handed_count = 0;
    for (Duration time{}; time < 20s; time += 1ms) {
      for (std::uint32_t gateway = 0; time % 100ms == 0ms && gateway < kGatewayCount; ++gateway) {
        send_message(gateway);
      }
      world_->run_for(1ms);
      if (std::exchange(handed_count, get_messages().at(tag).handed_count) != handed_count &&
          crash_count_ < fatal_count) {
        crash_member();
      }
    }
    return tag;
  }

  std::uint32_t crash_count_ = 0;
};

TEST_P(FatalMessageTest, OnlyThatMessageIsRejected) {
  const Tag tag = run_with_fatal_message(UINT32_MAX);
  EXPECT_EQ(get_messages()[tag].outcome, Outcome::rejected);
  // The latest crash of each other member does not count yet.
  EXPECT_GE(crash_count_, 3 + kMaxDeliveryCount);
  EXPECT_LE(crash_count_, 3 + kMaxDeliveryCount + kMemberCount - 1);
  world_->finish_work(1s);
  EXPECT_EQ(count_delivered(), get_messages().size() - 1);
}

TEST_P(FatalMessageTest, MessageThatSurvivesItsLastAttemptIsDelivered) {
  run_with_fatal_message(2 + kMaxDeliveryCount);
  EXPECT_EQ(crash_count_, 2 + kMaxDeliveryCount);
  world_->finish_work(1s);
  EXPECT_EQ(count_delivered(), get_messages().size());
}

TEST_P(FatalMessageTest, AttemptThatEndsInADeferralDoesNotCount) {
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.access_behavior().is_receiving = false;
  }
  send_message(0);
  for (std::uint32_t round = 0; round < 6 + kMaxDeliveryCount; ++round) {
    for (Duration time{}; time < 1500ms; time += 10ms) {
      for (ObservedReceiver& receiver : world_->get_receivers()) {
        DeliveryList deliveries;
        if (receiver.get_host().get_process().is_alive()) {
          receiver.get_host().receive_messages(1, deliveries);
        }
        for (std::unique_ptr<Delivery>& delivery : deliveries) {
          receiver.get_host().release_message(std::move(delivery), 1h);
        }
      }
      world_->run_for(10ms);
    }
    crash_member();
  }
  EXPECT_GT(crash_count_, 3 + kMaxDeliveryCount);
  for (ObservedReceiver& receiver : world_->get_receivers()) {
    receiver.access_behavior().is_receiving = true;
  }
  world_->finish_work(10s);
  EXPECT_EQ(count_delivered(), 1U);
}

TEST_P(FatalMessageTest, AttemptOfAMemberThatStillRunsDoesNotCount) {
  set_hold_time(200s);
  send_message(0);
  for (std::uint32_t round = 0; round < 6 + kMaxDeliveryCount; ++round) {
    world_->run_for(11s);
    Process& process = get_receiver(find_member_index().value()).get_host().get_process();
    process.pause();
    world_->run_for(4s);
    process.resume();
  }
  EXPECT_GT(get_messages().back().handed_count, 3 + kMaxDeliveryCount);
  set_hold_time(5ms);
  world_->run_for(200s);
  world_->finish_work(10s);
  EXPECT_EQ(count_delivered(), 1U);
}

INSTANTIATE_TEST_SUITE_P(Modes, FatalMessageTest,
                         testing::Combine(testing::Values(ReceiptMode::database,
                                                          ReceiptMode::transaction),
                                          testing::Bool()));

}  // namespace
}  // namespace pullwire::sim
