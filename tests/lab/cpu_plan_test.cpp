#include "lab/run/cpu_plan.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "tests/support/build_paths.hpp"

namespace pullwire::lab {
namespace {

Scenario load_peak() {
  return *load_scenario(get_source_path("scenarios/peak.toml"));
}

std::vector<unsigned> list_cpus(std::size_t count) {
  std::vector<unsigned> cpus(count);
  std::iota(cpus.begin(), cpus.end(), 0);
  return cpus;
}

TEST(CpuPlanTest, GivesEachRoleItsOwnCpus) {
  for (std::size_t count = 8; count <= 64; ++count) {
    const CpuPlan plan = *make_cpu_plan(load_peak(), Transport::tcp_bbr, list_cpus(count), 0);
    std::multiset<unsigned> used;
    for (const auto* cpus : {&plan.emulator, &plan.aggregators, &plan.gateways}) {
      EXPECT_FALSE(cpus->empty());
      used.insert(cpus->begin(), cpus->end());
    }
    EXPECT_TRUE(std::ranges::equal(used, list_cpus(count)));
    EXPECT_LE(plan.emulator.size(), count / 2);
  }
}

TEST(CpuPlanTest, LeavesGatewaysTheCpusThatUdpEmulationDoesNotNeed) {
  const CpuPlan tcp_plan = *make_cpu_plan(load_peak(), Transport::tcp_bbr, list_cpus(32), 0);
  const CpuPlan udp_plan = *make_cpu_plan(load_peak(), Transport::pullwire, list_cpus(32), 0);
  EXPECT_GT(udp_plan.gateways.size(), tcp_plan.gateways.size());
  EXPECT_EQ(udp_plan.aggregators.size(), tcp_plan.aggregators.size());
  EXPECT_EQ(make_cpu_plan(load_peak(), Transport::pullwire, list_cpus(8), 2)->emulator.size(), 3);
}

TEST(CpuPlanTest, CountsTheRepliesToSmallMessages) {
  // 32,000 messages/s are 79,000 packets/s up, and more than that down.
  const Scenario scenario =
      *load_scenario(get_source_path("scenarios/full-rate.toml"), {"load.messages_per_s=4000"});
  EXPECT_EQ(make_cpu_plan(scenario, Transport::pullwire, list_cpus(32), 0)->shard_count, 2);
  EXPECT_EQ(make_cpu_plan(load_peak(), Transport::pullwire, list_cpus(32), 0)->shard_count, 7);
}

TEST(CpuPlanTest, DoesNotPollOnSmallMachinesOrUnderLightLoad) {
  EXPECT_TRUE(make_cpu_plan(load_peak(), Transport::tcp_bbr, list_cpus(2), 0)->emulator.empty());
  EXPECT_TRUE(make_cpu_plan(scale_load(load_peak(), 0.01), Transport::tcp_bbr, list_cpus(32), 0)
                  ->emulator.empty());
  EXPECT_FALSE(make_cpu_plan(load_peak(), Transport::tcp_bbr, list_cpus(2), 1));
}

TEST(CpuPlanTest, DirectRunSeparatesAggregatorsOnLargeMachinesOnly) {
  const CpuPlan plan = make_direct_cpu_plan(load_peak(), list_cpus(32), 8);
  EXPECT_EQ(plan.aggregators.size(), 10);
  EXPECT_EQ(plan.gateways, list_cpus(22));
  EXPECT_TRUE(make_direct_cpu_plan(load_peak(), list_cpus(2), 8).aggregators.empty());
}

TEST(CpuPlanTest, DirectRunOfManyAggregatorsLeavesMostCpusToTheGateways) {
  Scenario scenario = load_peak();
  scenario.aggregators.count = 8;
  EXPECT_EQ(make_direct_cpu_plan(scenario, list_cpus(32), 1).gateways.size(), 24);
}

TEST(CpuPlanTest, ScalesTheLoadDownButNeverUp) {
  EXPECT_LT(compute_load_scale(load_peak(), 2), compute_load_scale(load_peak(), 8));
  EXPECT_EQ(compute_load_scale(load_peak(), 256), 1);
}

}  // namespace
}  // namespace pullwire::lab
