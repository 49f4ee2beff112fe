#include "budget/link_controller.hpp"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <functional>
#include <numeric>
#include <tuple>
#include <utility>

#include "budget/control_allowance.hpp"

namespace pullwire {
namespace {

constexpr double kCapacity = 100e6;
constexpr Duration kStep = 1ms;
constexpr Duration kRoundTripTime = 20ms;
constexpr std::size_t kSenderCount = 20;
constexpr double kPacketSize = 1500;

/// A receiver whose grants arrive one round trip after it issues them.
struct FluidReceiver {
  explicit FluidReceiver(const BudgetConfig& config) : controller(config) {}

  LinkController controller;
  /// Bytes per second that its senders offer.
  double demand = 10 * kCapacity;
  std::deque<double> granted_bytes = std::deque<double>(kRoundTripTime / kStep);
  /// The arrival calendar withholds grants until this time, to drain the measured queue.
  Instant pause_end_time;
  Instant drain_end_time;
  Instant grant_wait_time = Instant::min();
  double queue_bytes = 0;
  double delivered_bytes = 0;
  /// The drops during a pause, which show only with the next packets.
  double unreported_drop_bytes = 0;
};

/// A drop-tail link in steps of kStep.
class LinkControllerTest : public testing::Test {
 protected:
  struct Result {
    /// Fractions of kCapacity and of the offered bytes.
    double utilization = 0;
    double loss = 0;
  };

  FluidReceiver& add_receiver(const BudgetConfig& config = {}) {
    return receivers_.emplace_back(config);
  }

  Result run_for(Duration duration) {
    double offered_bytes = 0;
    double dropped_bytes = 0;
    for (FluidReceiver& receiver : receivers_) {
      receiver.delivered_bytes = 0;
    }
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      double bytes = foreign_rate_(queue_bytes_ / capacity_) * to_seconds(kStep);
      for (const FluidReceiver& receiver : receivers_) {
        bytes += receiver.granted_bytes.front();
      }
      const double served_bytes =
          is_paused() ? 0 : std::min(queue_bytes_ + bytes, capacity_ * to_seconds(kStep));
      const double served_fraction = served_bytes / std::max(1.0, queue_bytes_ + bytes);
      queue_bytes_ += bytes - served_bytes;
      const double overflow_bytes = std::max(0.0, queue_bytes_ - buffer_bytes_);
      queue_bytes_ -= overflow_bytes;
      update_queue_entries(bytes - overflow_bytes, served_bytes);
      offered_bytes += bytes;
      dropped_bytes += overflow_bytes;
      for (FluidReceiver& receiver : receivers_) {
        const double share = bytes == 0 ? 0 : receiver.granted_bytes.front() / bytes;
        receiver.queue_bytes += share * bytes;
        const double own_bytes = served_fraction * receiver.queue_bytes;
        receiver.queue_bytes -= own_bytes + share * overflow_bytes;
        step_receiver(receiver, own_bytes, share * overflow_bytes, served_bytes);
      }
    }
    double delivered_bytes = 0;
    for (const FluidReceiver& receiver : receivers_) {
      delivered_bytes += receiver.delivered_bytes;
    }
    return {delivered_bytes / to_seconds(duration) / kCapacity, dropped_bytes / offered_bytes};
  }

  double capacity_ = kCapacity;
  double buffer_bytes_ = kCapacity * 0.02;
  /// Returns the bytes per second of other traffic, given the queueing delay in seconds.
  std::function<double(double)> foreign_rate_ = [](double) { return 0; };
  /// What the first `affected_count_` senders add to the link's delay and loss.
  Duration path_delay_{};
  double path_loss_ = 0;
  std::size_t affected_count_ = kSenderCount;
  /// Whether the queue is that of the receiver's socket.
  bool is_socket_queue_ = false;
  /// The link serves nothing for `pause_time_` at the start of each `pause_period_`.
  Duration pause_time_{};
  Duration pause_period_ = 1s;
  /// Whether the receiver pauses too, so that one observation spans the pause.
  bool is_host_paused_ = false;
  std::deque<FluidReceiver> receivers_;

 private:
  struct QueueEntry {
    Instant time;
    double bytes;
  };

  bool is_paused() const { return now_.time_since_epoch() % pause_period_ < pause_time_; }

  void update_queue_entries(double added_bytes, double served_bytes) {
    queue_entries_.push_back({now_, added_bytes});
    queue_entries_.front().bytes -= served_bytes;
    while (queue_entries_.size() > 1 && queue_entries_.front().bytes < 1) {
      queue_entries_[1].bytes += queue_entries_.front().bytes;
      queue_entries_.pop_front();
    }
  }

  LinkObservation observe_arrivals(double bytes) const {
    LinkObservation observation;
    if (bytes < 1) {
      return observation;
    }
    if (is_host_paused_ && now_.time_since_epoch() % pause_period_ == pause_time_) {
      observation.record_arrival(now_ - pause_time_ - kStep);
    }
    for (int index = 4; index >= 0; --index) {
      observation.record_arrival(now_ - index * kStep / 4);
    }
    return observation;
  }

  void step_receiver(FluidReceiver& receiver, double served_bytes, double dropped_bytes,
                     double total_served_bytes) {
    const Duration queue_delay = pause_time_ == 0s ? from_seconds(queue_bytes_ / capacity_)
                                                   : now_ - queue_entries_.front().time;
    LinkObservation observation = observe_arrivals(served_bytes);
    observation.min_socket_wait = is_socket_queue_ ? queue_delay : 0s;
    receiver.unreported_drop_bytes += dropped_bytes;
    dropped_bytes = is_paused() ? 0 : std::exchange(receiver.unreported_drop_bytes, 0);
    // Other traffic in a socket is packets that spend no credit.
    observation.data_packet_count = static_cast<std::uint64_t>(served_bytes / kPacketSize);
    observation.read_packet_count = static_cast<std::uint64_t>(
        (is_socket_queue_ ? total_served_bytes : served_bytes) / kPacketSize);
    for (std::size_t index = 0; index < kSenderCount && !is_paused(); ++index) {
      const double loss = index < affected_count_ ? path_loss_ : 0;
      const auto arrived = static_cast<std::uint64_t>(served_bytes * (1 - loss) / kSenderCount);
      observation.data_bytes += arrived;
      const Duration delay =
          (is_socket_queue_ ? 0s : queue_delay) + (index < affected_count_ ? path_delay_ : 0s);
      const auto lost =
          static_cast<std::int64_t>((dropped_bytes + served_bytes * loss) / kSenderCount);
      receiver.controller.add_sample({&senders_[index], delay, true, arrived, lost}, now_);
    }
    receiver.delivered_bytes += static_cast<double>(observation.data_bytes);
    const auto delay = receiver.controller.update_rate(
        now_, 0, observation, {kRoundTripTime, kSenderCount, receiver.grant_wait_time});
    const double rate = 0.975 * receiver.controller.get_data_rate();
    if (delay > receiver.controller.get_target_delay() && now_ >= receiver.drain_end_time) {
      receiver.pause_end_time = now_ + *delay;
      receiver.drain_end_time = now_ + kRoundTripTime + *delay;
    }
    const double available_bytes = now_ < receiver.pause_end_time ? 0 : rate * to_seconds(kStep);
    const double demand_bytes = receiver.demand * to_seconds(kStep);
    receiver.grant_wait_time = demand_bytes > available_bytes ? now_ : receiver.grant_wait_time;
    receiver.granted_bytes.pop_front();
    receiver.granted_bytes.push_back(std::min(demand_bytes, available_bytes));
  }

  std::array<char, kSenderCount> senders_{};
  double queue_bytes_ = 0;
  std::deque<QueueEntry> queue_entries_;
  Instant now_{100s};
};

constexpr BudgetConfig kTrueRate{.link_rate = static_cast<std::uint64_t>(kCapacity)};

TEST_F(LinkControllerTest, FindsAnUnconfiguredLinkWithinASecond) {
  add_receiver();
  run_for(1s);
  const Result result = run_for(5s);
  EXPECT_GT(result.utilization, 0.9);
  EXPECT_LT(result.loss, 0.001);
}

TEST_F(LinkControllerTest, HasNoFloorBelowAConfiguredRate) {
  const FluidReceiver& receiver = add_receiver({.link_rate = 100_gbit});
  capacity_ = kCapacity / 100;
  buffer_bytes_ = capacity_ * 0.05;
  run_for(1s);
  double rate_sum = 0;
  for (int step = 0; step < 50; ++step) {
    EXPECT_LT(run_for(100ms).loss, 0.001);
    rate_sum += receiver.controller.get_rate();
  }
  EXPECT_NEAR(rate_sum / 50, capacity_, capacity_ / 5);
}

TEST_F(LinkControllerTest, FollowsANarrowerLinkAndReturnsToTheConfiguredRate) {
  const FluidReceiver& receiver = add_receiver(kTrueRate);
  run_for(1s);
  capacity_ = kCapacity / 10;
  run_for(1s);
  EXPECT_NEAR(receiver.controller.get_rate(), capacity_, capacity_ / 5);
  capacity_ = 2 * kCapacity;
  run_for(1s);
  EXPECT_EQ(receiver.controller.get_rate(), kCapacity);
}

TEST_F(LinkControllerTest, LowDemandLeavesTheRate) {
  FluidReceiver& receiver = add_receiver(kTrueRate);
  receiver.demand = kCapacity / 100;
  run_for(30s);
  EXPECT_EQ(receiver.controller.get_rate(), kCapacity);
}

TEST_F(LinkControllerTest, JitterUnderALightLoadLeavesTheRate) {
  FluidReceiver& receiver = add_receiver(kTrueRate);
  receiver.demand = kCapacity / 500;
  path_delay_ = 4ms;
  run_for(1s);
  EXPECT_EQ(receiver.controller.get_rate(), kCapacity);
}

TEST_F(LinkControllerTest, FindsAPolicerByLossAlone) {
  add_receiver({.link_rate = 8_gbit});
  buffer_bytes_ = 0;
  run_for(1s);
  const Result result = run_for(10s);
  EXPECT_GT(result.utilization, 0.9);
  EXPECT_LT(result.loss, 0.1);
}

TEST_F(LinkControllerTest, LateReceiversConvergeToEqualShares) {
  add_receiver();
  run_for(2s);
  for (int count = 1; count < 8; ++count) {
    add_receiver();
  }
  run_for(10s);
  const Result result = run_for(5s);
  EXPECT_GT(result.utilization, 0.9);
  EXPECT_LT(result.loss, 0.001);
  for (const FluidReceiver& receiver : receivers_) {
    EXPECT_NEAR(receiver.delivered_bytes / 5 / kCapacity, 0.125, 0.04);
  }
}

class RouteChangeTest : public LinkControllerTest, public testing::WithParamInterface<Duration> {};

// The grants that are withheld for the delay leave gaps, which must not count as pauses.
TEST_P(RouteChangeTest, IsNotAQueue) {
  add_receiver(kTrueRate);
  run_for(1s);
  path_delay_ = GetParam();
  run_for(500ms);
  EXPECT_GT(run_for(2s).utilization, 0.95);
}

INSTANTIATE_TEST_SUITE_P(AddedDelays, RouteChangeTest, testing::Values(4ms, 30ms));

TEST_F(LinkControllerTest, KeepsAShareBesideAFlowThatHoldsAQueue) {
  add_receiver();
  buffer_bytes_ = kCapacity * 0.2;
  // A window of three bandwidth-delay products.
  foreign_rate_ = [](double queue_seconds) {
    return 3 * kCapacity * to_seconds(kRoundTripTime) /
           (to_seconds(kRoundTripTime) + queue_seconds);
  };
  run_for(10s);
  EXPECT_GT(run_for(10s).utilization, 0.4);
}

TEST_F(LinkControllerTest, GainsAShareFromAFlowThatKeepsLengtheningTheQueue) {
  FluidReceiver& receiver = add_receiver(kTrueRate);
  buffer_bytes_ = kCapacity * 0.2;
  // Its window, in seconds of the link, grows until the buffer is full and then falls by 30%.
  foreign_rate_ = [window_seconds = 0.15, step_count = 0](double queue_seconds) mutable {
    window_seconds += 20e-6;
    if (++step_count > 200 && queue_seconds > 0.199) {
      window_seconds *= 0.7;
      step_count = 0;
    }
    return kCapacity * window_seconds / (to_seconds(kRoundTripTime) + queue_seconds);
  };
  receiver.demand = 0;
  run_for(3s);
  receiver.demand = kCapacity;
  run_for(6s);
  EXPECT_GT(run_for(6s).utilization, 0.35);
}

TEST_F(LinkControllerTest, IgnoresTheDelayAndLossOfAFewSenders) {
  const FluidReceiver& receiver = add_receiver(kTrueRate);
  affected_count_ = 3;
  path_delay_ = 200ms;
  path_loss_ = 0.9;
  run_for(2s);
  EXPECT_EQ(receiver.controller.get_rate(), kCapacity);
}

TEST_F(LinkControllerTest, LightRandomLossLeavesTheRate) {
  const FluidReceiver& receiver = add_receiver(kTrueRate);
  path_loss_ = 0.05;
  for (int step = 0; step < 300; ++step) {
    run_for(10ms);
    ASSERT_EQ(receiver.controller.get_rate(), kCapacity) << "step " << step;
  }
}

TEST_F(LinkControllerTest, StallOfTheReceiverCostsLittle) {
  const FluidReceiver& receiver = add_receiver(kTrueRate);
  run_for(1s);
  path_loss_ = 1;
  run_for(30ms);
  path_loss_ = 0;
  double rate_sum = 0;
  for (int step = 0; step < 300; ++step) {
    run_for(1ms);
    rate_sum += receiver.controller.get_rate();
  }
  EXPECT_GT(rate_sum / 300, 0.97 * kCapacity);
}

TEST_F(LinkControllerTest, LearnsThatHeavyLossIsRandom) {
  add_receiver(kTrueRate);
  path_loss_ = 0.25;
  run_for(2s);
  EXPECT_GT(run_for(2s).utilization, 0.7);
}

TEST_F(LinkControllerTest, SocketWaitLowersTheRateUntilTheOverloadEnds) {
  FluidReceiver& receiver = add_receiver({.link_rate = 8_gbit});
  is_socket_queue_ = true;
  run_for(1s);
  const Result result = run_for(2s);
  EXPECT_GT(result.utilization, 0.9);
  EXPECT_LT(result.loss, 0.001);
  receiver.demand = kCapacity / 10;
  run_for(2s);
  EXPECT_EQ(receiver.controller.get_rate(), 8_gbit);
}

TEST_F(LinkControllerTest, SocketWaitThatOtherPacketsCauseDoesNotStarveData) {
  const FluidReceiver& receiver = add_receiver(kTrueRate);
  is_socket_queue_ = true;
  buffer_bytes_ = kCapacity * 0.2;
  run_for(1s);
  foreign_rate_ = [](double) { return kCapacity; };
  double min_rate = kCapacity;
  for (int step = 0; step < 500; ++step) {
    run_for(10ms);
    min_rate = std::min(min_rate, receiver.controller.get_rate());
  }
  EXPECT_GT(min_rate, kCapacity / 10);
  EXPECT_GT(run_for(5s).utilization, 0.15);
  foreign_rate_ = [](double) { return 0; };
  run_for(1s);
  const Result result = run_for(1s);
  EXPECT_GT(result.utilization, 0.9);
  EXPECT_LT(result.loss, 0.001);
}

TEST_F(LinkControllerTest, SocketDoesNotOverflowWhenTheThreadsSlowDown) {
  add_receiver(kTrueRate);
  is_socket_queue_ = true;
  buffer_bytes_ = kCapacity * 0.05;
  run_for(1s);
  capacity_ = kCapacity / 10;
  run_for(1s);
  const Result result = run_for(5s);
  EXPECT_GT(result.utilization, 0.09);
  EXPECT_LT(result.loss, 0.001);
}

TEST_F(LinkControllerTest, OneBacklogInTheSocketsIsForgottenAtOnce) {
  FluidReceiver& receiver = add_receiver(kTrueRate);
  is_socket_queue_ = true;
  run_for(1s);
  capacity_ = kCapacity / 4;
  run_for(50ms);
  EXPECT_LT(receiver.controller.get_rate(), 0.7 * kCapacity);
  capacity_ = 2 * kCapacity;
  run_for(60ms);
  EXPECT_EQ(receiver.controller.get_rate(), kCapacity);
}

TEST_F(LinkControllerTest, OneDelaySpikeAndOneSocketOverflowLeaveAConfiguredRate) {
  FluidReceiver& receiver = add_receiver(kTrueRate);
  receiver.demand = kCapacity / 5;
  run_for(1s);
  path_delay_ = 30ms;
  run_for(40ms);
  path_delay_ = 0s;
  run_for(20ms);
  EXPECT_EQ(receiver.controller.get_rate(), kCapacity);
  run_for(1s);
  is_socket_queue_ = true;
  buffer_bytes_ = kCapacity / 1000;
  capacity_ = kCapacity / 50;
  run_for(60ms);
  capacity_ = 2 * kCapacity;
  run_for(60ms);
  EXPECT_EQ(receiver.controller.get_rate(), kCapacity);
}

class PausingLinkTest : public LinkControllerTest,
                        public testing::WithParamInterface<std::tuple<Duration, bool>> {
 protected:
  /// The link pauses for a third of the time.
  PausingLinkTest() {
    std::tie(pause_time_, is_host_paused_) = GetParam();
    pause_period_ = 3 * pause_time_;
    buffer_bytes_ = kCapacity * 0.05;
  }
};

TEST_P(PausingLinkTest, CarriesNineTenthsOfItsCapacityWithoutLoss) {
  add_receiver(kTrueRate);
  run_for(2s);
  const Result result = run_for(5s);
  EXPECT_GT(result.utilization, 0.9 * 2 / 3);
  EXPECT_LT(result.loss, 0.001);
}

TEST_P(PausingLinkTest, IsFoundBelowAConfiguredRate) {
  add_receiver({.link_rate = 8_gbit});
  run_for(2s);
  const Result result = run_for(5s);
  EXPECT_GT(result.utilization, 0.88 * 2 / 3);
  EXPECT_LT(result.loss, 0.001);
}

INSTANTIATE_TEST_SUITE_P(PauseTimes, PausingLinkTest,
                         testing::Combine(testing::Values(7ms, 9ms, 12ms, 15ms), testing::Bool()));

TEST(ControlAllowanceTest, AllSessionsTogetherTakeATwentiethOfTheLink) {
  for (const std::size_t session_count : {10, 2000}) {
    const double packet_rate =
        static_cast<double>(session_count) / to_seconds(get_control_interval(session_count, 3e6));
    EXPECT_NEAR(packet_rate * 90, 3e6 / 20, 1);
  }
}

TEST(ControlAllowanceTest, RepliesAreSpacedOnlyDuringAnOverload) {
  ReplyPacer pacer;
  Instant now{100s};
  const auto run_for_seconds = [&](int seconds, bool is_backlogged, Duration cpu_time = 9ms) {
    for (int step = 0; step < 100 * seconds; ++step) {
      pacer.update_interval(now += 10ms,
                            {.read_packet_count = 3200,
                             .cpu_time = cpu_time,
                             .min_socket_wait = is_backlogged ? 5ms : 0ms},
                            false, 1000, 1);
    }
    return to_seconds(pacer.get_interval());
  };
  EXPECT_EQ(run_for_seconds(1, false), 0);
  // 1,000 sessions then get one reply for every 32 of the 320,000 packets per second.
  EXPECT_NEAR(run_for_seconds(1, true), 0.1, 0.001);
  EXPECT_EQ(run_for_seconds(2, false), 0);
  // A thread that uses a fifth of a core is behind its socket only because it is not scheduled.
  EXPECT_EQ(run_for_seconds(1, true, 2ms), 0);
  EXPECT_GT(run_for_seconds(1, true), 0);
  EXPECT_EQ(run_for_seconds(1, false, 2ms), 0);
}

}  // namespace
}  // namespace pullwire
