#include <gmock/gmock.h>
#include <prometheus/text_serializer.h>

#include "pullwire/prometheus.hpp"
#include "runtime/metrics_collector.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;
using testing::Not;

ConnectionStatistics make_connection(const std::string& name, int age_seconds, Limiter limiter) {
  return {.peer_name = name,
          .connected = true,
          .limiter = limiter,
          .oldest_unconfirmed_age = std::chrono::seconds(age_seconds),
          .pending_messages = 2,
          .paths = {{.index = 3,
                     .remote_address = "192.0.2.1:9",
                     .usable = true,
                     .mtu = 1400,
                     .uplink = "eth0"}}};
}

std::string serialize_metrics(const prometheus::Collectable& collector) {
  return prometheus::TextSerializer().Serialize(collector.Collect());
}

TEST(Collector, ExportsAgeLimiterAndPathsWithAddressesInOneSeries) {
  const std::string text = serialize_metrics(*make_sender_collector([] {
    return SenderStatistics{.packets_sent = 7,
                            .connections = {make_connection("agg", 5, Limiter::uplink)}};
  }));
  EXPECT_THAT(text, HasSubstr("counter\npullwire_sender_packets_sent_total 7\n"));
  EXPECT_THAT(text, HasSubstr("gauge\npullwire_sender_peer_oldest_unconfirmed_seconds"
                              "{peer=\"agg\"} 5\n"));
  EXPECT_THAT(text, HasSubstr("peer_limiter{peer=\"agg\",limiter=\"uplink\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("path_mtu_bytes{peer=\"agg\",path=\"3\"} 1400\n"));
  EXPECT_THAT(text,
              HasSubstr(R"(path_info{peer="agg",path="3",uplink="eth0",address="192.0.2.1:9"} 1)"));
  EXPECT_EQ(text.find("192.0.2.1"), text.rfind("192.0.2.1"));
}

TEST(Collector, MergesConnectionsOfOneName) {
  const std::string text = serialize_metrics(*make_receiver_collector([] {
    return ReceiverStatistics{.connections = {make_connection("gw", 1, Limiter::none),
                                              make_connection("gw", 9, Limiter::memory),
                                              make_connection("gw", 4, Limiter::uplink)}};
  }));
  EXPECT_THAT(text, HasSubstr("peer_pending_messages{peer=\"gw\"} 6\n"));
  EXPECT_THAT(text, HasSubstr("peer_oldest_unconfirmed_seconds{peer=\"gw\"} 9\n"));
  EXPECT_THAT(text, HasSubstr("limiter=\"memory\""));
  EXPECT_THAT(text, Not(HasSubstr("limiter=\"uplink\"")));
}

TEST(Collector, BoundsPeerLabelsAcrossScrapes) {
  int next_index = 0;
  const auto collector = make_receiver_collector(
      [&] {
        ReceiverStatistics statistics;
        for (const int end = next_index + 3; next_index < end; ++next_index) {
          statistics.connections.push_back(
              make_connection("gw" + std::to_string(next_index), next_index, Limiter::none));
        }
        return statistics;
      },
      {.max_peers = 2});
  const std::string first = serialize_metrics(*collector);
  EXPECT_THAT(first, HasSubstr("peer=\"gw1\""));
  EXPECT_THAT(first, Not(HasSubstr("peer=\"gw2\"")));
  const std::string second = serialize_metrics(*collector);
  EXPECT_THAT(second, Not(HasSubstr("peer=\"gw")));
  EXPECT_THAT(second, HasSubstr("peer_oldest_unconfirmed_seconds{peer=\"(other)\"} 5\n"));
  EXPECT_THAT(second, Not(HasSubstr("path=")));
}

TEST(Collector, ListsTheLatestPeersOfALargeFleetWithinABoundedSize) {
  const auto collector = make_receiver_collector([] {
    ReceiverStatistics statistics;
    for (int index = 0; index < 25'000; ++index) {
      // The last 500 are late, and the very last is the latest.
      statistics.connections.push_back(make_connection(
          "gw" + std::to_string(100'000 + index), std::max(index - 24'495, 0), Limiter::uplink));
    }
    return statistics;
  });
  const std::string text = serialize_metrics(*collector);
  EXPECT_THAT(text, HasSubstr("oldest_unconfirmed_seconds{peer=\"gw124999\"} 504\n"));
  EXPECT_THAT(text, HasSubstr("path_usable{peer=\"gw124900\""));
  EXPECT_THAT(text, HasSubstr("oldest_unconfirmed_seconds{peer=\"(other)\"} 404\n"));
  EXPECT_THAT(text, HasSubstr("pullwire_receiver_unlisted_peers 23900\n"));
  EXPECT_LT(text.size(), 1'500'000U);
}

TEST(Collector, AbsentNameFreesItsSeriesAfterAnHour) {
  Instant now;
  MetricsCollector collector(1, [&] { return now; });
  const auto list_peer = [&](const std::string& name) {
    const std::vector<MetricFamily> families = collector.collect_families(
        ReceiverStatistics{.connections = {make_connection(name, 0, Limiter::none)}});
    return std::ranges::find(families, "pullwire_receiver_peer_connected", &MetricFamily::name)
        ->series.at(0)
        .labels.at(0)
        .second;
  };
  EXPECT_EQ(list_peer("old"), "old");
  now += 59min;
  EXPECT_EQ(list_peer("new"), "(other)");
  now += 2min;
  EXPECT_EQ(list_peer("new"), "new");
}

}  // namespace
}  // namespace pullwire
