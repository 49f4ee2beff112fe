// One-byte messages through one connection on loopback, with a thread for each role.
#include <benchmark/benchmark.h>

#include <thread>

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

void measure_one_byte_messages(benchmark::State& state) {
  constexpr std::size_t kMessageCount = 2'000'000;
  Receiver receiver = open_receiver({.io_threads = 1});
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, receiver.get_addresses());
  const std::array<std::byte, 1> payload{};
  for ([[maybe_unused]] auto iteration : state) {
    const std::jthread consumer([&] {
      for (std::size_t count = 0; count < kMessageCount;) {
        for (Message& message : receiver.receive_batch(kTestTimeout, 4096)) {
          message.consume();
          ++count;
        }
      }
    });
    const std::jthread collector([&] {
      for (std::size_t count = 0; count < kMessageCount;) {
        for (Completion& completion : sender.poll_completions(kTestTimeout)) {
          completion.acknowledge();
          ++count;
        }
      }
    });
    for (std::size_t count = 0; count < kMessageCount; ++count) {
      unwrap_result(connection.send(payload));
    }
  }
  const auto message_count = state.iterations() * std::int64_t{kMessageCount};
  state.SetItemsProcessed(message_count);
  state.counters["messages_per_packet"] = static_cast<double>(message_count) /
                                          static_cast<double>(sender.get_statistics().packets_sent);
}

BENCHMARK(measure_one_byte_messages)->UseRealTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace pullwire
