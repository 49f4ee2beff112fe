// One end continues from a snapshot of its memory, its disk and its clock.
#include <gmock/gmock.h>

#include <numeric>

#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

/// A gateway and a receiver whose applications record what they see. Equal calls give equal states.
class Deployment final : public SenderApplication, public ReceiverApplication {
 public:
  explicit Deployment(const lab::Scenario& scenario)
      : environment(scenario, {}, {}),
        receiver(environment, make_durable_config(scenario), *this),
        sender(environment, make_sender_config(scenario, {}, 0), *this) {
    PW_CHECK(receiver.start_process() && sender.start_process());
  }

  void run_for(Duration duration) {
    environment.get_loop().run_until(environment.get_loop().get_time() + duration);
  }

  void send_messages(std::uint64_t first_tag, std::uint64_t count) {
    static const std::array<std::byte, 2000> payload{};
    for (std::uint64_t tag = first_tag; tag < first_tag + count; ++tag) {
      ids[tag] = *sender.access_core().submit_message(sender.read_clock(), 0, {payload}, {tag});
    }
  }

  void handle_start() override {}
  void handle_stop(StopCause /*cause*/) override { held.clear(); }
  void handle_completion(const Completion::Data& completion) override {
    EXPECT_EQ(completion.id, ids[completion.tag]);
    EXPECT_TRUE(outcomes.emplace(completion.tag, completion.outcome).second);
    sender.access_core().acknowledge_outcome(sender.read_clock(), 0, completion.id.sequence);
  }
  void handle_event(const Event& event) override {
    const bool is_at_receiver = event.peer_name == make_sender_name(0);
    ++(is_at_receiver ? receiver_events : sender_events)[event.kind];
    if (is_at_receiver && event.kind == EventKind::receipts_lost) {
      receiver.acknowledge_report(event);
    }
  }
  Duration process_messages() override {
    DeliveryList handed;
    receiver.receive_messages(256, handed, true);
    for (std::unique_ptr<Delivery>& delivery : handed) {
      flags[delivery->tag].push_back(delivery->is_redelivered);
      held.push_back(std::move(delivery));
    }
    for (auto& delivery : is_holding ? DeliveryList() : std::exchange(held, {})) {
      delivery->settle(Settlement::needs_receipt, Verdict::consumed);
      receiver.settle_message(std::move(delivery));
    }
    return environment.get_elapsed() + 1ms;
  }

  Environment environment;
  ReceiverHost receiver;
  SenderHost sender;
  /// These three are by tag.
  std::map<std::uint64_t, MessageId> ids;
  std::map<std::uint64_t, Outcome> outcomes;
  /// The flag of each hand-over.
  std::map<std::uint64_t, std::vector<bool>> flags;
  EventCounts sender_events;
  EventCounts receiver_events;
  bool is_holding = false;
  DeliveryList held;

 private:
  static ReceiverHostConfig make_durable_config(const lab::Scenario& scenario) {
    ReceiverHostConfig config = make_receiver_config(scenario, {}, 0);
    config.is_durable = true;
    return config;
  }
};

/// Each of `snapshots_` replays `original_` up to the time of the snapshot. The parameter is
/// whether the outbox is durable.
class RevertTest : public testing::TestWithParam<bool> {
 protected:
  RevertTest() {
    run_before_snapshot([](Deployment& deployment) {
      deployment.run_for(1s);
      deployment.send_messages(1, 10);
      deployment.run_for(1s);
    });
  }

  void run_before_snapshot(const std::function<void(Deployment&)>& step) {
    step(original_);
    std::ranges::for_each(snapshots_, step);
  }

  void revert_sender(std::size_t index = 0) { connect_hosts(snapshots_.at(index), original_); }
  void revert_receiver() { connect_hosts(original_, snapshots_[0]); }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 1ms) {
      sending_->run_for(1ms);
      receiving_->run_for(receiving_ == sending_ ? 0ms : 1ms);
    }
  }

  void send_one_by_one(std::uint64_t first_tag, std::uint64_t count) {
    for (std::uint64_t tag = first_tag; tag < first_tag + count; ++tag) {
      sending_->send_messages(tag, 1);
      run_for(100ms);
    }
  }

  void restart_receiver() {
    receiving_->receiver.kill_process();
    ASSERT_TRUE(receiving_->receiver.start_process());
  }

  void expect_delivered(std::uint64_t first_tag, std::uint64_t count) {
    run_for(3s);
    for (std::uint64_t tag = first_tag; tag < first_tag + count; ++tag) {
      ASSERT_THAT(sending_->outcomes, testing::Contains(testing::Pair(tag, Outcome::delivered)));
      ASSERT_EQ(receiving_->flags[tag].size(), 1U) << "tag " << tag;
    }
  }

  void expect_outbox_behind() {
    EXPECT_GE(sending_->sender_events[EventKind::outbox_behind], 1U);
    EXPECT_EQ(receiving_->receiver_events[EventKind::outbox_behind] != 0, GetParam());
    EXPECT_EQ(sending_->sender_events[EventKind::receipts_lost], 0U);
  }

  lab::Scenario scenario_{.durable = GetParam(), .gateways = {{.paths = {make_path(20ms, 100)}}}};
  Deployment original_{scenario_};
  std::array<Deployment, 2> snapshots_{Deployment(scenario_), Deployment(scenario_)};
  Deployment* sending_ = &original_;
  Deployment* receiving_ = &original_;

 private:
  static void forward_packets(Deployment& source, Deployment& target, Host& host) {
    source.environment.get_fabric().set_observer([&](const Flow& flow, lab::Direction /*direction*/,
                                                     std::span<const std::byte> bytes,
                                                     const lab::Transit& /*transit*/) {
      Packet* packet = target.environment.get_fabric().get_pool().allocate_packet();
      *packet = {
          flow, target.environment.get_loop().get_time() + 10ms, {bytes.begin(), bytes.end()}};
      host.accept_packet(packet);
    });
  }

  void connect_hosts(Deployment& sending, Deployment& receiving) {
    sending_ = &sending;
    receiving_ = &receiving;
    sending.receiver.kill_process();
    receiving.sender.kill_process();
    forward_packets(sending, receiving, receiving.receiver);
    forward_packets(receiving, sending, sending.sender);
  }
};

TEST_P(RevertTest, SenderFarBehindItsPacketNumbersLeavesTheSessionInOneRoundTrip) {
  send_one_by_one(11, 30);
  revert_sender();
  sending_->send_messages(101, 1);
  run_for(30ms);
  EXPECT_EQ(sending_->sender_events[EventKind::disconnected], 1U);
  expect_delivered(101, 1);
  expect_outbox_behind();
}

TEST_P(RevertTest, SenderPassesItsUsedPacketNumbersInOneBurst) {
  send_one_by_one(11, 1);
  revert_sender();
  sending_->send_messages(101, 20);
  expect_delivered(101, 20);
  expect_outbox_behind();
}

TEST_P(RevertTest, SenderGetsNoOutcomeOfADiscardedMessageThatIsStillHeld) {
  original_.is_holding = true;
  send_one_by_one(11, 3);
  revert_sender();
  send_one_by_one(101, 5);
  run_for(1s);
  original_.is_holding = false;
  expect_delivered(101, 5);
}

TEST_P(RevertTest, SenderAttachesToARestartedReceiverBeforeItSends) {
  send_one_by_one(11, 10);
  restart_receiver();
  revert_sender();
  run_for(8s);
  send_one_by_one(101, 20);
  expect_delivered(101, 20);
  expect_outbox_behind();
}

TEST_P(RevertTest, SenderTransmitsIntoASessionThatItsDiscardedRunHadReplaced) {
  restart_receiver();
  send_one_by_one(11, 10);
  revert_sender();
  run_for(7ms);
  sending_->send_messages(101, 5);
  expect_delivered(101, 5);
  expect_outbox_behind();
}

TEST_P(RevertTest, SenderTransmitsMoreThanItsDiscardedRunBeforeItAttaches) {
  send_one_by_one(11, 3);
  restart_receiver();
  revert_sender();
  sending_->send_messages(101, 5);
  expect_delivered(101, 5);
  expect_outbox_behind();
}

TEST_P(RevertTest, SenderIsRevertedToOneSnapshotTwice) {
  send_one_by_one(11, 10);
  for (const std::size_t index : {0, 1}) {
    revert_sender(index);
    run_for(index * 1ms);
    sending_->send_messages(101 + 100 * index, 5);
    expect_delivered(101 + 100 * index, 5);
  }
}

TEST_P(RevertTest, MessageThatWasPendingInTheSnapshotIsRepeatedOnlyWithItsFlag) {
  run_before_snapshot([](Deployment& deployment) { deployment.send_messages(0, 1); });
  send_one_by_one(11, 10);
  revert_sender();
  sending_->send_messages(101, 5);
  expect_delivered(101, 5);
  EXPECT_EQ(sending_->outcomes.at(0), Outcome::delivered);
  EXPECT_THAT(receiving_->flags[0], testing::ElementsAre(false, true));
}

TEST_P(RevertTest, MessageThatTheReceiverHeldInTheSnapshotIsNotRepeated) {
  run_before_snapshot([](Deployment& deployment) {
    deployment.is_holding = true;
    deployment.send_messages(11, 5);
    deployment.run_for(1s);
    deployment.is_holding = false;
  });
  send_one_by_one(16, 3);
  revert_sender();
  sending_->send_messages(101, 5);
  expect_delivered(101, 5);
  expect_delivered(11, 5);
}

TEST_P(RevertTest, OfflineBacklogOfTheSnapshotIsNotRepeated) {
  run_before_snapshot([](Deployment& deployment) {
    deployment.receiver.begin_drain();
    deployment.run_for(1s);
    deployment.send_messages(11, 5);
    deployment.run_for(6s);
  });
  ASSERT_TRUE(original_.receiver.start_process());
  expect_delivered(11, 5);
  send_one_by_one(16, 3);
  revert_sender();
  sending_->send_messages(101, 5);
  run_for(6s);
  expect_delivered(101, 5);
  expect_delivered(11, 5);
  expect_outbox_behind();
}

TEST_P(RevertTest, ReceiverReportsItsLostReceiptsAndTakesNewMessages) {
  send_one_by_one(11, 10);
  revert_receiver();
  sending_->send_messages(101, 10);
  expect_delivered(101, 10);
  EXPECT_EQ(sending_->sender_events[EventKind::receipts_lost], 1U);
  EXPECT_EQ(receiving_->receiver_events[EventKind::receipts_lost], 1U);
}

TEST_P(RevertTest, ReceiverGetsWhatItHadHandedOverAgainWithTheFlag) {
  original_.is_holding = true;
  send_one_by_one(11, 3);
  revert_receiver();
  expect_delivered(11, 3);
  EXPECT_THAT(receiving_->flags[11], testing::ElementsAre(true));
}

INSTANTIATE_TEST_SUITE_P(Outboxes, RevertTest, testing::Bool());

using LatePacketTest = WorldTest;

TEST_F(LatePacketTest, AnAckFromBeforeTheReplayWindowIsNoEvidenceOfARevert) {
  add_gateways(1, {make_path(2ms, 100), make_path(1400ms, 100)});
  config_.scenario.gateways[0].paths[0].loss = 0.15;
  config_.scenario.gateways[0].paths[1].backup = true;
  start_world();
  // The fast path loses each of its copies of an ack for the slow one.
  Fabric& fabric = world_->get_environment().get_fabric();
  std::vector<Duration> arrival_times;
  fabric.set_filter([&](const Flow& flow) {
    if (flow.path == 1) {
      arrival_times.push_back(get_elapsed() + 700ms);
    }
    const bool is_dropped =
        flow.path == 0 && std::ranges::any_of(arrival_times, [&](Duration time) {
          return get_elapsed() >= time && get_elapsed() < time + 2ms;
        });
    return is_dropped ? std::nullopt : std::optional(Duration());
  });
  for (int step = 0; step < 60'000; ++step) {
    send_messages(0, 1, 100);
    world_->run_for(250us);
  }
  fabric.set_filter({});
  expect_no_reconnect();
}

}  // namespace
}  // namespace pullwire::sim
