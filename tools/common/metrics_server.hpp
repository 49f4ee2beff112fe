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

/// Serves /metrics, if an address is set, until it is destroyed.
class MetricsServer {
 public:
  MetricsServer(const MetricsSettings& settings, std::shared_ptr<prometheus::Collectable> collector,
                const Output& output);
  ~MetricsServer();

 private:
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace pullwire::tool
