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

class Collector final : public prometheus::Collectable {
 public:
  explicit Collector(std::function<std::vector<MetricFamily>()> collect_families)
      : collect_families_(std::move(collect_families)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::vector<prometheus::MetricFamily> families;
    for (const MetricFamily& family : collect_families_()) {
      families.push_back(convert_family(family));
    }
    return families;
  }

 private:
  std::function<std::vector<MetricFamily>()> collect_families_;
};

template <typename Statistics>
std::shared_ptr<Collector> make_collector(std::function<Statistics()> get_statistics,
                                          const MetricsOptions& options) {
  return std::make_shared<Collector>(
      [get_statistics = std::move(get_statistics),
       collector = std::make_shared<MetricsCollector>(options.max_peers)] {
        return collector->collect_families(get_statistics());
      });
}

}  // namespace

std::shared_ptr<prometheus::Collectable> make_sender_collector(
    std::function<SenderStatistics()> get_statistics, const MetricsOptions& options) {
  return make_collector(std::move(get_statistics), options);
}

std::shared_ptr<prometheus::Collectable> make_receiver_collector(
    std::function<ReceiverStatistics()> get_statistics, const MetricsOptions& options) {
  return make_collector(std::move(get_statistics), options);
}

std::shared_ptr<prometheus::Collectable> make_fleet_collector(std::shared_ptr<ReceiptStore> store,
                                                              const MetricsOptions& options) {
  return std::make_shared<Collector>([store = std::move(store), options] {
    return collect_fleet_families(*store, options.max_peers);
  });
}

}  // namespace pullwire
