#include "lab/run/competing_flow.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "lab/emulator/address_plan.hpp"
#include "lab/run/ipv4_socket.hpp"
#include "lab/run/shared_object.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint32_t kFirstSinkPort = 10'000;
constexpr std::size_t kBufferSize = 64 << 10;
constexpr int kTcpHeaderSize = 40;

Status run_sink(const sockaddr& address, Instant begin, Instant end,
                std::atomic<std::uint64_t>& received_bytes) {
  const UniqueDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  if (::bind(listener.get(), &address, sizeof address) != 0 || ::listen(listener.get(), 1) != 0) {
    return make_errno_error("the competing flow cannot listen");
  }
  const UniqueDescriptor connection(::accept(listener.get(), nullptr, nullptr));
  std::vector<std::byte> buffer(kBufferSize);
  for (ssize_t size = 0; (size = ::read(connection.get(), buffer.data(), buffer.size())) > 0;) {
    const Instant now = read_clock();
    if (now >= end) {
      break;
    }
    received_bytes += now >= begin ? static_cast<std::uint64_t>(size) : 0;
  }
  return {};
}

Status run_source(const sockaddr& address, const std::string& congestion_control,
                  int segment_size) {
  const UniqueDescriptor connection(::socket(AF_INET, SOCK_STREAM, 0));
  if (::setsockopt(connection.get(), IPPROTO_TCP, TCP_CONGESTION, congestion_control.data(),
                   static_cast<socklen_t>(congestion_control.size())) != 0 ||
      ::setsockopt(connection.get(), IPPROTO_TCP, TCP_MAXSEG, &segment_size, sizeof segment_size) !=
          0 ||
      ::connect(connection.get(), &address, sizeof address) != 0) {
    return make_errno_error("the competing flow cannot connect");
  }
  const std::vector<std::byte> buffer(kBufferSize);
  while (::send(connection.get(), buffer.data(), buffer.size(), MSG_NOSIGNAL) > 0) {
  }
  return {};
}

}  // namespace

Result<CompetingFlow> CompetingFlow::start(const Scenario& scenario, const EmulatedNetwork& network,
                                           std::uint32_t gateway,
                                           const std::string& congestion_control, Instant origin) {
  CompetingFlow flow;
  flow.gateway_ = gateway;
  flow.received_bytes_ = create_shared_object<std::atomic<std::uint64_t>>();
  const std::uint32_t port = kFirstSinkPort + gateway;
  Result<ChildProcess> sink =
      ChildProcess::start_function({.network_namespace = network.get_aggregator_namespace()}, [&] {
        return run_sink(make_socket_address(get_endpoint_address(0), port),
                        origin + scenario.warmup, origin + scenario.duration,
                        *flow.received_bytes_);
      });
  Result<ChildProcess> source =
      ChildProcess::start_function({.network_namespace = network.get_gateway_namespace()}, [&] {
        std::this_thread::sleep_until(origin);
        return run_source(
            make_socket_address(get_endpoint_address(0, gateway), port), congestion_control,
            static_cast<int>(scenario.gateways[gateway].paths[0].mtu) - kTcpHeaderSize);
      });
  if (!sink || !source) {
    return sink ? source.error() : sink.error();
  }
  flow.sink_ = *std::move(sink);
  flow.source_ = *std::move(source);
  return flow;
}

void CompetingFlow::report_goodput(const Scenario& scenario, RunMetadata& metadata) {
  for (ChildProcess* process : {&sink_, &source_}) {
    if (!process->is_running() && !process->wait_for_exit(kNever)) {
      metadata.invalid_reasons.push_back(fmt::format("the flow of gateway {} failed", gateway_));
    }
  }
  const double seconds = to_seconds(scenario.duration - scenario.warmup) / scenario.time_dilation;
  const double megabits = static_cast<double>(*received_bytes_) * 8e-6 / seconds;
  metadata.counters[fmt::format("competing_flow_{}_mbit", gateway_)] = megabits;
  metadata.notes.push_back(
      fmt::format("The competing TCP flow of gateway {} got {:.2f} Mbit/s.", gateway_, megabits));
}

}  // namespace pullwire::lab
