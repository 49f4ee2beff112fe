#include "budget/grant_scheduler.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr Instant kStart{1h};
constexpr double kLinkRate = 100e6;

TEST(ArrivalCalendarTest, ReservationMustNotOverfillALaterQueue) {
  ArrivalCalendar calendar;
  calendar.advance_to(kStart, 1e6);
  const auto reserve = [&](Duration start, double bytes, Duration max_start = {}) {
    return calendar.reserve_first_fit({kStart + start, {}, bytes}, kStart + max_start, 5000);
  };
  ASSERT_EQ(reserve(10ms, 5000), kStart + 10ms);
  // This backlog would not drain before the distant one arrives; an earlier one would.
  EXPECT_EQ(reserve(8ms, 3000), kNever);
  EXPECT_EQ(reserve(5ms, 3000), kStart + 5ms);
  EXPECT_EQ(reserve(8ms, 3000, 1s), kStart + 12750us);
}

TEST(ArrivalCalendarTest, MeasuredQueuePostponesReservationsUntilItDrains) {
  ArrivalCalendar calendar;
  calendar.advance_to(kStart, 1e6);
  calendar.raise_queue(8ms);
  EXPECT_EQ(calendar.reserve_first_fit({kStart + 3ms, {}, 1000}, kStart + 1s, 4000), kStart + 5ms);
}

TEST(ArrivalCalendarTest, ReservationsShrinkWhenTheRateMultiplies) {
  ArrivalCalendar calendar;
  calendar.advance_to(kStart, 1e6);
  calendar.force_reserve({kStart, {}, 2e6}, 4e6);
  calendar.advance_to(kStart, 1e9);
  EXPECT_EQ(calendar.reserve_first_fit({kStart, {}, 1000}, kStart + 5s, 4000), kStart + 1750us);
}

/// Senders that spend their credit at once, and report every millisecond.
class GrantSchedulerTest : public testing::Test {
 protected:
  struct Sender {
    Demand demand;
    /// Bytes per second; infinite for a backlog.
    double offered_rate = 1e12;
    bool reports_young_data = false;
  };

  AccountIndex add_sender(const Sender& sender) {
    accounts_.push_back({.is_open = true});
    senders_.push_back(sender);
    return static_cast<AccountIndex>(senders_.size() - 1);
  }

  /// Returns the bytes per second that each sender was granted.
  std::vector<double> run_for(Duration duration) {
    const AccountTable initial = accounts_;
    std::vector<AccountIndex> granted;
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      scheduler_.set_limits(now_, {kLinkRate, 1e6, 200e3, kLinkRate, kLinkRate, 100ms});
      for (AccountIndex index = 0; index < senders_.size(); ++index) {
        Demand& demand = senders_[index].demand;
        demand.spent = std::min(demand.target, accounts_[index].credit_limit);
        demand.target += static_cast<std::uint64_t>(senders_[index].offered_rate / 1000);
        demand.backlog = demand.target - demand.spent;
        demand.unsent_time = senders_[index].reports_young_data ? now_ : demand.unsent_time;
        scheduler_.update_demand(now_, index, demand);
      }
      scheduler_.issue_grants(now_, granted);
    }
    std::vector<double> rates;
    for (AccountIndex index = 0; index < senders_.size(); ++index) {
      const std::uint64_t bytes = accounts_[index].credit_limit - initial[index].credit_limit;
      rates.push_back(static_cast<double>(bytes) / to_seconds(duration));
    }
    return rates;
  }

  void add_backlogged_senders(int count) {
    for (int index = 0; index < count; ++index) {
      add_sender({{.rate = kLinkRate, .round_trip_time = 50ms}});
    }
  }

  AccountTable accounts_;
  GrantScheduler scheduler_{accounts_};

 private:
  std::vector<Sender> senders_;
  Instant now_ = kStart;
};

TEST_F(GrantSchedulerTest, SharesFollowTheWeightsAndNotTheRoundTrips) {
  add_sender({{.rate = kLinkRate, .round_trip_time = 2ms}});
  add_sender({{.rate = kLinkRate, .round_trip_time = 100ms}});
  add_sender({{.rate = kLinkRate, .round_trip_time = 5ms, .weight = 2}});
  add_sender({{.rate = kLinkRate, .round_trip_time = 80ms, .weight = 4}});
  run_for(1s);
  const std::vector<double> rates = run_for(2s);
  for (AccountIndex index = 0; index < rates.size(); ++index) {
    const double expected_rate = kLinkRate * accounts_[index].demand.weight / 8;
    EXPECT_NEAR(rates[index], expected_rate, expected_rate / 10) << "sender " << index;
  }
}

TEST_F(GrantSchedulerTest, SlowAndCappedSendersLeaveTheirShareToTheOthers) {
  add_sender({{.rate = 1e6, .round_trip_time = 20ms}});
  add_sender({{.rate = kLinkRate, .round_trip_time = 20ms, .rate_cap = 2e6}});
  add_backlogged_senders(2);
  run_for(1s);
  const std::vector<double> rates = run_for(2s);
  EXPECT_NEAR(rates[0], 1e6, 1e5);
  EXPECT_NEAR(rates[1], 2e6, 1e5);
  EXPECT_GT(rates[2] + rates[3], 0.9 * kLinkRate);
}

TEST_F(GrantSchedulerTest, YoungDataPassesBacklogs) {
  add_backlogged_senders(100);
  const AccountIndex busy = add_sender({{.rate = kLinkRate, .round_trip_time = 20ms}, 5e6, true});
  run_for(1s);
  // Its fair share is a fifth of what it offers.
  EXPECT_LT(accounts_[busy].get_ungranted_demand(), 5e6 * 0.1);
}

TEST_F(GrantSchedulerTest, FalseAgeGainsOnlyABoundedLead) {
  add_backlogged_senders(9);
  const AccountIndex liar =
      add_sender({.demand{.rate = kLinkRate, .round_trip_time = 50ms}, .reports_young_data = true});
  const std::vector<double> first_rates = run_for(1s);
  EXPECT_LT(first_rates[liar] - first_rates[0], 9 * 1_MiB);
  const std::vector<double> rates = run_for(2s);
  EXPECT_NEAR(rates[liar], rates[0], rates[0] / 10);
}

TEST_F(GrantSchedulerTest, BacklogsKeepAnEighthBesideYoungData) {
  add_backlogged_senders(1);
  for (int index = 0; index < 100; ++index) {
    add_sender({.demand{.rate = kLinkRate, .round_trip_time = 50ms}, .reports_young_data = true});
  }
  EXPECT_GT(run_for(1s)[0], kLinkRate / 10);
}

TEST_F(GrantSchedulerTest, ManyBacklogsShareTheLinkByTheirSizesForFourSeconds) {
  for (int index = 0; index < 40; ++index) {
    // Each offers more than its equal share, and the first ten offer three times as much.
    add_sender({{.rate = kLinkRate, .round_trip_time = 50ms}, index < 10 ? 12e6 : 4e6});
  }
  run_for(1s);
  const std::vector<double> first_rates = run_for(2s);
  EXPECT_NEAR(first_rates[0] / first_rates[10], 3, 0.5);
  run_for(1500ms);
  const std::vector<double> rates = run_for(2s);
  EXPECT_NEAR(rates[0] / rates[10], 1, 0.1);
}

TEST_F(GrantSchedulerTest, RecoveryFollowsTheWeightsAndIgnoresAFalseAge) {
  const Demand demand{.rate = kLinkRate, .round_trip_time = 50ms, .unsent_time = kStart - 2s};
  for (int index = 0; index < 40; ++index) {
    Sender sender{demand};
    sender.demand.weight = index == 1 ? 3 : 1;
    sender.demand.unsent_time -= index == 2 ? 28s : 0s;
    add_sender(sender);
  }
  run_for(500ms);
  const std::vector<double> rates = run_for(2s);
  EXPECT_NEAR(rates[1] / rates[0], 3, 0.3);
  EXPECT_NEAR(rates[2] / rates[0], 1, 0.1);
}

TEST_F(GrantSchedulerTest, ShortBurstBesideALargeBacklogStartsNoRecovery) {
  const Demand demand{.rate = kLinkRate, .round_trip_time = 50ms};
  const AccountIndex heavy = add_sender({demand});
  for (int index = 0; index < 40; ++index) {
    Sender sender{demand, 0};
    // The link needs 80 ms for all of these.
    sender.demand.target = 200'000;
    add_sender(sender);
  }
  const std::vector<double> rates = run_for(30ms);
  EXPECT_GT(rates[1], 0);
  EXPECT_LT(rates[heavy], 2 * rates[1]);
}

TEST_F(GrantSchedulerTest, RecoveryMultipliesAWeightByAtMost32) {
  const AccountIndex heavy =
      add_sender({{.message_size = 4_MiB, .rate = kLinkRate, .round_trip_time = 50ms}});
  for (int index = 0; index < 200; ++index) {
    add_sender({{.target = 1_MiB, .rate = kLinkRate, .round_trip_time = 50ms}, 1e6});
  }
  run_for(500ms);
  const std::vector<double> rates = run_for(2s);
  // The others have a factor between 0.5 and 1.
  EXPECT_GT(rates[heavy], 25 * rates[1]);
  EXPECT_LT(rates[heavy], 70 * rates[1]);
}

TEST_F(GrantSchedulerTest, BacklogFromBeforeARecoveryKeepsItsWeight) {
  add_backlogged_senders(1);
  run_for(1s);
  for (int index = 0; index < 40; ++index) {
    add_sender({{.target = 1_MiB, .rate = kLinkRate, .round_trip_time = 50ms}, 4e6});
  }
  run_for(500ms);
  const std::vector<double> rates = run_for(2s);
  EXPECT_LT(rates[0], 2.5 * rates[1]);
}

TEST_F(GrantSchedulerTest, SessionsOfOneNameStartNoRecovery) {
  const AccountIndex other = add_sender({{.rate = kLinkRate, .round_trip_time = 50ms}});
  for (int index = 0; index < 64; ++index) {
    add_sender({{.message_size = 4_MiB,
                 .rate = kLinkRate,
                 .round_trip_time = 50ms,
                 .weight = 1.0 / 64,
                 .name_share = 1.0 / 64}});
  }
  run_for(500ms);
  EXPECT_NEAR(run_for(2s)[other], kLinkRate / 2, kLinkRate / 10);
}

TEST_F(GrantSchedulerTest, PredictedQueueDelaysGrantsByAtMostATenthOfASecond) {
  add_backlogged_senders(1);
  // The buffer holds 4 s of this rate.
  scheduler_.set_limits(kStart, {1e6, 4e6, 200e3, 1e6, 1e6, 100ms});
  scheduler_.add_unscheduled_bytes(kStart, 4'000'000);
  EXPECT_GT(run_for(200ms)[0], 0);
}

TEST(FairQueueTest, RemovedAccountLeavesNoEntry) {
  FairQueue queue;
  queue.push_request({.index = 0, .bytes = 100});
  queue.push_request({.index = 1, .bytes = 10});
  queue.remove_account(0);
  queue.push_request({.index = 0, .bytes = 1});
  EXPECT_EQ(queue.get_queued_bytes(), 11U);
  for (const AccountIndex expected_index : {1, 0}) {
    EXPECT_EQ(queue.find_next(), expected_index);
    queue.pop_next(1000, 1);
  }
  EXPECT_TRUE(queue.empty());
}

}  // namespace
}  // namespace pullwire
