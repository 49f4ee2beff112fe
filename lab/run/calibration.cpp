#include "lab/run/calibration.hpp"

#include <poll.h>
#include <sched.h>

#include <algorithm>
#include <cstring>

#include "lab/emulator/address_plan.hpp"
#include "lab/run/emulated_network.hpp"
#include "lab/run/ipv4_socket.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint32_t kEchoPort = 7;
constexpr std::uint32_t kHeaderSize = 28;
constexpr double kMaxProbeRate = 20'000;
constexpr double kProbeUtilization = 0.25;
constexpr double kOverloadFactor = 1.5;
constexpr int kSocketBufferSize = 4 << 20;

struct Probe {
  std::uint64_t sequence = 0;
  Instant sent;
};

struct Arrival {
  Probe probe;
  Instant time;
};

/// The datagrams that reached the aggregator's side, and the echoes that returned.
struct Exchange {
  std::vector<Arrival> requests;
  std::vector<Arrival> echoes;
};

class EchoPair {
 public:
  Status open_sockets(const EmulatedNetwork& network) {
    const sockaddr listen_address = make_socket_address(get_endpoint_address(0), kEchoPort);
    const sockaddr remote_address = make_socket_address(get_endpoint_address(0, 0), kEchoPort);
    server_ = open_socket(network.get_aggregator_namespace());
    client_ = open_socket(network.get_gateway_namespace());
    if (::bind(server_.get(), &listen_address, sizeof listen_address) != 0 ||
        ::connect(client_.get(), &remote_address, sizeof remote_address) != 0) {
      return make_errno_error("cannot open the calibration sockets");
    }
    return {};
  }

  /// Sends a datagram of `size` bytes every `interval` for `length`, then receives for `linger`.
  Exchange exchange_probes(std::size_t size, Duration interval, Duration length, Duration linger) {
    Exchange exchange;
    std::vector<std::byte> datagram(size);
    const Instant start = read_clock();
    Instant due = start;
    for (std::uint64_t sequence = 0; due < start + length; ++sequence, due += interval) {
      receive_until(due, exchange);
      const Probe probe{sequence, read_clock()};
      std::memcpy(datagram.data(), &probe, sizeof probe);
      ::send(client_.get(), datagram.data(), datagram.size(), 0);
    }
    receive_until(read_clock() + linger, exchange);
    return exchange;
  }

 private:
  static UniqueDescriptor open_socket(int network_namespace) {
    if (::setns(network_namespace, CLONE_NEWNET) != 0) {
      return {};
    }
    UniqueDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kSocketBufferSize, sizeof kSocketBufferSize);
    return socket;
  }

  void receive_until(Instant deadline, Exchange& exchange) const {
    std::array<pollfd, 2> sockets{{{server_.get(), POLLIN, 0}, {client_.get(), POLLIN, 0}}};
    do {
      const timespec timeout = to_timespec(deadline - read_clock());
      ::ppoll(sockets.data(), sockets.size(), &timeout, nullptr);
      Probe probe;
      sockaddr source{};
      socklen_t source_size = sizeof source;
      while (::recvfrom(server_.get(), &probe, sizeof probe, 0, &source, &source_size) > 0) {
        exchange.requests.push_back({probe, read_clock()});
        ::sendto(server_.get(), &probe, sizeof probe, 0, &source, source_size);
      }
      while (::recv(client_.get(), &probe, sizeof probe, 0) > 0) {
        exchange.echoes.push_back({probe, read_clock()});
      }
    } while (read_clock() < deadline);
  }

  UniqueDescriptor server_;
  UniqueDescriptor client_;
};

void measure_delay_and_loss(const Exchange& exchange, Calibration& calibration) {
  std::vector<Duration> round_trips(exchange.echoes.size());
  std::ranges::transform(exchange.echoes, round_trips.begin(),
                         [](const Arrival& echo) { return echo.time - echo.probe.sent; });
  std::ranges::sort(round_trips);
  calibration.min_rtt = round_trips.front();
  calibration.median_rtt = round_trips[round_trips.size() / 2];

  std::vector<std::uint64_t> sequences(exchange.requests.size());
  std::ranges::transform(exchange.requests, sequences.begin(),
                         [](const Arrival& request) { return request.probe.sequence; });
  std::ranges::sort(sequences);
  double loss_count = 0;
  double run_count = 0;
  std::uint64_t expected = 0;
  for (const std::uint64_t sequence : sequences) {
    if (sequence > expected) {
      loss_count += static_cast<double>(sequence - expected);
      ++run_count;
    }
    expected = sequence + 1;
  }
  calibration.loss = loss_count / static_cast<double>(expected);
  calibration.loss_burst = loss_count / std::max(1.0, run_count);
}

Result<Calibration> measure_path(EchoPair& pair, const PathSpec& path, Duration length) {
  const Duration linger = 2 * (path.rtt + path.buffer + path.jitter) + 100ms;
  const double slower_rate = std::min(path.up_bits_per_second, path.down_bits_per_second);
  const double probe_rate = std::min(
      kMaxProbeRate, kProbeUtilization * slower_rate / (8 * (sizeof(Probe) + kHeaderSize)));
  const Exchange probes =
      pair.exchange_probes(sizeof(Probe), from_seconds(1 / probe_rate), length, linger);
  const double packet_bits = 8.0 * path.mtu;
  const Exchange overload = pair.exchange_probes(
      path.mtu - kHeaderSize, from_seconds(packet_bits / path.up_bits_per_second / kOverloadFactor),
      length, linger);
  if (probes.echoes.empty() || overload.requests.size() < 2) {
    return Error{ErrorCode::network, "too few datagrams crossed the path"};
  }
  Calibration calibration;
  measure_delay_and_loss(probes, calibration);
  calibration.bits_per_second =
      static_cast<double>(overload.requests.size() - 1) * packet_bits / (1 - calibration.loss) /
      to_seconds(overload.requests.back().time - overload.requests.front().time);
  return calibration;
}

}  // namespace

Result<Calibration> calibrate_path(Scenario scenario) {
  scenario.events.clear();
  scenario.load.messages_per_second = 0;
  // The emulator is never stopped in order, so it writes no records.
  const Result<EmulatedNetwork> network =
      EmulatedNetwork::start(scenario, Transport::pullwire, {}, {});
  if (!network) {
    return network.error();
  }
  EchoPair pair;
  if (const Status status = pair.open_sockets(*network); !status) {
    return status.error();
  }
  return measure_path(pair, scenario.gateways[0].paths[0], scenario.duration / 2);
}

}  // namespace pullwire::lab
