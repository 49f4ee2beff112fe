#include "budget/admission_recovery.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace pullwire {
namespace {

class AdmissionRecoveryTest : public testing::Test {
 protected:
  void add_sessions(std::size_t count, const Demand& demand) {
    accounts_.insert(accounts_.end(), count, {.is_open = true, .demand = demand});
  }

  /// Multiplies each backlog by `factor_per_second`. Returns whether a recovery is then active.
  bool run_for(Duration duration, double factor_per_second = 1) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 100ms) {
      for (Account& account : accounts_) {
        account.demand.pending_bytes = static_cast<std::uint64_t>(
            static_cast<double>(account.demand.pending_bytes) * std::pow(factor_per_second, 0.1));
      }
      recovery_.update_state(now_, accounts_);
    }
    return recovery_.get_mean_backlog() != 0;
  }

  static constexpr Demand kWaiting{.pending_bytes = 1_MiB, .waits_for_memory = true};
  AccountTable accounts_;
  AdmissionRecovery recovery_;
  Instant now_{100s};
};

TEST_F(AdmissionRecoveryTest, LastsWhileTheBacklogsFall) {
  add_sessions(40, kWaiting);
  for (int second = 0; second < 20; ++second) {
    EXPECT_TRUE(run_for(1s, 0.97)) << "second " << second;
  }
}

TEST_F(AdmissionRecoveryTest, ConstantBacklogsAreAnOverloadAfterFourSeconds) {
  add_sessions(40, kWaiting);
  EXPECT_TRUE(run_for(3900ms));
  EXPECT_FALSE(run_for(200ms));
  EXPECT_FALSE(run_for(1min));
}

TEST_F(AdmissionRecoveryTest, GrowingBacklogsAreAnOverloadUntilTheyFall) {
  add_sessions(40, kWaiting);
  EXPECT_FALSE(run_for(1s, 3));
  EXPECT_TRUE(run_for(1s, 0.9));
}

TEST_F(AdmissionRecoveryTest, SessionsOfOneNameStartNoRecovery) {
  add_sessions(64, {.name_share = 1.0 / 64, .pending_bytes = 1_MiB, .waits_for_memory = true});
  EXPECT_FALSE(run_for(1s, 0.9));
}

TEST_F(AdmissionRecoveryTest, OneSessionCountsWithAtMost64MiB) {
  add_sessions(63, kWaiting);
  add_sessions(1, {.pending_bytes = UINT32_MAX, .waits_for_memory = true});
  run_for(100ms);
  EXPECT_EQ(recovery_.get_mean_backlog(), (63_MiB + 64_MiB) / 64);
}

}  // namespace
}  // namespace pullwire
