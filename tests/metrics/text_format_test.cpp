#include <gmock/gmock.h>
#include <prometheus/text_serializer.h>

#include "pullwire/prometheus.hpp"
#include "pullwire/pullwire.h"
#include "runtime/metrics_collector.hpp"

namespace pullwire {
namespace {

TEST(MetricsText, EqualsThatOfThePrometheusLibrary) {
  const SenderStatistics statistics{
      .packets_sent = 123'456'789'012,
      .connections = {{.peer_name = "a\"b\\c\nd",
                       .oldest_unconfirmed_age = std::chrono::milliseconds(1500),
                       .paths = {{.remote_address = "192.0.2.1:9"}}}}};
  EXPECT_EQ(format_metrics(MetricsCollector(1).collect_families(statistics)),
            prometheus::TextSerializer().Serialize(
                make_sender_collector([&] { return SenderStatistics(statistics); })->Collect()));
}

TEST(MetricsText, IsAvailableInC) {
  pullwire_test_pair* pair = nullptr;
  pullwire_metrics* metrics = nullptr;
  pullwire_sender_statistics* sender = nullptr;
  pullwire_receiver_statistics* receiver = nullptr;
  ASSERT_EQ(pullwire_test_pair_open(nullptr, nullptr, &pair), PULLWIRE_OK);
  ASSERT_EQ(pullwire_metrics_open(0, &metrics), PULLWIRE_OK);
  ASSERT_EQ(pullwire_sender_get_statistics(pair->sender, &sender), PULLWIRE_OK);
  ASSERT_EQ(pullwire_receiver_get_statistics(pair->receiver, true, &receiver), PULLWIRE_OK);
  std::string output;
  const auto append_text = [](void* context, const char* text, std::size_t size) {
    static_cast<std::string*>(context)->append(text, size);
  };
  EXPECT_EQ(pullwire_metrics_format_sender(metrics, sender, append_text, &output), PULLWIRE_OK);
  EXPECT_EQ(pullwire_metrics_format_receiver(metrics, receiver, append_text, &output), PULLWIRE_OK);
  EXPECT_THAT(output, testing::HasSubstr("sender_peer_pending_bytes{peer=\"receiver.test\"} 0\n"));
  EXPECT_THAT(output, testing::HasSubstr("pullwire_receiver_memory_budget_bytes 268435456\n"));
  EXPECT_EQ(pullwire_metrics_format_sender(metrics, nullptr, append_text, &output),
            PULLWIRE_INVALID_ARGUMENT);
  pullwire_receiver_statistics_free(receiver);
  pullwire_sender_statistics_free(sender);
  pullwire_metrics_free(metrics);
  pullwire_test_pair_free(pair);
}

}  // namespace
}  // namespace pullwire
