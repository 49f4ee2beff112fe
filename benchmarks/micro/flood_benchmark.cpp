// What a handshake flood costs a real sender, on loopback. The argument is hellos per second.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include "tests/runtime/handshake_flood.hpp"

namespace pullwire {
namespace {

void deliver_during_flood(benchmark::State& state) {
  Receiver receiver = open_receiver();
  const HandshakeFlood flood(receiver, state.range(0));
  std::this_thread::sleep_for(2s);
  Sender sender = open_sender();
  const Instant start_time = read_clock();
  Connection connection = connect_sender(sender, receiver.get_addresses());
  wait_for_event(sender, EventKind::connected);
  state.counters["connect_ms"] = 1000 * to_seconds(read_clock() - start_time);

  std::vector<double> latencies;
  for ([[maybe_unused]] auto iteration : state) {
    std::this_thread::sleep_for(1ms);
    const Instant send_time = read_clock();
    send_message(connection, 0, 16_KiB);
    receive_message(receiver).consume();
    sender.poll_completions(kTestTimeout).at(0).acknowledge();
    latencies.push_back(1000 * to_seconds(read_clock() - send_time));
  }
  std::ranges::sort(latencies);
  state.counters["p50_ms"] = latencies[latencies.size() / 2];
  state.counters["p99_ms"] = latencies[latencies.size() * 99 / 100];
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  state.counters["peak_rss_mib"] = static_cast<double>(usage.ru_maxrss) / 1024;
}
BENCHMARK(deliver_during_flood)
    ->Arg(0)
    ->Arg(10'000)
    ->Arg(100'000)
    ->Iterations(2000)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace pullwire
