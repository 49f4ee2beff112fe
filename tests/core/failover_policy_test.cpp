// The decisions of FailoverPolicy, and the reports that they rest on.
#include "sender/connection/failover_policy.hpp"

#include <gtest/gtest.h>

#include "receiver/delay_reporter.hpp"

namespace pullwire {
namespace {

TEST(FailoverPolicyTest, SilenceFollowsTheRecurringPause) {
  const FailoverPolicy policy;
  EXPECT_EQ(policy.get_max_silence(0ms, true), 80ms);
  EXPECT_EQ(policy.get_max_silence(0ms, false), kFailoverSilence);
  EXPECT_EQ(policy.get_max_silence(200ms, true), 800ms);
  EXPECT_EQ(policy.get_max_silence(200ms, false), 800ms);
  EXPECT_EQ(policy.get_max_silence(1h, true), 3s);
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
  /// In each interval of `duration`, `slow_count` of 100 senders have waited for `wait`.
  DelayReport run_intervals(Duration duration, int slow_count, Duration wait = 1s) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      for (int index = 0; index < 100; ++index) {
        const Duration sample = index < slow_count ? wait : 1ms;
        reporter_.add_wait(&senders_.at(index), sample, sample);
      }
      reporter_.finish_interval(now_);
    }
    return reporter_.make_report(now_, 0, 0s);
  }

  Instant now_{1h};
  std::array<int, 100> senders_{};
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

TEST_F(DelayReporterTest, ConnectionsOfOneSenderCountOnce) {
  for (int interval = 0; interval < 10; ++interval, now_ += 100ms) {
    for (int lane = 0; lane < 32; ++lane) {
      reporter_.add_wait(senders_.data(), 10s, 0s);
    }
    reporter_.finish_interval(now_);
  }
  EXPECT_EQ(reporter_.make_report(now_, 0, 0s).peak_median_wait, 0s);
}

TEST_F(DelayReporterTest, PeakOfAnOutageEndsOnceOutcomesAreFastAgain) {
  run_intervals(100ms, 100, 8s);
  EXPECT_EQ(run_intervals(5s, 0).peak_wait, 8s);
  for (int interval = 0; interval < 5; ++interval) {
    reporter_.record_outcome(now_);
    run_intervals(100ms, 0);
  }
  EXPECT_EQ(reporter_.make_report(now_, 0, 0s).peak_wait, 1ms);
}

}  // namespace
}  // namespace pullwire
