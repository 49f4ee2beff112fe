// A shared store hangs or fails, for all receivers or for one.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class StoreOutage : public WorldTest {
 protected:
  static constexpr std::uint32_t kMemberCount = 4;
  static constexpr std::uint32_t kGatewayCount = 12;

  StoreOutage() {
    for (std::uint32_t index = 0; index < kGatewayCount; ++index) {
      add_gateways(1, {make_path(5ms + index * 7ms, 100)});
    }
    config_.scenario.durable = true;
    config_.scenario.aggregators.count = kMemberCount;
    config_.scenario.aggregators.group = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
  }

  /// Lets each gateway send on each connection every 100 ms.
  void run_load(Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      for (ObservedSender& sender : world_->get_senders()) {
        for (std::uint32_t index = 0; index < kMemberCount; ++index) {
          sender.send_message({.size = 100, .aggregator = index});
        }
      }
      world_->run_for(100ms);
    }
  }

  void set_hung(std::uint32_t index, bool is_hung) {
    ReceiverHost& host = get_receiver(index).get_host();
    is_hung ? host.pause_store() : host.resume_store();
  }
  void set_all_hung(bool is_hung) {
    for (std::uint32_t index = 0; index < kMemberCount; ++index) {
      set_hung(index, is_hung);
    }
  }
  void set_refusing(bool is_refusing) {
    world_->get_store(0)->set_faults({.refusal = is_refusing ? 1.0 : 0.0});
  }

  std::uint64_t count_sender_events(EventKind kind) {
    std::uint64_t count = 0;
    for (ObservedSender& sender : world_->get_senders()) {
      count += sender.get_event_count(kind);
    }
    return count;
  }
  std::uint64_t count_handshakes() {
    std::uint64_t count = 0;
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      count += receiver.get_host().collect_statistics().handshakes;
    }
    return count;
  }

  void expect_no_move() {
    EXPECT_EQ(count_sender_events(EventKind::failed_over), 0U);
    EXPECT_EQ(count_handshakes(), kGatewayCount * kMemberCount);
  }
};

class StoreOutageOfAll : public StoreOutage,
                         public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(StoreOutageOfAll, KeepsEveryAttachment) {
  const auto [duration_ms, is_hang] = GetParam();
  start_world();
  // Each outage begins in another phase of the members' checks.
  for (int round = 0; round < 4; ++round) {
    run_load(2s);
    world_->run_for(47ms);
    is_hang ? set_all_hung(true) : set_refusing(true);
    run_load(duration_ms * 1ms);
    is_hang ? set_all_hung(false) : set_refusing(false);
  }
  run_load(3s);
  world_->finish_work(10s);
  expect_no_move();
  EXPECT_EQ(count_sender_events(EventKind::disconnected), 0U);
  EXPECT_LT(get_max_latency(), duration_ms * 1ms + 700ms);
}

INSTANTIATE_TEST_SUITE_P(Durations, StoreOutageOfAll,
                         testing::Combine(testing::Values(200, 400, 500, 600, 1500, 12000),
                                          testing::Bool()));

TEST_F(StoreOutage, MembersThatRecoverAtDifferentTimesKeepTheirConnections) {
  start_world();
  set_all_hung(true);
  world_->run_for(3s);
  for (std::uint32_t index = 0; index < kMemberCount; ++index) {
    set_hung(index, false);
    world_->run_for(500ms);
  }
  run_load(3s);
  expect_no_move();
}

TEST_F(StoreOutage, TheMessagesOfAnOutageCrossTheLinkDuringIt) {
  constexpr std::uint64_t kMessageSize = 50_KiB;
  constexpr std::uint64_t kRoundCount = 30;
  // A lagging application would get a sixteenth of this.
  config_.scenario.aggregators.memory_budget_bytes = 64_MiB;
  start_world();
  run_load(1s);
  set_all_hung(true);
  // A consumer waits for the same database.
  get_receiver().access_behavior().is_receiving = false;
  for (std::uint64_t round = 0; round < kRoundCount; ++round) {
    for (ObservedSender& sender : world_->get_senders()) {
      sender.send_message({.size = kMessageSize});
    }
    world_->run_for(100ms);
  }
  world_->run_for(500ms);
  EXPECT_GE(get_receiver().get_host().collect_statistics().unconsumed_bytes,
            kRoundCount * kGatewayCount * kMessageSize);
  set_all_hung(false);
  get_receiver().access_behavior().is_receiving = true;
  world_->finish_work(2s);
  expect_no_move();
}

TEST_F(StoreOutage, SendersDoNotPollWhileTheMembersRecover) {
  const auto count_packets = [&] {
    std::uint64_t count = 0;
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      count += receiver.get_host().collect_statistics().packets_received;
    }
    return count;
  };
  start_world();
  set_all_hung(true);
  world_->run_for(3s);
  const std::uint64_t packet_count = count_packets();
  set_hung(0, false);
  world_->run_for(1500ms);
  EXPECT_LE(count_packets() - packet_count, 3 * kGatewayCount * kMemberCount);
  set_all_hung(false);
}

TEST_F(StoreOutage, GatewaysThatStartDuringAnOutageMakeOneHandshakeForEachMember) {
  world_.emplace(config_);
  set_refusing(true);
  run_load(12s);
  set_refusing(false);
  run_load(2s);
  expect_no_move();
  EXPECT_LT(get_max_latency(), 13s);
}

TEST_F(StoreOutage, AMemberThatIsCutOffLosesItsIdleConnectionsToSeveralOthers) {
  start_world();
  set_hung(1, true);
  world_->run_for(1500ms);
  EXPECT_EQ(count_sender_events(EventKind::failed_over), kGatewayCount);
  for (const std::uint32_t index : {0, 2, 3}) {
    EXPECT_GT(get_receiver(index).get_event_count(EventKind::connected), kGatewayCount);
  }
  EXPECT_EQ(count_handshakes(), kGatewayCount * kMemberCount);
  set_hung(1, false);
}

TEST_F(StoreOutage, AGatewayThatStartsDoesNotWaitForAMemberThatIsCutOff) {
  start_world();
  world_->kill_sender(0);
  set_hung(1, true);
  world_->run_for(4s);
  const std::uint64_t failover_count = get_sender().get_event_count(EventKind::failed_over);
  world_->start_sender(0);
  world_->run_for(2s);
  EXPECT_EQ(get_sender().get_event_count(EventKind::failed_over), failover_count + 1);
  set_hung(1, false);
}

TEST_F(StoreOutage, AMemberThatStaysCutOffAfterAnOutageOfAllLosesItsConnections) {
  start_world();
  set_all_hung(true);
  world_->run_for(3s);
  set_all_hung(false);
  set_hung(1, true);
  world_->run_for(3s);
  EXPECT_EQ(count_sender_events(EventKind::failed_over), kGatewayCount);
  set_hung(1, false);
}

// Each transaction takes 2 s, as behind a late synchronous replica.
TEST_F(StoreOutage, AttachesFinishAlthoughTwoTransactionsExceedTheirTimeout) {
  config_.scenario.durable = false;
  config_.host_model.disk_delay = {1s, 1s};
  world_.emplace(config_);
  for (std::uint32_t index = 1; index < kGatewayCount; ++index) {
    world_->kill_sender(index);
  }
  world_->run_for(15s);
  for (std::uint32_t index = 1; index < kGatewayCount; ++index) {
    world_->start_sender(index);
    world_->run_for(300ms);
  }
  world_->run_for(5s);
  EXPECT_EQ(count_sender_events(EventKind::connect_failed), 0U);
  EXPECT_EQ(count_sender_events(EventKind::connected), kGatewayCount * kMemberCount);
}

/// The parameter is whether the standby is only a second address of the primary's name.
class StoreOutageWithStandby : public StoreOutage, public testing::WithParamInterface<bool> {
 protected:
  StoreOutageWithStandby() {
    config_.scenario.aggregators = {.standby = true};
    config_.deployment.hides_standbys = GetParam();
  }

  void set_both_hung(bool is_hung) {
    set_hung(0, is_hung);
    set_hung(1, is_hung);
  }
};

TEST_P(StoreOutageWithStandby, AnOutageOfBothKeepsEveryAttachment) {
  start_world();
  for (const bool is_hang : {false, true}) {
    is_hang ? set_both_hung(true) : set_refusing(true);
    run_steady_load(1s, 100);
    world_->run_for(9s);
    is_hang ? set_both_hung(false) : set_refusing(false);
    world_->run_for(5s);
  }
  EXPECT_EQ(count_delivered(), get_messages().size());
  expect_no_reconnect();
}

TEST_P(StoreOutageWithStandby, AReceiverThatIsCutOffLosesItsConnections) {
  start_world();
  ASSERT_NE(get_receiver(0).get_event_count(EventKind::connected), 0U);
  set_hung(0, true);
  run_steady_load(100ms, 100);
  world_->run_for(GetParam() ? 10s : 2s);
  EXPECT_EQ(count_delivered(), get_messages().size());
  set_hung(0, false);
}

INSTANTIATE_TEST_SUITE_P(HiddenStandby, StoreOutageWithStandby, testing::Bool());

TEST_F(StoreOutage, ALoneReceiverKeepsEveryAttachment) {
  config_.scenario.aggregators = {};
  start_world();
  set_refusing(true);
  run_steady_load(100ms, 100);
  world_->run_for(30s);
  set_refusing(false);
  world_->run_for(1s);
  EXPECT_EQ(count_delivered(), get_messages().size());
  expect_no_reconnect();
  // Each sender looks for another host behind a load balancer, at most every 5 s.
  EXPECT_GT(count_handshakes(), kGatewayCount);
  EXPECT_LE(count_handshakes(), 7 * kGatewayCount);
}

}  // namespace
}  // namespace pullwire::sim
