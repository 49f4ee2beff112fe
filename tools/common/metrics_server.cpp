#include "common/metrics_server.hpp"

#include <fmt/format.h>
#include <prometheus/exposer.h>

#include "common/values.hpp"

namespace pullwire::tool {

void MetricsSettings::add_options(OptionSet& options) {
  options.add_value("metrics", "ADDRESS:PORT", address, parse_address,
                    "Serve Prometheus metrics over HTTP, without authentication");
  options.add_value("metrics_max_peers", "COUNT", limits.max_peers, parse_count,
                    "Peer names that get their own series (default 1000)");
}

MetricsServer::MetricsServer(const MetricsSettings& settings) {
  if (settings.address.empty()) {
    return;
  }
  try {
    exposer_ = std::make_unique<prometheus::Exposer>(settings.address);
  } catch (const std::exception&) {
    throw std::runtime_error(
        fmt::format("cannot serve metrics on {}: the port is in use or the address is not local",
                    settings.address));
  }
}

MetricsServer::MetricsServer(MetricsServer&& server,
                             std::shared_ptr<prometheus::Collectable> collector,
                             const Output& output)
    : collector_(std::move(collector)), exposer_(std::move(server.exposer_)) {
  if (!exposer_) {
    return;
  }
  exposer_->RegisterCollectable(collector_);
  const int port = exposer_->GetListeningPorts().at(0);
  output.print_result({{"event", "metrics"}, {"port", port}},
                      fmt::format("serving metrics on port {}", port));
}

MetricsServer::~MetricsServer() = default;

}  // namespace pullwire::tool
