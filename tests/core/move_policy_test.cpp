// What MovePolicy asks of a target, and what the target's MoveAdmission answers.
#include "sender/connection/move_policy.hpp"

#include <gtest/gtest.h>

#include "lab/fake_crypto/fake_random.hpp"
#include "receiver/ownership/move_admission.hpp"

namespace pullwire {
namespace {

/// The target has a link of 50 MB/s, carries 20 MB/s, and has a peak wait of 10 ms.
class MoveAdmissionTest : public testing::Test {
 protected:
  MoveAdmissionTest() { run_for(5s); }

  void run_for(Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      admission_.add_sample(now_, load_);
    }
  }
  /// Returns the answer without a reservation.
  bool is_admitted(const std::optional<MoveRequest>& request) const {
    MoveAdmission admission = admission_;
    return request && !admission.admit_move(now_, *request, load_);
  }
  int count_admitted(const MoveRequest& request) {
    int count = 0;
    for (int index = 0; index < 600; ++index) {
      count += admission_.admit_move(now_, request, load_) ? 0 : 1;
    }
    return count;
  }

  Instant now_{1h};
  ReceiverLoad load_{.delays = {.peak_wait = 10ms, .link_rate = 50'000'000},
                     .link_rate = 50e6,
                     .delivery_rate = 20e6};
  MoveAdmission admission_;
};

TEST_F(MoveAdmissionTest, RebalancingNeedsSpareCapacityOfEachKind) {
  const std::vector<void (*)(ReceiverLoad&)> changes = {
      [](ReceiverLoad& load) { load.link_rate = 23e6; },
      [](ReceiverLoad& load) { load.is_memory_open = false; },
      [](ReceiverLoad& load) { load.socket_wait = 50ms; },
      [](ReceiverLoad& load) { load.delays.peak_wait = 300ms; }};
  const MoveRequest request{.kind = MoveKind::rebalancing, .rate = 1'000'000};
  const ReceiverLoad initial_load = load_;
  EXPECT_TRUE(is_admitted(request));
  for (std::size_t index = 0; index < changes.size(); ++index) {
    load_ = initial_load;
    changes[index](load_);
    EXPECT_FALSE(is_admitted(request)) << "change " << index;
    EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::required})) << "change " << index;
    EXPECT_EQ(is_admitted(MoveRequest{.kind = MoveKind::failback}), load_.socket_wait == 0s);
  }
}

TEST_F(MoveAdmissionTest, SteadyWaitIsNoQueueButAGrowingOneIs) {
  load_.delays.peak_wait = 300ms;
  run_for(30s);
  EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::rebalancing}));
  for (int second = 0; second < 60; ++second) {
    load_.delays.peak_wait += 500ms;
    run_for(1s);
    EXPECT_FALSE(is_admitted(MoveRequest{.kind = MoveKind::rebalancing}));
  }
}

TEST_F(MoveAdmissionTest, RebalancingAddsAtMostAQuarterOfTheLoadInASettlingTime) {
  EXPECT_EQ(count_admitted({.kind = MoveKind::rebalancing, .rate = 1'100'000}), 5);
  EXPECT_EQ(count_admitted({.kind = MoveKind::required}), 0);
  run_for(1s);
  EXPECT_EQ(count_admitted({.kind = MoveKind::rebalancing, .backlog_size = 7'000'000}), 2);
}

TEST_F(MoveAdmissionTest, BusyReceiverAdmitsRequiredMovesMoreSlowly) {
  load_.delays.peak_wait = 10s;
  load_.delivery_rate = load_.link_rate;
  load_.shard_count = 4;
  run_for(5s);
  EXPECT_EQ(count_admitted({}), 32);
  EXPECT_EQ(admission_.admit_move(now_, {}, load_), kMaxMoveRetryDelay);
  run_for(kMaxMoveRetryDelay);
  EXPECT_EQ(count_admitted({}), 32);
}

TEST_F(MoveAdmissionTest, QueueAtTheDatabaseStopsAllButRequiredMoves) {
  load_.store_time = 5ms;
  load_.delays.peak_wait = 250ms;
  run_for(30s);
  EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::rebalancing}));
  load_.store_time = 55ms;
  EXPECT_FALSE(is_admitted(MoveRequest{.kind = MoveKind::rebalancing}));
  EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::placement}));
  load_.delays.peak_wait = 1s;
  for (const MoveKind kind : {MoveKind::rebalancing, MoveKind::failback, MoveKind::placement}) {
    EXPECT_FALSE(is_admitted(MoveRequest{.kind = kind}));
  }
  EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::required}));
}

TEST_F(MoveAdmissionTest, QueueAtTheDatabaseSpacesOutMoves) {
  const MoveRequest placement{.kind = MoveKind::placement};
  load_.store_time = 5ms;
  run_for(5s);
  load_.store_time = 55ms;
  run_for(1s);
  EXPECT_EQ(count_admitted(placement), 1);
  run_for(1s);
  EXPECT_FALSE(is_admitted(placement));
  EXPECT_FALSE(is_admitted(MoveRequest{.kind = MoveKind::required, .max_wait = 5s}));
  EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::required}));
  run_for(1100ms);
  EXPECT_EQ(count_admitted(placement), 1);
  // One fast request does not end the queue.
  load_.store_time = 5ms;
  run_for(200ms);
  EXPECT_FALSE(is_admitted(placement));
  run_for(3s);
  EXPECT_GE(count_admitted(placement), 128);
}

TEST_F(MoveAdmissionTest, FormerPeakOfAnIdleReceiverDoesNotPreventPlacement) {
  load_.delays.peak_wait = 6s;
  EXPECT_FALSE(is_admitted(MoveRequest{.kind = MoveKind::placement}));
  load_.is_idle = true;
  EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::placement}));
  load_.store_time = 6s;
  EXPECT_FALSE(is_admitted(MoveRequest{.kind = MoveKind::placement}));
}

TEST_F(MoveAdmissionTest, QueueThatStandsFromTheStartIsNoBaseWait) {
  admission_ = {};
  load_.store_time = 500ms;
  load_.delays.peak_wait = 800ms;
  run_for(5s);
  EXPECT_FALSE(is_admitted(MoveRequest{.kind = MoveKind::placement}));
  EXPECT_FALSE(is_admitted(MoveRequest{.kind = MoveKind::required, .max_wait = 1s}));
  EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::required}));
}

TEST_F(MoveAdmissionTest, LongQueueStopsPlacementUntilItProvesSteady) {
  load_.delays.peak_wait = 2s;
  load_.delays.idle_time = 1min;
  EXPECT_FALSE(is_admitted(MoveRequest{.kind = MoveKind::placement}));
  run_for(1min);
  EXPECT_TRUE(is_admitted(MoveRequest{.kind = MoveKind::placement}));
}

/// The connection's first message has arrived at its member, and has waited 1 s there.
class MovePolicyTest : public MoveAdmissionTest {
 protected:
  std::optional<MoveRequest> plan_move() {
    source_.report_time = now_;
    target_.delays.link_rate = load_.delays.link_rate;
    return policy_.plan_move(now_, messages_, source_, target_);
  }
  bool is_moved() { return is_admitted(plan_move()); }
  bool is_returned() {
    return is_admitted(policy_.plan_return(now_, messages_, source_, target_, false));
  }
  bool may_take_over() const { return policy_.may_take_over(now_, messages_, source_, target_); }
  void set_transfer(std::uint64_t size) {
    messages_.is_in_transfer = true;
    messages_.size = size;
  }

  FakeRandom random_{1};
  MovePolicy policy_{random_, 0};
  PendingMessages messages_{.is_active = true, .wait = 1s};
  ReceiverState source_{.name = "a", .is_answering = true};
  ReceiverState target_{.name = "b", .is_answering = true, .uplink_rate = 100e6};
};

TEST_F(MovePolicyTest, SkipsAReceiverThatOffersNoShorterWait) {
  const std::vector<void (*)(ReceiverState&, DelayReport&)> changes = {
      [](ReceiverState& target, DelayReport&) { target.is_answering = false; },
      [](ReceiverState& target, DelayReport&) { target.has_working_store = false; },
      [](ReceiverState& target, DelayReport&) { target.connection_wait = 130ms; },
      [](ReceiverState&, DelayReport& delays) { delays.peak_wait = 130ms; },
      [](ReceiverState&, DelayReport& delays) { delays.idle_time = 600ms; }};
  EXPECT_TRUE(is_moved());
  const std::pair initial_state(target_, load_);
  for (std::size_t index = 0; index < changes.size(); ++index) {
    std::tie(target_, load_) = initial_state;
    changes[index](target_, load_.delays);
    EXPECT_FALSE(is_moved()) << "change " << index;
  }
}

TEST_F(MovePolicyTest, WaitMustLastUnlessTheReceiverReportsThatItDoes) {
  messages_.wait = 550ms;
  EXPECT_FALSE(is_moved());
  source_.delays.lasting_wait = 200ms;
  EXPECT_TRUE(is_moved());
  messages_ = {};
  EXPECT_FALSE(is_moved());
}

TEST_F(MovePolicyTest, PausesOfTheReceiverAreNoLastingWait) {
  source_.delays.recurring_pause = 300ms;
  EXPECT_FALSE(is_moved());
  source_.delays.lasting_wait = 600ms;
  EXPECT_FALSE(is_moved());
  source_.delays.lasting_wait = 1200ms;
  EXPECT_TRUE(is_moved());
}

TEST_F(MovePolicyTest, FallingWaitCausesAMoveOnlyIfItStopsFalling) {
  const auto is_moved_at_wait = [&](Duration wait) {
    now_ += 500ms;
    messages_.wait = wait;
    policy_.record_wait(now_, messages_, source_);
    return is_moved();
  };
  EXPECT_TRUE(is_moved_at_wait(2s));
  EXPECT_TRUE(is_moved_at_wait(1900ms));
  EXPECT_FALSE(is_moved_at_wait(1400ms));
  EXPECT_FALSE(is_moved_at_wait(1s));
  now_ += 1s;
  EXPECT_TRUE(is_moved_at_wait(1s));
}

TEST_F(MovePolicyTest, OnlyARecentReportShowsThatTheSourceHasRecovered) {
  source_.report_time = now_;
  EXPECT_FALSE(policy_.has_recovered(now_, messages_, source_));
  messages_.wait = 0s;
  EXPECT_TRUE(policy_.has_recovered(now_, messages_, source_));
  EXPECT_FALSE(policy_.has_recovered(now_ + 1s, messages_, source_));
}

TEST_F(MovePolicyTest, BacklogThatWouldWaitForAnyLinkStays) {
  set_transfer(16_MiB);
  EXPECT_FALSE(is_moved());
  set_transfer(1_MiB);
  EXPECT_TRUE(is_moved());
  target_.uplink_rate = 1e6;
  EXPECT_FALSE(is_moved());
}

TEST_F(MovePolicyTest, LargeMessageStaysLongerThanABacklogOfItsSize) {
  set_transfer(4_MiB);
  EXPECT_TRUE(is_moved());
  messages_.first_size = 4_MiB;
  EXPECT_FALSE(is_moved());
}

TEST_F(MovePolicyTest, SlowUplinksOfOtherSendersDoNotKeepAnArrivedMessageFromMoving) {
  source_.delays.lasting_wait = load_.delays.peak_median_wait = 10s;
  EXPECT_TRUE(is_moved());
  messages_.wait = 100ms;
  EXPECT_FALSE(is_moved());
}

TEST_F(MovePolicyTest, RecentReportThatRulesTheMoveOutSavesTheRequest) {
  target_.delays.peak_wait = 1s;
  target_.report_time = now_;
  EXPECT_FALSE(plan_move());
  now_ += kMinPeakHoldTime + 1ms;
  EXPECT_TRUE(plan_move());
}

TEST_F(MovePolicyTest, PostponedMoveNeedsALongWait) {
  policy_.postpone_moves(now_ + 5s);
  EXPECT_FALSE(is_moved());
  messages_.wait = 2s;
  EXPECT_TRUE(is_moved());
  messages_.wait = 1s;
  now_ += 5s;
  EXPECT_TRUE(is_moved());
}

TEST_F(MovePolicyTest, OnlyAReceiverWithoutProgressIsLeftForABusyOneOrByTakeover) {
  load_.is_memory_open = false;
  messages_.wait = 10s;
  messages_.stall_time = 3s;
  EXPECT_FALSE(is_moved() || may_take_over());
  source_.delays.idle_time = 3s;
  EXPECT_TRUE(is_moved() && may_take_over());
  source_.delays.idle_time = 0s;
  messages_.stall_time = 4s;
  EXPECT_TRUE(is_moved() && may_take_over());
  target_.delays.peak_wait = 2s;
  EXPECT_FALSE(may_take_over());
}

TEST_F(MovePolicyTest, HungReceiverIsLeftForAnyThatMakesProgress) {
  messages_.wait = messages_.stall_time = source_.delays.idle_time = 6s;
  load_.delays.peak_wait = target_.delays.peak_wait = 20s;
  EXPECT_TRUE(is_moved() && may_take_over());
  load_.peak_stall_time = 5s;
  EXPECT_FALSE(is_moved());
}

TEST_F(MovePolicyTest, MessagesOfATakeoverStayAtItsTwoReceivers) {
  messages_.wait = messages_.stall_time = 10s;
  policy_.record_takeover(now_, messages_, 3, source_, target_);
  source_.name = "b";
  target_.name = "c";
  messages_.first_sequence = 2;
  EXPECT_FALSE(is_moved() || is_returned());
  target_.name = "a";
  EXPECT_TRUE(is_moved());
  EXPECT_FALSE(may_take_over());
  now_ += 45s;
  EXPECT_TRUE(may_take_over());
  target_.name = "c";
  messages_.first_sequence = 3;
  EXPECT_TRUE(is_moved());
}

TEST_F(MovePolicyTest, ReturnsOnlyToAPrimaryWhoseWaitIsNoLonger) {
  messages_ = {};
  EXPECT_TRUE(is_returned());
  load_.delays.peak_wait = 300ms;
  EXPECT_FALSE(is_returned());
  source_.delays.peak_wait = 300ms;
  EXPECT_TRUE(is_returned());
  policy_.record_move(true);
  EXPECT_FALSE(is_returned()) << "a primary that was left for its waits needs spare capacity";
}

TEST_F(MovePolicyTest, ReturnIsRefusedForLongOnlyByAPrimaryThatIsMuchSlower) {
  const std::vector<void (*)(ReceiverLoad&)> changes = {
      [](ReceiverLoad& load) { load.is_memory_open = false; },
      [](ReceiverLoad& load) { load.link_rate = 1e6; },
      [](ReceiverLoad& load) { load.socket_wait = 20ms; },
      [](ReceiverLoad& load) { load.delays.peak_wait = load.store_time = 102ms; }};
  messages_ = {};
  const ReceiverLoad initial_load = load_;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    load_ = initial_load;
    changes[index](load_);
    policy_.record_move(true);
    for (int refusal_count = 0; refusal_count < 10; ++refusal_count) {
      EXPECT_FALSE(is_returned()) << "change " << index;
      policy_.record_refused_return(now_, now_ + 3s, {}, target_);
      run_for(3s);
    }
    EXPECT_TRUE(is_returned()) << "change " << index;
  }
  load_.delays.peak_wait = 300ms;
  EXPECT_FALSE(is_returned());
}

TEST_F(MovePolicyTest, StarvedBacklogReturnsAlthoughItsStandbyReportsAShorterWait) {
  set_transfer(100'000'000);
  messages_.wait = 3s;
  load_.delays.peak_wait = 300ms;
  EXPECT_TRUE(is_returned());
  load_.delays.peak_wait = 2s;
  EXPECT_FALSE(is_returned());
}

TEST_F(MovePolicyTest, WaitsAtANewPrimaryDoNotPreventItsPlacement) {
  load_.delays.peak_wait = 1s;
  EXPECT_FALSE(is_returned());
  policy_.set_new_primary(true);
  EXPECT_TRUE(is_returned());
}

TEST_F(MovePolicyTest, SlowStandbyShortensTheReturnBackoff) {
  policy_.record_move(true);
  policy_.postpone_return(now_);
  EXPECT_GE(policy_.update_return_time(now_, false), now_ + 8s);
  EXPECT_LE(policy_.update_return_time(now_, true), now_ + kMaxMoveRetryDelay);
}

TEST_F(MovePolicyTest, RequestHasTheRecentRate) {
  for (std::uint64_t second = 0; second < 20; ++second, now_ += 1s) {
    policy_.update_rate(now_, second < 10 ? 0 : (second - 10) * 1000);
  }
  EXPECT_EQ(plan_move()->rate, 1000U);
}

}  // namespace
}  // namespace pullwire
