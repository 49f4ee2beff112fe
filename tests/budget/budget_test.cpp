#include "budget/budget.hpp"

#include <gtest/gtest.h>

#include "budget/burst_detector.hpp"
#include "budget/credit_ledger.hpp"
#include "budget/memory_ledger.hpp"
#include "budget/standing_pool.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr Instant kStart{1h};

TEST(CreditLedgerTest, LateDataOnAWrittenOffPathIsNotRefundedTwice) {
  CreditStatistics totals;
  {
    CreditLedger ledger(totals);
    ledger.raise_limit(10'000);
    ASSERT_TRUE(ledger.record_arrival(0, 1000, 1000));
    ASSERT_TRUE(ledger.record_arrival(0, 3000, 1000));
    ASSERT_TRUE(ledger.record_write_off(0, 5000));
    ASSERT_TRUE(ledger.record_write_off(0, 5000));
    ASSERT_TRUE(ledger.record_arrival(0, 4000, 1000));
    EXPECT_EQ(std::tuple(totals.arrived, totals.lost, totals.written_off, totals.late,
                         totals.outstanding),
              std::tuple(2000U, 1000U, 2000U, 1000U, 5000U));
  }
  EXPECT_EQ(totals.expired, 5000U);
  EXPECT_EQ(totals.outstanding, 0U);
}

TEST(CreditLedgerTest, SpendingMayExceedTheLimitOnlyByConditionalCredit) {
  CreditStatistics totals;
  CreditLedger ledger(totals);
  ledger.raise_limit(1000);
  ledger.allow_overdraft(500);
  EXPECT_TRUE(ledger.record_arrival(0, 1500, 1500));
  ledger.raise_limit(1200);
  EXPECT_EQ(totals.granted, 1500U);
  EXPECT_FALSE(ledger.record_arrival(1, 201, 201));
}

TEST(BurstDetectorTest, ManyMessagesAreABurstAndOneLargeMessageIsNot) {
  BurstDetector detector;
  EXPECT_FALSE(detector.add_demand(kStart, 64_MiB, 1, 1ms, 5ms, 1e9));
  const auto count_until_burst = [&](Instant now, Duration delay) {
    int count = 1;
    while (count < 100 && !detector.add_demand(now, 64_KiB, 1, delay, 5ms, 1e9)) {
      ++count;
    }
    return count;
  };
  const int near_count = count_until_burst(kStart + 2s, 1ms);
  const int distant_count = count_until_burst(kStart + 4s, 20ms);
  EXPECT_LT(near_count, distant_count);
  EXPECT_LT(distant_count, 30);
}

struct Division {
  std::uint64_t standing_credit = 0;
  DelayProfile profile;
};

/// Divides a 1 MiB buffer among 200 senders with round trips from 10 ms to 10 ms + `spread`.
Division divide_credit(Duration spread) {
  AccountTable accounts(200);
  StandingPool pool(accounts, std::nullopt, 1_MiB);
  for (std::size_t index = 0; index < accounts.size(); ++index) {
    accounts[index] = {.is_open = true, .demand = {.round_trip_time = 10ms + spread * index / 200}};
  }
  std::vector<AccountIndex> changed;
  pool.rebalance(1e9, 1_MiB, changed);
  EXPECT_EQ(accounts.front().standing_credit, accounts.back().standing_credit);
  return {accounts.back().standing_credit, pool.get_profile()};
}

TEST(StandingPoolTest, EqualDelaysShareNoMoreThanTheBuffer) {
  const Division division = divide_credit({});
  const double early_bytes = division.profile.distant_early_rate * to_seconds(kEarlyBucketTime);
  const double total_bytes = 200 * (static_cast<double>(division.standing_credit) + early_bytes);
  EXPECT_LE(total_bytes, 1_MiB);
  EXPECT_GT(total_bytes, 512_KiB);
}

TEST(StandingPoolTest, SpreadDelaysAllowMoreAndFavourDistantSenders) {
  const Division division = divide_credit(40ms);
  EXPECT_GT(division.standing_credit, divide_credit({}).standing_credit);
  const ConditionalOffer distant_offer = division.profile.make_offer(50ms, 1e8, 0);
  EXPECT_GT(distant_offer.early_rate, 3 * division.profile.make_offer(30ms, 1e8, 0).early_rate);
  EXPECT_LT(distant_offer.delay, 50ms);
}

TEST(DelayProfileTest, NearSenderGetsAnOfferOnlyForItsRecentRate) {
  const DelayProfile profile = divide_credit(40ms).profile;
  EXPECT_EQ(profile.make_offer(10ms, 1e8, 0).credit, 0U);
  const ConditionalOffer offer = profile.make_offer(10ms, 1e8, 4e6);
  EXPECT_GT(offer.early_rate, 0U);
  EXPECT_LE(offer.early_rate, 4'000'000U);
  EXPECT_LE(offer.credit, 40'000U);
}

TEST(BudgetTest, ConditionalCreditDoesNotStarveAQueuedSender) {
  constexpr std::uint64_t kLinkRate = 700'000;
  Budget budget({.link_rate = kLinkRate, .link_buffer = 2_MiB, .standing_credit = 0});
  const AccountIndex streaming_index = budget.open_account({.number = 1}, 0, {})->index;
  const AccountIndex queued_index = budget.open_account({.number = 2}, 0, {})->index;
  Demand streaming{.rate = 30e6, .round_trip_time = 600ms};
  Demand queued{.rate = 20e3, .round_trip_time = 600ms};
  std::array<std::uint64_t, 3> credit_limits{};
  std::vector<Grant> grants;
  for (Duration time{}; time < 20s; time += 10ms) {
    // The first sender spends the link's rate, and is never behind its grants.
    streaming.spent = streaming.max_spent = streaming.target;
    streaming.target = std::min(streaming.target, credit_limits[1]) + kLinkRate / 100;
    queued.spent = credit_limits[2];
    queued.target = time < 5s ? 0 : 100'000;
    ShardReport report{.updates = {{streaming_index, streaming}, {queued_index, queued}}};
    const BudgetState state = budget.exchange(kStart + time, 0, report, grants);
    streaming.offer = {.credit = state.offers_conditional_credit ? 400'000U : 0, .delay = 300ms};
    for (const Grant& grant : grants) {
      credit_limits.at(grant.session_number) = grant.credit_limit;
    }
  }
  EXPECT_GT(credit_limits[1], 10 * kLinkRate);
  EXPECT_GE(credit_limits[2], queued.target);
}

TEST(MemoryLedgerTest, UnscheduledMessagesLeaveRoomForOneLargestMessage) {
  MemoryLedger memory(10_MiB, 4_MiB);
  EXPECT_TRUE(memory.try_reserve_unscheduled(6_MiB - kMaxUncountedSize));
  EXPECT_FALSE(memory.try_reserve_unscheduled(1));
  EXPECT_TRUE(memory.try_reserve_scheduled(4_MiB + kMaxUncountedSize));
  EXPECT_FALSE(memory.try_reserve_scheduled(1_KiB));
  EXPECT_EQ(memory.take_peak(), 10_MiB);
}

TEST(MemoryLedgerTest, LaggingApplicationClosesAdmissionUntilItsQueueEmpties) {
  MemoryLedger memory(256_MiB, 4_MiB);
  ASSERT_TRUE(memory.try_reserve_unscheduled(40_MiB));
  memory.count_queued(40_MiB, false);
  for (Duration time{}; time < 1s; time += 10ms) {
    memory.update_consumption(kStart + time);
  }
  EXPECT_FALSE(memory.has_spare_memory());
  EXPECT_FALSE(memory.try_reserve_scheduled(1_KiB));
  memory.count_fetched(40_MiB);
  EXPECT_TRUE(memory.has_spare_memory());
}

TEST(MemoryLedgerTest, LastQuarterIsAdmittedOnlyOnceALaggingApplicationStopsSettling) {
  MemoryLedger memory(100_MiB, 4_MiB);
  ASSERT_TRUE(memory.try_reserve_scheduled(81_MiB));
  memory.count_queued(81_MiB, false);
  memory.count_fetched(81_MiB);
  memory.release_fetched(1_MiB);
  memory.update_consumption(kStart);
  EXPECT_FALSE(memory.try_reserve_scheduled(1_MiB));
  memory.update_consumption(kStart + 1s);
  EXPECT_TRUE(memory.try_reserve_scheduled(20_MiB - 100_MiB / 64));
}

TEST(MemoryLedgerTest, LastQuarterStaysFreeDuringAStoreOutage) {
  MemoryLedger memory(100_MiB, 4_MiB);
  ASSERT_TRUE(memory.try_reserve_scheduled(40_MiB));
  memory.count_queued(40_MiB, false);
  memory.report_store_outage(kStart, 5s);
  memory.update_consumption(kStart);
  memory.update_consumption(kStart + 1s);
  ASSERT_TRUE(memory.try_reserve_scheduled(40_MiB));
  EXPECT_FALSE(memory.try_reserve_scheduled(1_MiB));
  memory.count_fetched(40_MiB);
  memory.update_consumption(kStart + 6s);
  EXPECT_TRUE(memory.try_reserve_scheduled(1_MiB));
}

TEST(MemoryLedgerTest, OnlySmallUrgentMessagesInOrderUseTheUrgentReserve) {
  MemoryLedger memory(64_MiB, 4_MiB);
  ASSERT_TRUE(memory.try_reserve_scheduled(63_MiB));
  EXPECT_FALSE(memory.try_reserve_scheduled(512));
  EXPECT_FALSE(memory.try_reserve_urgent(512, false));
  EXPECT_FALSE(memory.try_reserve_urgent(kTurnBytes + 1, true));
  for (int count = 0; count < 16; ++count) {
    EXPECT_TRUE(memory.try_reserve_urgent(kTurnBytes, true));
  }
  EXPECT_FALSE(memory.try_reserve_urgent(512, true));
}

TEST(MemoryLedgerTest, SmallBudgetHasAnUrgentReserveOnlyWhileALaneIsAttached) {
  MemoryLedger memory(8_MiB, 4_MiB);
  ASSERT_TRUE(memory.try_reserve_scheduled(4_MiB));
  memory.add_urgent_lane();
  EXPECT_FALSE(memory.try_reserve_scheduled(4_MiB));
  memory.remove_urgent_lane();
  EXPECT_TRUE(memory.try_reserve_scheduled(4_MiB));
}

}  // namespace
}  // namespace pullwire
