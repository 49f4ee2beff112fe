// The steps that every packet and every message takes.
#include <benchmark/benchmark.h>

#include "base/buffer_pool.hpp"
#include "base/interval_set.hpp"
#include "runtime/net/datagram_reader.hpp"
#include "runtime/net/datagram_writer.hpp"
#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

// Sends and receives 44 datagrams over loopback. Arguments: their size, and whether they coalesce.
void transfer_datagrams(benchmark::State& state) {
  constexpr std::size_t kBatchSize = 44;
  const auto listeners =
      unwrap_result(UdpSocket::open_listeners(Address::from_ipv4(INADDR_LOOPBACK, 0), false, 1));
  const UdpSocket uplink = unwrap_result(UdpSocket::open_uplink("", std::nullopt));
  const Route route{.remote = listeners[0].get_local_address()};
  const auto size = static_cast<std::size_t>(state.range(0));
  DatagramReader reader(64, kCoalescedBufferSize);
  DatagramWriter writer;
  TransmitQueue queue;
  std::int64_t received_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      queue.reserve_datagram(size);
      queue.commit_datagram(route, size, state.range(1) == 0);
    }
    writer.write_datagrams(queue, std::array{&uplink});
    received_count += std::ssize(reader.read_datagrams(listeners[0], 0));
  }
  state.SetItemsProcessed(received_count);
}
BENCHMARK(transfer_datagrams)->ArgNames({"size", "coalesced"})->ArgsProduct({{100, 1472}, {0, 1}});

// Replaces a random one of 256 live buffers. Argument: the largest size.
void replace_buffer(benchmark::State& state) {
  BufferPool pool(std::make_shared<BufferArena>(128_MiB));
  std::vector<Buffer> buffers(256);
  std::minstd_rand generator(1);
  for ([[maybe_unused]] auto iteration : state) {
    Buffer& buffer = buffers[generator() % buffers.size()];
    pool.recycle_buffer(std::move(buffer));
    buffer = pool.allocate_buffer(state.range(0) - generator() % (state.range(0) / 2));
  }
}
BENCHMARK(replace_buffer)->ArgName("size")->Arg(8_KiB)->Arg(512_KiB);

// Records the fragments of a message of 12 packets, one of which comes last.
void track_fragments(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    IntervalSet received;
    for (const std::uint64_t index : {0, 1, 2, 4, 5, 6, 7, 8, 9, 10, 11, 3}) {
      benchmark::DoNotOptimize(received.insert({index * 1400, (index + 1) * 1400}));
    }
  }
}
BENCHMARK(track_fragments);

// Sends, consumes and confirms a batch through the public API. Arguments: message size and count.
void confirm_messages(benchmark::State& state) {
  EndpointPair pair({.link_rate = 100_gbit, .io_threads = 1});
  const std::jthread consumer([&pair](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::vector<Message> messages = pair.receiver.receive_batch(10ms);
      Message::consume_all(messages);
    }
  });
  const auto bytes = std::make_shared<std::vector<std::byte>>(make_payload(0, state.range(0)));
  wait_for_event(pair.sender, EventKind::connected);
  for ([[maybe_unused]] auto iteration : state) {
    std::int64_t pending_count = 0;
    for (; pending_count < state.range(1); ++pending_count) {
      unwrap_result(pair.connection.send(SharedPayload{*bytes, bytes}));
    }
    while (pending_count > 0) {
      for (Completion& completion : pair.sender.poll_completions(kNoTimeout)) {
        PW_CHECK(completion.outcome() == Outcome::delivered);
        completion.acknowledge();
        --pending_count;
      }
    }
  }
  state.SetItemsProcessed(state.iterations() * state.range(1));
  state.SetBytesProcessed(state.iterations() * state.range(1) * state.range(0));
}
BENCHMARK(confirm_messages)
    ->ArgNames({"size", "count"})
    ->Args({2_KiB, 1})
    ->Args({2_KiB, 4096})
    ->Args({4_MiB, 4})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

}  // namespace
}  // namespace pullwire
