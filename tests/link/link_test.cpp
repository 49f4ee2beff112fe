#include <gtest/gtest.h>

#include "lab/link/network.hpp"
#include "tests/scenario/scenario_builder.hpp"

namespace pullwire::lab {
namespace {

constexpr Instant kOrigin(100s);
constexpr std::uint32_t kSize = 1500;
constexpr std::uint32_t kPayloadSize = kSize - 28;

Network build_network(const std::vector<std::string>& overrides) {
  Network network(build_scenario(overrides));
  network.set_origin(kOrigin);
  return network;
}

AccessLink build_link(const std::string& path_keys, const std::string& events = "",
                      Direction direction = Direction::up) {
  return build_network({"gateways.0.paths=[{rtt_ms=20, mbit=12" + path_keys + "}]",
                        "events=[" + events + "]"})
      .get_access_link(0, 0, direction);
}

/// Offers `count` packets at the link's rate.
std::vector<Transit> transmit_packets(AccessLink link, int count) {
  std::vector<Transit> transits(static_cast<std::size_t>(count));
  Instant now = kOrigin;
  for (Transit& transit : transits) {
    transit = link.transmit(now += 1ms, kSize);
  }
  return transits;
}

TEST(AccessLinkTest, SerializesThenDropsAtAFullBuffer) {
  AccessLink link = build_link("");
  for (int index = 0; index < 21; ++index) {
    EXPECT_EQ(link.transmit(kOrigin, kSize).arrival, kOrigin + 11ms + index * 1ms);
  }
  EXPECT_EQ(link.transmit(kOrigin, kSize).copy_count, 0);
  EXPECT_EQ(link.transmit(kOrigin + 2ms, kSize).copy_count, 1);
  EXPECT_EQ(link.get_counters().buffer_drops, 1);
}

TEST(AccessLinkTest, ReturnDirectionUsesItsOwnRate) {
  EXPECT_EQ(build_link(", down_mbit=3", "", Direction::down).transmit(kOrigin, kSize).arrival,
            kOrigin + 14ms);
}

TEST(AccessLinkTest, GilbertLossHasTheConfiguredRateAndRunLength) {
  double loss_count = 0;
  double run_count = 0;
  bool was_lost = false;
  for (const Transit& transit :
       transmit_packets(build_link(", loss=0.02, loss_burst=3"), 500'000)) {
    const bool is_lost = transit.copy_count == 0;
    loss_count += is_lost ? 1 : 0;
    run_count += is_lost && !was_lost ? 1 : 0;
    was_lost = is_lost;
  }
  EXPECT_NEAR(loss_count / 500'000, 0.02, 0.002);
  EXPECT_NEAR(loss_count / run_count, 3, 0.2);
}

TEST(AccessLinkTest, JitterKeepsOrderAndReorderBreaksIt) {
  const auto is_ordered = [](const std::string& path_keys) {
    return std::ranges::is_sorted(transmit_packets(build_link(path_keys), 1000), {},
                                  &Transit::arrival);
  };
  EXPECT_TRUE(is_ordered(", jitter_ms=5"));
  EXPECT_FALSE(is_ordered(", reorder=0.1"));
}

TEST(AccessLinkTest, DuplicatesCorruptsAndEnforcesTheMtu) {
  AccessLink link = build_link(", duplicate=1, corrupt=1, mtu=1400");
  EXPECT_EQ(link.transmit(kOrigin, 1401).copy_count, 0);
  const Transit transit = link.transmit(kOrigin, 1400);
  EXPECT_EQ(transit.copy_count, 2);
  std::uint64_t word = 0;
  flip_bit(std::as_writable_bytes(std::span(&word, 1)), transit.corruption.value());
  EXPECT_EQ(std::popcount(word), 1);
}

TEST(AccessLinkTest, CutsOneDirectionForItsDuration) {
  const std::string event = "{at_s=1, for_s=1, kind='cut_path', direction='down'}";
  EXPECT_EQ(build_link("", event).transmit(kOrigin + 1s, kSize).copy_count, 1);
  AccessLink link = build_link("", event, Direction::down);
  EXPECT_EQ(link.transmit(kOrigin + 999ms, kSize).copy_count, 1);
  EXPECT_EQ(link.transmit(kOrigin + 1s, kSize).copy_count, 0);
  EXPECT_EQ(link.transmit(kOrigin + 2s, kSize).copy_count, 1);
}

TEST(AccessLinkTest, RebindingDropsPacketsForTheOldPort) {
  AccessLink link = build_link("", "{at_s=1, kind='rebind_path'}", Direction::down);
  EXPECT_EQ(link.get_binding(kOrigin), 0);
  EXPECT_EQ(link.get_binding(kOrigin + 1s), 1);
  EXPECT_EQ(link.transmit(kOrigin + 1s, kSize, 0).copy_count, 0);
  EXPECT_EQ(link.transmit(kOrigin + 1s, kSize, 1).copy_count, 1);
}

TEST(AccessLinkTest, SetPathChangesOnlyItsKeys) {
  AccessLink link = build_link("", "{at_s=1, kind='set_path', mbit=6}");
  EXPECT_EQ(link.transmit(kOrigin + 1s, kSize).arrival, kOrigin + 1s + 12ms);
}

TEST(IngressLinkTest, SharedLinkCountsDropsPerAggregator) {
  Network network =
      build_network({"aggregators={count=2, shared_link=true, link_mbit=12, link_buffer_kib=15}"});
  for (std::uint32_t index = 0; index < 22; ++index) {
    network.get_ingress_link(index / 11).offer(kOrigin + 150ms, index / 11, kSize, kPayloadSize);
  }
  EXPECT_EQ(network.get_ingress_timeline(0).at(1).drops, 0);
  EXPECT_EQ(network.get_ingress_timeline(1).at(1).drops, 11);
  EXPECT_EQ(network.get_ingress_timeline(1).at(1).bytes, 11 * kSize);
  EXPECT_EQ(network.get_ingress_timeline(1).at(1).max_queue_delay, 11ms);
}

TEST(IngressLinkTest, ARuleActsOnlyOnUnscheduledPacketsAboveItsThreshold) {
  for (const auto& [action, expected] :
       {std::pair("trim", IngressVerdict::trimmed), std::pair("drop", IngressVerdict::dropped),
        std::pair("none", IngressVerdict::forwarded)}) {
    IngressLink link = build_network({"aggregators={ingress_rule=true, link_buffer_kib=16}",
                                      std::string("aggregators.ingress_action=") + action})
                           .get_ingress_link(0);
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(link.offer(kOrigin, 0, kSize, kPayloadSize, true).verdict,
                IngressVerdict::forwarded);
    }
    EXPECT_EQ(link.offer(kOrigin, 0, kSize, kPayloadSize, true).verdict, expected);
    EXPECT_EQ(link.offer(kOrigin, 0, kSize, kPayloadSize).verdict, IngressVerdict::forwarded);
    const IngressCounters& counters = link.get_timeline(0).at(0);
    EXPECT_EQ(counters.drops + counters.trims, 0U);
    EXPECT_EQ(counters.unscheduled_drops, expected == IngressVerdict::forwarded ? 0U : 1U);
  }
}

TEST(IngressLinkTest, TrimsOnlyUdpAndForwardsItFirst) {
  IngressLink link = build_network({"aggregators={trimming=true, link_mbit=12, link_buffer_kib=1}"})
                         .get_ingress_link(0);
  const IngressResult first = link.offer(kOrigin, 0, kSize, kPayloadSize);
  const IngressResult second = link.offer(kOrigin, 0, kSize, kPayloadSize);
  EXPECT_EQ(second.verdict, IngressVerdict::trimmed);
  EXPECT_LT(second.arrival, first.arrival);
  EXPECT_EQ(link.offer(kOrigin, 0, kSize, 0).verdict, IngressVerdict::dropped);
}

TEST(IngressLinkTest, CrossTrafficFillsTheBufferOfASlowedLink) {
  IngressLink link = build_network({R"(events=[{at_s=1, kind="set_link", link_mbit=12},
                                       {at_s=1, for_s=1, kind="cross_traffic", mbit=18}])"})
                         .get_ingress_link(0);
  EXPECT_NEAR(to_seconds(link.offer(kOrigin + 2s, 0, kSize, 0).arrival - kOrigin), 2.5, 0.005);
  EXPECT_EQ(link.offer(kOrigin + 3s, 0, kSize, 0).arrival, kOrigin + 3s + 1ms);
  EXPECT_EQ(link.get_timeline(0).at(15).packets, 0);
}

}  // namespace
}  // namespace pullwire::lab
