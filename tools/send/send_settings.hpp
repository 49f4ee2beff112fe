// The options of `pullwire send`.
#pragma once

#include "common/endpoint_settings.hpp"
#include "common/metrics_server.hpp"

namespace pullwire::tool {

struct SendSettings {
  EndpointSettings endpoint;
  SenderSettings sender;
  MetricsSettings metrics;
  std::vector<std::filesystem::path> paths;
  std::string input_name;
  /// Empty for a plain connection.
  std::string group_name;
  bool is_raw = false;
  bool removes_files = false;
  bool assumes_closed = false;
  bool is_watching = false;
  std::vector<Header> headers;
  Priority priority = Priority::normal;
  std::optional<Duration> expire_after;
  Duration timeout = kNoTimeout;
  Duration drain_timeout = std::chrono::seconds(5);
};

}  // namespace pullwire::tool
