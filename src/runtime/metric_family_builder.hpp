// Collects metric series into families.
#pragma once

#include <fmt/format.h>

#include "runtime/metrics_collector.hpp"

namespace pullwire {

using MetricLabels = decltype(MetricSeries::labels);

class FamilyBuilder {
 public:
  explicit FamilyBuilder(std::string prefix) : prefix_(std::move(prefix)) {}

  void add_series(std::string_view name, const char* help, double value, MetricLabels labels = {}) {
    MetricFamily& family = families_[name];
    if (family.series.empty()) {
      family.name = prefix_ + std::string(name);
      family.help = help;
    }
    for (auto& [label_name, text] : labels) {
      // Prometheus refuses a scrape with invalid UTF-8, and names can be arbitrary bytes.
      const std::string quoted = fmt::format("{:?}", text);
      text = quoted.substr(1, quoted.size() - 2);
    }
    family.series.push_back({std::move(labels), value});
  }

  std::vector<MetricFamily> take_families() {
    std::vector<MetricFamily> families;
    for (auto& [name, family] : families_) {
      families.push_back(std::move(family));
    }
    return families;
  }

 private:
  std::string prefix_;
  std::map<std::string_view, MetricFamily> families_;
};

}  // namespace pullwire
