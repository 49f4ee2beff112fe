// Turns statistics into metric series. The shared library exports it for pullwire::prometheus.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "base/time.hpp"
#include "pullwire/statistics.hpp"

namespace pullwire {

class ReceiptStore;

struct MetricSeries {
  /// Names and values.
  std::vector<std::pair<const char*, std::string>> labels;
  double value = 0;
};

struct MetricFamily {
  std::string name;
  const char* help = "";
  std::vector<MetricSeries> series;

  bool is_counter() const { return name.ends_with("_total"); }
};

/// Thread-safe.
class PULLWIRE_API MetricsCollector {
 public:
  /// See MetricsOptions::max_peers.
  explicit MetricsCollector(std::size_t max_peers,
                            std::function<Instant()> read_clock = std::chrono::steady_clock::now)
      : max_peers_(max_peers), read_clock_(std::move(read_clock)) {}

  std::vector<MetricFamily> collect_families(SenderStatistics statistics);
  std::vector<MetricFamily> collect_families(ReceiverStatistics statistics);

 private:
  template <typename Statistics>
  std::vector<MetricFamily> build_families(Statistics statistics);
  /// Moves the peers without series of their own into one entry, and returns their number.
  std::size_t merge_unlisted_peers(std::map<std::string, ConnectionStatistics>& peers);

  std::size_t max_peers_;
  std::function<Instant()> read_clock_;
  std::mutex mutex_;
  /// When a scrape last had each of the names that always get series.
  std::map<std::string, Instant> listed_names_;
};

/// Reads the gateways and the members of `store`. The `max_gateways` that are furthest behind, and
/// as many whose certificates expire first, get series of their own.
PULLWIRE_API std::vector<MetricFamily> collect_fleet_families(ReceiptStore& store,
                                                              std::size_t max_gateways);

/// Returns Prometheus's text format, version 0.0.4.
std::string format_metrics(const std::vector<MetricFamily>& families);

}  // namespace pullwire
