// Unscheduled packets behind an ingress rule that trims, drops, or is only declared.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr std::size_t kSenderCount = 40;

class IngressRuleTest : public WorldTest {
 protected:
  /// The link carries one message of 100 KiB from each sender in 350 ms.
  void start_fleet(lab::IngressAction action, double loss = 0) {
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      lab::PathSpec path = make_path(40ms - 500us * static_cast<int>(index), 50);
      path.loss = loss;
      add_gateways(1, {path});
    }
    config_.scenario.aggregators = {.link_bits_per_second = 100e6,
                                    .link_buffer_bytes = 256_KiB,
                                    .ingress_rule = true,
                                    .ingress_action = action};
    start_world();
  }

  void send_burst(Duration timeout) {
    for (std::size_t sender = 0; sender < kSenderCount; ++sender) {
      send_messages(sender, 1, 100_KiB);
    }
    expect_all_delivered_once(timeout);
    world_->run_for(2s);
  }

  std::uint64_t sum_counter(std::uint64_t lab::IngressCounters::*counter) {
    std::uint64_t sum = 0;
    for (const lab::IngressCounters& counters :
         world_->get_environment().get_fabric().get_network().get_ingress_timeline(0)) {
      sum += counters.*counter;
    }
    return sum;
  }

  void expect_only_unscheduled_drops() {
    EXPECT_GT(sum_counter(&lab::IngressCounters::unscheduled_drops), 500U);
    EXPECT_EQ(sum_counter(&lab::IngressCounters::drops), 0U);
    EXPECT_EQ(get_statistics().ingress_rule_failures, 0U);
  }
};

TEST_F(IngressRuleTest, AMessageBeyondTheStandingCreditNeedsNoGrant) {
  start_fleet(lab::IngressAction::trim);
  send_messages(0, 1, 40_KiB);
  expect_all_delivered_once(1s);
  EXPECT_LT(get_max_latency(), 55ms);
  EXPECT_GT(get_statistics().unscheduled_bytes, 30_KiB);
}

TEST_F(IngressRuleTest, ALongBacklogIsUnscheduledOnlyForOneRoundTrip) {
  start_fleet(lab::IngressAction::trim);
  send_messages(0, 8, 1_MiB);
  expect_all_delivered_once(5s);
  EXPECT_LT(get_statistics().unscheduled_bytes, 600'000U);
}

TEST_F(IngressRuleTest, ASenderWithARateCapSendsNothingUnscheduled) {
  start_fleet(lab::IngressAction::trim);
  set_policy(0, {.rate_cap = 1'000'000});
  world_->run_for(10s);
  send_messages(0, 1, 200_KiB);
  expect_all_delivered_once(5s);
  EXPECT_EQ(get_statistics().unscheduled_bytes, 0U);
}

TEST_F(IngressRuleTest, TrimmedPacketsOfABurstArePulledAgain) {
  start_fleet(lab::IngressAction::trim);
  send_burst(2s);
  expect_only_unscheduled_drops();
  EXPECT_GT(get_statistics().trimmed_packets, 100U);
  EXPECT_LT(get_max_latency(), 550ms);
}

TEST_F(IngressRuleTest, DroppedPacketsOfABurstArePulledAgain) {
  start_fleet(lab::IngressAction::drop);
  send_burst(2s);
  expect_only_unscheduled_drops();
  EXPECT_GT(get_statistics().lost_unscheduled_bytes, 500'000U);
  EXPECT_LT(get_max_latency(), 550ms);
}

TEST_F(IngressRuleTest, LossyPathsDoNotPassForAMissingRule) {
  start_fleet(lab::IngressAction::drop, 0.03);
  for (int count = 0; count < 5; ++count) {
    send_burst(10s);
  }
  expect_only_unscheduled_drops();
}

TEST_F(IngressRuleTest, AMissingRuleIsReportedAndIgnoredAfterOneBurst) {
  start_fleet(lab::IngressAction::none);
  send_burst(10s);
  EXPECT_EQ(get_receiver().get_event_count(EventKind::ingress_rule_missing), 1U);
  EXPECT_EQ(get_statistics().ingress_rule_failures, 1U);
  const auto count_drops = [&] {
    return sum_counter(&lab::IngressCounters::drops) +
           sum_counter(&lab::IngressCounters::unscheduled_drops);
  };
  const std::uint64_t drop_count = count_drops();
  send_burst(10s);
  EXPECT_EQ(count_drops(), drop_count);
}

}  // namespace
}  // namespace pullwire::sim
