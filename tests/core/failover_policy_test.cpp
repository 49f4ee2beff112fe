// The decisions of FailoverPolicy, and the reports that they rest on.
#include "sender/connection/failover_policy.hpp"

#include <gtest/gtest.h>

#include "lab/fake_crypto/fake_random.hpp"
#include "receiver/delay_reporter.hpp"

namespace pullwire {
namespace {

using Action = FailoverDecision::Action;
using Indexes = std::vector<std::size_t>;

/// The connection's first message has waited 1 s at the primary. Two standbys are fast.
class FailoverPolicyTest : public testing::Test {
 protected:
  FailoverDecision decide_move() const { return policy_.decide_move(now_, messages_, receivers_); }
  FailoverDecision decide_return() const {
    return policy_.decide_return(now_, messages_, receivers_);
  }
  void advance_time(Duration duration) {
    now_ += duration;
    for (ReceiverState& receiver : receivers_) {
      receiver.report_time += duration;
    }
  }

  Instant now_{1h};
  FakeRandom random_{1};
  FailoverPolicy policy_{random_, 0};
  PendingMessages messages_{.is_active = true, .wait = 1s};
  std::vector<ReceiverState> receivers_{3,
                                        {.is_answering = true,
                                         .delays = {.peak_wait = 10ms, .link_rate = 50'000'000},
                                         .report_time = now_,
                                         .uplink_rate = 100e6}};
};

TEST_F(FailoverPolicyTest, MovesToTheFirstReceiverWithAShorterWait) {
  EXPECT_EQ(decide_move().action, Action::move);
  EXPECT_EQ(decide_move().receiver_indexes, Indexes{1});
}

TEST_F(FailoverPolicyTest, SkipsAReceiverThatOffersNoShorterWait) {
  const std::vector<void (*)(ReceiverState&)> changes = {
      [](ReceiverState& target) { target.is_answering = false; },
      [](ReceiverState& target) { target.has_working_store = false; },
      [](ReceiverState& target) { target.delays.peak_wait = 130ms; },
      [](ReceiverState& target) { target.connection_wait = 130ms; },
      [](ReceiverState& target) { target.delays.idle_time = 600ms; }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    receivers_[1] = receivers_[2];
    changes[index](receivers_[1]);
    EXPECT_EQ(decide_move().receiver_indexes, Indexes{2}) << "change " << index;
  }
}

TEST_F(FailoverPolicyTest, WaitMustLastUnlessTheReceiverReportsThatItDoes) {
  messages_.wait = 550ms;
  EXPECT_EQ(decide_move().action, Action::stay);
  receivers_[0].delays.lasting_wait = 200ms;
  EXPECT_EQ(decide_move().action, Action::move);
  messages_ = {};
  EXPECT_EQ(decide_move().action, Action::stay);
}

TEST_F(FailoverPolicyTest, PausesOfTheReceiverAreNoLastingWait) {
  receivers_[0].delays.recurring_pause = 300ms;
  EXPECT_EQ(decide_move().action, Action::stay);
}

TEST_F(FailoverPolicyTest, BacklogThatWouldWaitForAnyLinkStays) {
  messages_.transfer_size = 16_MiB;
  EXPECT_EQ(decide_move().action, Action::stay);
  messages_.transfer_size = 1_MiB;
  EXPECT_EQ(decide_move().action, Action::move);
  receivers_[1].uplink_rate = receivers_[2].uplink_rate = 1e6;
  EXPECT_EQ(decide_move().action, Action::stay);
}

TEST_F(FailoverPolicyTest, LargeMessageStaysLongerThanABacklogOfItsSize) {
  messages_.transfer_size = 4_MiB;
  EXPECT_EQ(decide_move().action, Action::move);
  messages_.first_size = 4_MiB;
  EXPECT_EQ(decide_move().action, Action::stay);
}

TEST_F(FailoverPolicyTest, SlowUplinksOfOtherSendersDoNotKeepAnArrivedMessageFromMoving) {
  for (ReceiverState& receiver : receivers_) {
    receiver.delays.lasting_wait = receiver.delays.peak_median_wait = 10s;
  }
  EXPECT_EQ(decide_move().action, Action::move);
  messages_.wait = 100ms;
  EXPECT_EQ(decide_move().action, Action::stay);
}

TEST_F(FailoverPolicyTest, OldReportIsRequestedAgainUnlessItStillRulesTheMoveOut) {
  now_ += 1s;
  EXPECT_EQ(decide_move().action, Action::request_reports);
  EXPECT_EQ(decide_move().receiver_indexes, (Indexes{1, 2}));
  receivers_[1].delays.peak_wait = 1s;
  EXPECT_EQ(decide_move().receiver_indexes, Indexes{2});
  now_ += kMinPeakHoldTime;
  EXPECT_EQ(decide_move().receiver_indexes, (Indexes{1, 2}));
}

TEST_F(FailoverPolicyTest, RepeatedMoveNeedsALongerWaitForAWhile) {
  messages_.receiver_index = 1;
  policy_.record_move(now_, messages_, 2, 0);
  messages_.receiver_index = 2;
  EXPECT_EQ(decide_move().action, Action::stay);
  advance_time(30s);
  EXPECT_EQ(decide_move().action, Action::move);
}

TEST_F(FailoverPolicyTest, ReturnsOnlyToAPrimaryWhoseWaitIsNoLonger) {
  messages_ = {.receiver_index = 1};
  EXPECT_EQ(decide_return().action, Action::drain);
  receivers_[0].delays.peak_wait = 300ms;
  EXPECT_EQ(decide_return().action, Action::stay);
  EXPECT_TRUE(decide_return().is_primary_slow);
  receivers_[1].delays.peak_wait = 300ms;
  EXPECT_EQ(decide_return().action, Action::drain);
  receivers_[0].has_working_store = false;
  EXPECT_EQ(decide_return().action, Action::stay);
  now_ += 1s;
  EXPECT_EQ(decide_return().action, Action::request_reports);
}

TEST_F(FailoverPolicyTest, StarvedBacklogReturnsAlthoughItsStandbyReportsAShorterWait) {
  messages_ = {.receiver_index = 1, .is_active = true, .transfer_size = 100'000'000, .wait = 3s};
  receivers_[0].delays.peak_wait = 300ms;
  EXPECT_EQ(decide_return().action, Action::drain);
  receivers_[0].delays.peak_wait = 2s;
  EXPECT_EQ(decide_return().action, Action::stay);
}

TEST_F(FailoverPolicyTest, SlowStandbyShortensTheReturnBackoff) {
  messages_ = {.receiver_index = 1, .is_active = true};
  policy_.raise_return_backoff(true);
  policy_.postpone_return(now_);
  EXPECT_GE(policy_.update_return_time(now_, messages_, receivers_[1]), now_ + 8s);
  receivers_[1].delays.lasting_wait = 200ms;
  EXPECT_GE(policy_.update_return_time(now_, messages_, receivers_[1]), now_ + 8s);
  messages_.has_progress = true;
  EXPECT_LE(policy_.update_return_time(now_, messages_, receivers_[1]), now_ + 2s);
}

TEST_F(FailoverPolicyTest, PostponedMoveNeedsALongWait) {
  policy_.postpone_moves(now_ + 5s);
  EXPECT_EQ(decide_move().action, Action::stay);
  messages_.wait = 2s;
  EXPECT_EQ(decide_move().action, Action::move);
  messages_.wait = 1s;
  advance_time(5s);
  EXPECT_EQ(decide_move().action, Action::move);
}

TEST_F(FailoverPolicyTest, DoesNotReturnToAPrimaryThatIsBehindItsSockets) {
  messages_ = {.receiver_index = 1};
  receivers_[0].output_delay = 50ms;
  EXPECT_EQ(decide_return().action, Action::stay);
  EXPECT_FALSE(decide_return().is_primary_slow);
  receivers_[1].output_delay = 50ms;
  EXPECT_EQ(decide_return().action, Action::drain);
}

TEST_F(FailoverPolicyTest, SilenceFollowsTheRecurringPause) {
  EXPECT_EQ(policy_.get_max_silence(0ms, true), 80ms);
  EXPECT_EQ(policy_.get_max_silence(0ms, false), kFailoverSilence);
  EXPECT_EQ(policy_.get_max_silence(200ms, true), 800ms);
  EXPECT_EQ(policy_.get_max_silence(200ms, false), 800ms);
  EXPECT_EQ(policy_.get_max_silence(1h, true), 3s);
}

TEST(PauseTrackerTest, OnlyRecurringPausesAreRemembered) {
  PauseTracker tracker;
  const Instant start_time(1h);
  tracker.add_pause(start_time, 6s);
  EXPECT_EQ(tracker.get_recurring_pause(start_time), 3s);
  EXPECT_EQ(tracker.get_recurring_pause(start_time + 3s), 0s);
  tracker.add_pause(start_time + 10s, 100ms);
  tracker.add_pause(start_time + 20s, 200ms);
  EXPECT_EQ(tracker.get_recurring_pause(start_time + 60s), 100ms);
  EXPECT_EQ(tracker.get_recurring_pause(start_time + 70s), 0s);
}

class DelayReporterTest : public testing::Test {
 protected:
  /// In each interval of `duration`, `slow_count` of 100 connections have waited for `wait`.
  DelayReport run_intervals(Duration duration, int slow_count, Duration wait = 1s) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      for (int index = 0; index < 100; ++index) {
        const Duration sample = index < slow_count ? wait : 1ms;
        reporter_.add_wait(sample, sample);
      }
      reporter_.finish_interval(now_);
    }
    return reporter_.make_report(now_, 0, 0s);
  }

  Instant now_{1h};
  DelayReporter reporter_;
};

TEST_F(DelayReporterTest, FewSlowConnectionsDoNotMakeAReceiverSlow) {
  EXPECT_EQ(run_intervals(1s, 5).peak_wait, 1ms);
  const DelayReport report = run_intervals(1s, 30);
  EXPECT_EQ(report.peak_wait, 1s);
  EXPECT_EQ(report.lasting_wait, 1ms);
}

TEST_F(DelayReporterTest, LastingWaitRisesLateAndPeakWaitFallsLate) {
  run_intervals(1s, 0);
  EXPECT_EQ(run_intervals(400ms, 100).lasting_wait, 1ms);
  EXPECT_EQ(run_intervals(300ms, 100).lasting_wait, 1s);
  EXPECT_EQ(run_intervals(100ms, 0).lasting_wait, 1ms);
  EXPECT_EQ(run_intervals(3s, 0).peak_wait, 1s);
  EXPECT_EQ(run_intervals(2s, 0).peak_wait, 1ms);
}

TEST_F(FailoverPolicyTest, WaitsAtANewPrimaryDoNotPreventItsPlacement) {
  messages_.receiver_index = 1;
  receivers_[0].delays.peak_wait = 1s;
  EXPECT_EQ(decide_return().action, Action::stay);
  policy_.set_new_primary(true);
  EXPECT_EQ(decide_return().action, Action::drain);
  receivers_[0].has_working_store = false;
  EXPECT_EQ(decide_return().action, Action::stay);
}

}  // namespace
}  // namespace pullwire
