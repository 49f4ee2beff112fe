// Small messages through one connection on loopback, with a thread for each role.
#include <benchmark/benchmark.h>

#include <thread>

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMessageCount = 1'000'000;

void consume_stream(Receiver& receiver, bool is_batched) {
  for (std::size_t count = 0; count < kMessageCount;) {
    std::vector<Message> messages = receiver.receive_batch(kTestTimeout);
    for (const Message& message : messages) {
      PW_CHECK(message.tag() == count);
      ++count;
    }
    if (is_batched) {
      Message::consume_all(messages);
    } else {
      std::ranges::for_each(messages, &Message::consume);
    }
  }
}

void acknowledge_stream(Sender& sender, bool is_batched) {
  for (std::size_t count = 0; count < kMessageCount;) {
    std::vector<Completion> completions = sender.poll_completions(kTestTimeout);
    count += std::ranges::count(completions, Outcome::delivered, &Completion::outcome);
    if (is_batched) {
      Completion::acknowledge_all(completions);
    } else {
      std::ranges::for_each(completions, &Completion::acknowledge);
    }
  }
}

// Arguments: the message size, and whether to use `consume_all` and `acknowledge_all`.
void stream_messages(benchmark::State& state) {
  EndpointPair pair({.io_threads = 1});
  const std::vector<std::byte> payload(state.range(0));
  const bool is_batched = state.range(1) != 0;
  for ([[maybe_unused]] auto iteration : state) {
    std::thread consumer =
        start_thread("consumer", [&] { consume_stream(pair.receiver, is_batched); });
    std::thread collector =
        start_thread("collector", [&] { acknowledge_stream(pair.sender, is_batched); });
    for (std::uint64_t tag = 0; tag < kMessageCount; ++tag) {
      unwrap_result(pair.connection.send(payload, {.tag = tag}));
    }
    consumer.join();
    collector.join();
  }
  const auto message_count = state.iterations() * std::int64_t{kMessageCount};
  state.SetItemsProcessed(message_count);
  state.counters["messages_per_packet"] =
      static_cast<double>(message_count) /
      static_cast<double>(pair.sender.get_statistics().packets_sent);
}

BENCHMARK(stream_messages)
    ->ArgNames({"size", "batched"})
    ->ArgsProduct({{1, 2_KiB}, {0, 1}})
    ->MinTime(2)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace pullwire
