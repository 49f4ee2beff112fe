// The `--metrics` option.
#pragma once

#include "common/options.hpp"
#include "pullwire/prometheus.hpp"

namespace prometheus {
class Exposer;
}

namespace pullwire::tool {

struct MetricsSettings {
  void add_options(OptionSet& options);

  std::string address;
  MetricsOptions limits;
};

/// Serves /metrics, if an address is set, until it is destroyed. Create it before a receiver, which
/// would take the TCP port if it has the same number.
class MetricsServer {
 public:
  explicit MetricsServer(const MetricsSettings& settings);
  /// Takes over the port of `server`. Destroy the result before the endpoint of `collector`.
  MetricsServer(MetricsServer&& server, std::shared_ptr<prometheus::Collectable> collector,
                const Output& output);
  ~MetricsServer();

 private:
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace pullwire::tool
