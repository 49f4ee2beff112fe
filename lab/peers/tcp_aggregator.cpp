#include <algorithm>
#include <thread>

#include "lab/load/identities.hpp"
#include "lab/load/process_usage.hpp"
#include "lab/peers/tcp_socket.hpp"
#include "lab/peers/tcp_transport.hpp"
#include "lab/peers/tcp_worker.hpp"

namespace pullwire::lab {
namespace {

/// Enough for 8 Gbit/s; more threads only add wake-ups.
constexpr std::uint32_t kDefaultThreadCount = 3;

class TcpAggregator final : public AggregatorTransport {
 public:
  explicit TcpAggregator(std::unique_ptr<TcpServer> server) : server_(std::move(server)) {
    for (const auto& worker : server_->workers) {
      threads_.emplace_back([&worker](const std::stop_token& stop) { worker->run_until(stop); });
    }
  }

  AggregatorSample take_sample() override {
    AggregatorSample sample;
    for (const auto& worker : server_->workers) {
      sample.unconsumed_bytes += worker->take_peak_bytes();
    }
    return sample;
  }

 private:
  std::unique_ptr<TcpServer> server_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<AggregatorTransport>> open_tcp_aggregator(AggregatorApplication& application,
                                                                 const AggregatorLaunch& launch) {
  retain_freed_memory();
  auto credentials =
      application.get_context().load_credentials(get_aggregator_name(launch.aggregator));
  if (!credentials) {
    return credentials.error();
  }
  const auto address = resolve_endpoint(launch.listen);
  if (!address) {
    return address.error();
  }
  auto listener = open_tcp_listener(*address, launch.common.transport);
  if (!listener) {
    return listener.error();
  }
  auto server = std::make_unique<TcpServer>(
      TcpServer{application, *std::move(credentials), *std::move(listener)});
  const std::uint32_t thread_count = launch.io_threads > 0
                                         ? launch.io_threads
                                         : std::min(kDefaultThreadCount, count_available_cores());
  while (server->workers.size() < thread_count) {
    auto worker = TcpWorker::open(*server);
    if (!worker) {
      return worker.error();
    }
    server->workers.push_back(*std::move(worker));
  }
  return {std::make_unique<TcpAggregator>(std::move(server))};
}

}  // namespace pullwire::lab
