#include <prometheus/metric_family.h>

#include "pullwire/prometheus.hpp"
#include "runtime/metrics_collector.hpp"

namespace pullwire {
namespace {

prometheus::MetricFamily convert_family(const MetricFamily& source) {
  prometheus::MetricFamily family{.name = source.name,
                                  .help = source.help,
                                  .type = source.is_counter() ? prometheus::MetricType::Counter
                                                              : prometheus::MetricType::Gauge};
  for (const MetricSeries& series : source.series) {
    family.metric.push_back({.counter = {series.value}, .gauge = {series.value}});
    for (const auto& [name, value] : series.labels) {
      family.metric.back().label.push_back({name, value});
    }
  }
  return family;
}

template <typename Statistics>
class Collector final : public prometheus::Collectable {
 public:
  Collector(std::function<Statistics()> get_statistics, const MetricsOptions& options)
      : get_statistics_(std::move(get_statistics)), collector_(options.max_peers) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::vector<prometheus::MetricFamily> families;
    for (const MetricFamily& family : collector_.collect_families(get_statistics_())) {
      families.push_back(convert_family(family));
    }
    return families;
  }

 private:
  std::function<Statistics()> get_statistics_;
  mutable MetricsCollector collector_;
};

}  // namespace

std::shared_ptr<prometheus::Collectable> make_sender_collector(
    std::function<SenderStatistics()> get_statistics, const MetricsOptions& options) {
  return std::make_shared<Collector<SenderStatistics>>(std::move(get_statistics), options);
}

std::shared_ptr<prometheus::Collectable> make_receiver_collector(
    std::function<ReceiverStatistics()> get_statistics, const MetricsOptions& options) {
  return std::make_shared<Collector<ReceiverStatistics>>(std::move(get_statistics), options);
}

}  // namespace pullwire
