// Reads the per-peer series of a pullwire metrics endpoint.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace pullwire::tool {

/// By metric name without its prefix, such as "pending_messages".
using MetricValues = std::map<std::string, double, std::less<>>;

struct PeerMetrics {
  std::string limiter;
  /// The receiver that serves a sender's connection.
  std::string receiver;
  MetricValues values;
  /// By path label.
  std::map<std::string, MetricValues> paths;
  /// By path label: the local uplink, which only a sender has, and the peer's address.
  std::map<std::string, std::pair<std::string, std::string>> routes;
};

/// By the endpoint's role ("sender" or "receiver") and the peer's name.
using Scrape = std::map<std::pair<std::string, std::string>, PeerMetrics>;

/// Returns the body of http://`address`/metrics. Throws std::runtime_error.
std::string fetch_metrics(const std::string& address);
/// Skips the lines that are not pullwire's.
Scrape parse_metrics(std::string_view text);

}  // namespace pullwire::tool
