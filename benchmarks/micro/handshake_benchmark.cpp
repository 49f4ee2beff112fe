// The cost of handshakes, and their duration in virtual time.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include "crypto/certificate_authority.hpp"
#include "handshake/openssl_engine.hpp"
#include "lab/fake_crypto/fake_tls_engine.hpp"
#include "tests/handshake/handshake_network.hpp"

namespace pullwire {
namespace {

OpenSslEngine& get_engine() {
  static OpenSslEngine engine(
      *CertificateAuthority::generate_root("CA")->issue_credentials("peer"));
  return engine;
}

std::size_t get_heap_size() {
  return mallinfo2().uordblks;
}

void connect_clients(HandshakeNetwork& network, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    network.add_client(get_engine(), "peer");
  }
  network.run_for(1s);
  PW_CHECK(network.incoming.size() == count);
}

// Both ends, which cost about the same.
void complete_handshake(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    HandshakeNetwork network(get_engine());
    connect_clients(network, 1);
  }
}
BENCHMARK(complete_handshake)->Unit(benchmark::kMicrosecond)->ThreadRange(1, 8);

void measure_receiver_memory(benchmark::State& state) {
  constexpr std::size_t kCount = 200;
  for ([[maybe_unused]] auto iteration : state) {
    HandshakeNetwork network(get_engine());
    network.is_replying = false;
    connect_clients(network, kCount);
    const std::size_t initial_size = get_heap_size();
    network.server.reset();
    const std::size_t middle_size = get_heap_size();
    network.incoming.clear();
    state.counters["handshake_bytes"] = static_cast<double>(initial_size - middle_size) / kCount;
    state.counters["session_bytes"] = static_cast<double>(middle_size - get_heap_size()) / kCount;
  }
}
BENCHMARK(measure_receiver_memory)->Iterations(1)->Unit(benchmark::kMillisecond);

// With the argument 1 the CA is no longer trusted, which takes a full verification.
void verify_peer_again(benchmark::State& state) {
  HandshakeNetwork network(get_engine());
  connect_clients(network, 1);
  OpenSslEngine other_engine(*CertificateAuthority::generate_root("CA")->issue_credentials("peer"));
  const OpenSslEngine& engine = state.range(0) == 0 ? get_engine() : other_engine;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(engine.verify_peer(*network.incoming[0].peer.identity));
  }
}
BENCHMARK(verify_peer_again)->ArgName("untrusted")->DenseRange(0, 1);

void answer_with_retry(benchmark::State& state) {
  HandshakeNetwork network(get_engine(), 1, {.retry_threshold = 0});
  connect_clients(network, 1);
  auto& [route, hello] = network.client_datagrams[0];
  TransmitQueue output;
  for ([[maybe_unused]] auto iteration : state) {
    output.clear();
    network.server->handle_datagram(network.now, {route, hello, network.now}, output);
  }
}
BENCHMARK(answer_with_retry);

// 600 senders with two uplinks and an 80 ms round trip wait for a receiver that then restarts.
// The counters are in virtual time and exclude processing.
void reconnect_fleet(benchmark::State& state) {
  FakeRandom random(1);
  FakeTlsEngine engine("peer", random);
  for ([[maybe_unused]] auto iteration : state) {
    HandshakeNetwork network(engine);
    network.conditions = {.one_way_delay = 40ms,
                          .loss_probability = static_cast<double>(state.range(0)) / 100};
    network.server.reset();
    for (int index = 0; index < 600; ++index) {
      network.add_client(engine, "peer", {}, 2);
    }
    network.run_for(3s);
    network.restart_server();
    const Instant restart_time = network.now;
    network.run_for(10s);
    std::vector<double> durations;
    for (const TestClient& client : network.clients) {
      durations.push_back(1000 * to_seconds(client.end_time - restart_time));
    }
    std::ranges::sort(durations);
    state.counters["p50_ms"] = durations[300];
    state.counters["p99_ms"] = durations[594];
    state.counters["max_ms"] = durations.back();
  }
}
BENCHMARK(reconnect_fleet)
    ->ArgName("loss_percent")
    ->Arg(0)
    ->Arg(1)
    ->Arg(5)
    ->Arg(10)
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace pullwire
