// Prometheus metrics over the statistics snapshots. Link pullwire::prometheus.
#pragma once

#include <prometheus/collectable.h>

#include <functional>
#include <memory>

#include "pullwire/receipts.hpp"
#include "pullwire/statistics.hpp"

namespace pullwire {

struct MetricsOptions {
  /// This many peer names get their own series, until they are absent for an hour. A tenth as many
  /// others get them while their messages are the latest. All the rest share `peer="(other)"`.
  std::size_t max_peers = 1000;
};

/// Register the result with a prometheus::Exposer, and keep it alive. Each scrape calls
/// `get_statistics` on the exposer's thread, so destroy the exposer before the endpoint.
PULLWIRE_API std::shared_ptr<prometheus::Collectable> make_sender_collector(
    std::function<SenderStatistics()> get_statistics, const MetricsOptions& options = {});
/// For per-peer series, `get_statistics` must include the connections.
PULLWIRE_API std::shared_ptr<prometheus::Collectable> make_receiver_collector(
    std::function<ReceiverStatistics()> get_statistics, const MetricsOptions& options = {});
/// Each scrape reads the gateways and the members of a shared `store`, so one collector serves a
/// whole database. The `max_peers` gateways that are furthest behind get their own series.
PULLWIRE_API std::shared_ptr<prometheus::Collectable> make_fleet_collector(
    std::shared_ptr<ReceiptStore> store, const MetricsOptions& options = {});

}  // namespace pullwire
