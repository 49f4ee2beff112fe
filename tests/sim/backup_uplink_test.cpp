// What the uplinks carry, a backup above all, while a gateway cannot deliver.
#include "sender/handshake_queue.hpp"
#include "tests/sim/idle_traffic_fixture.hpp"

namespace pullwire::sim {
namespace {

enum class Failure : std::uint8_t { refused, unreachable, store_down };

struct FailureCase {
  Failure failure;
  std::uint32_t member_count;
  /// The first members fail.
  std::uint32_t failed_count;
  std::uint32_t lane_count = 0;
};

class BackupUplinkTest : public IdleTrafficFixture,
                         public testing::WithParamInterface<FailureCase> {
 protected:
  /// The backup is the faster uplink, so it would win a race of the hellos.
  void start_failure() {
    use_group(GetParam().member_count);
    config_.scenario.aggregators.lane_count = GetParam().lane_count;
    add_gateway_with_backup(10ms);
    config_.deployment.uses_tcp = true;
    start_world();
    world_->kill_sender(0);
    set_failure(true);
    world_->start_sender(0);
  }

  void set_failure(bool is_failing) {
    for (std::uint32_t index = 0; index < GetParam().failed_count; ++index) {
      if (GetParam().failure == Failure::refused) {
        get_receiver(index).get_host().set_admission(
            is_failing ? Error{ErrorCode::authentication, "the name is not allowed"} : Status());
      } else if (GetParam().failure == Failure::store_down) {
        world_->get_store(index)->set_faults({.refusal = is_failing ? 1.0 : 0.0});
      } else if (is_failing) {
        world_->kill_receiver(index);
      } else {
        world_->start_receiver(index);
      }
    }
  }

  void expect_recovery_within(Duration timeout) {
    set_failure(false);
    send_messages(0, 1, 100);
    expect_all_delivered_once(timeout);
  }
};

TEST_P(BackupUplinkTest, BackupStaysWithinItsBudget) {
  start_failure();
  world_->run_for(30s);
  EXPECT_LE(measure_traffic(5min).backup, kMaxMonthlyBackupBytes);
  EXPECT_GT(get_sender().get_event_count(EventKind::connect_failed), 0U);
  expect_recovery_within(10s);
}

TEST_P(BackupUplinkTest, WaitingMessageRaisesTheBackupsTrafficOnlyAtFirst) {
  start_failure();
  send_messages(0, 1, 100);
  world_->run_for(20min);
  EXPECT_LE(measure_traffic(5min).backup, 2 * kMaxMonthlyBackupBytes);
  expect_recovery_within(30s);
}

TEST_P(BackupUplinkTest, BackupTakesOverOnceTheOtherUplinkFails) {
  add_event(lab::EventKind::cut_path, 60s, std::nullopt);
  start_failure();
  world_->run_for(60s);
  expect_recovery_within(20s);
}

INSTANTIATE_TEST_SUITE_P(
    Failures, BackupUplinkTest,
    testing::Values(FailureCase{Failure::refused, 1, 1}, FailureCase{Failure::refused, 4, 4},
                    FailureCase{Failure::refused, 4, 1}, FailureCase{Failure::unreachable, 1, 1},
                    FailureCase{Failure::unreachable, 4, 4},
                    FailureCase{Failure::unreachable, 4, 1}, FailureCase{Failure::store_down, 1, 1},
                    FailureCase{Failure::store_down, 4, 4}, FailureCase{Failure::refused, 4, 4, 8},
                    FailureCase{Failure::unreachable, 4, 4, 8},
                    FailureCase{Failure::store_down, 4, 4, 8}));

using LongFailureTest = BackupUplinkTest;

TEST_P(LongFailureTest, AllUplinksApproachTheBudgetOfAnIdleGateway) {
  start_failure();
  world_->run_for(3h);
  EXPECT_LE(measure_traffic(1h).total, kMaxMonthlyBytes);
  expect_recovery_within(90s);
}

INSTANTIATE_TEST_SUITE_P(Failures, LongFailureTest,
                         testing::Values(FailureCase{Failure::refused, 1, 1},
                                         FailureCase{Failure::unreachable, 2, 2}));

TEST(HandshakeQueueTest, ClientsThatPollRarelyTakeTurnsOnABackup) {
  IdleBudget budget;
  HandshakeQueue queue(true);
  std::array<int, 3> turn_counts{};
  // Each round asks the receivers in the same order, as a lane at a draining member does.
  for (Instant round_time; round_time < Instant() + 30min; round_time += 64s) {
    for (int& turn_count : turn_counts) {
      if (queue.take_turn(round_time, {&turn_count, {}})) {
        queue.add_bytes(round_time, budget, 1000);
        ++turn_count;
      }
    }
  }
  EXPECT_GE(std::ranges::min(turn_counts), 9);
}

/// The parameter is the length of the receivers' outage in seconds.
class DistantBackupTest : public IdleTrafficFixture, public testing::WithParamInterface<int> {};

TEST_P(DistantBackupTest, IdleSenderConnectsWithItsFirstAnsweredProbe) {
  add_gateways(1, {make_path(2s, 100)});
  config_.scenario.gateways[0].paths[0].backup = true;
  use_group(1);
  config_.scenario.aggregators.standby = true;
  start_world();
  world_->kill_sender(0);
  world_->kill_receiver(0);
  world_->kill_receiver(1);
  world_->start_sender(0);
  world_->run_for(std::chrono::seconds(GetParam()));
  const auto count_connects = [&] {
    return get_sender().get_event_count(EventKind::connected) +
           get_sender().get_event_count(EventKind::failed_over);
  };
  const std::uint32_t initial_count = count_connects();
  world_->start_receiver(0);
  world_->start_receiver(1);
  // One turn and one handshake. A wasted turn adds 5 s.
  world_->run_for(19s);
  EXPECT_GT(count_connects(), initial_count);
}

INSTANTIATE_TEST_SUITE_P(Outages, DistantBackupTest, testing::Range(60, 140, 10));

/// The receiver's store fails, so the receiver refuses each handshake.
class ShortRefusalTest : public WorldTest {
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

TEST_F(ShortRefusalTest, RefusedSenderSendsNoHandshakeOverItsBackup) {
  start_refusals();
  const std::uint32_t initial_count = get_sender().get_event_count(EventKind::connect_failed);
  const std::uint64_t initial_bytes = get_offered_bytes(1);
  world_->run_for(60s);
  EXPECT_GT(get_sender().get_event_count(EventKind::connect_failed), initial_count + 10);
  EXPECT_LT(get_offered_bytes(1) - initial_bytes, 5000U);
  world_->get_store(0)->set_faults({});
}

TEST_F(ShortRefusalTest, RefusedSenderUsesItsBackupOnceTheOtherUplinkFails) {
  add_event(lab::EventKind::cut_path, 6s, std::nullopt);
  start_refusals();
  world_->get_store(0)->set_faults({});
  send_messages(0, 1, 100);
  expect_all_delivered_once(5s);
}

TEST_F(ShortRefusalTest, BackupThatHasCarriedTheRefusalsCountsAsInUse) {
  add_event(lab::EventKind::cut_path, 30s, std::nullopt);
  start_refusals();
  send_messages(0, 1, 100);
  world_->run_for(40min);
  // A handshake has just used the backup's budget when the receiver stops answering.
  for (const std::uint64_t count = get_statistics().handshakes;
       get_statistics().handshakes == count;) {
    world_->run_for(1s);
  }
  world_->run_for(1s);
  world_->kill_receiver(0);
  world_->get_store(0)->set_faults({});
  world_->run_for(30s);
  world_->start_receiver(0);
  expect_all_delivered_once(30s);
}

}  // namespace
}  // namespace pullwire::sim
