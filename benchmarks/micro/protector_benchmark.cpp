// The cost of packet protection. Arguments: packet size, session count and CipherLibrary.
#include <benchmark/benchmark.h>

#include "crypto/aead_protector.hpp"
#include "lab/fake_crypto/fake_random.hpp"

namespace pullwire {
namespace {

// Each protector can open what it seals.
std::vector<std::unique_ptr<PacketProtector>> create_protectors(const benchmark::State& state) {
  FakeRandom random(1);
  std::vector<std::unique_ptr<PacketProtector>> protectors;
  for (std::int64_t index = 0; index < state.range(1); ++index) {
    const auto secret = random.draw_value<Secret>();
    protectors.push_back(create_aead_protector(
        secret, secret, {.library = static_cast<CipherLibrary>(state.range(2))}));
  }
  return protectors;
}

void seal_and_open_packet(benchmark::State& state) {
  const auto protectors = create_protectors(state);
  std::vector<std::byte> packet(state.range(0));
  std::uint64_t number = 0;
  for ([[maybe_unused]] auto iteration : state) {
    // A large prime stride defeats the prefetcher, as interleaved senders do.
    PacketProtector& protector = *protectors[++number * 7919 % protectors.size()];
    protector.seal_packet(0, number, packet);
    if (!protector.open_packet(0, number, packet)) {
      state.SkipWithError("the packet is not authentic");
      break;
    }
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

BENCHMARK(seal_and_open_packet)
    ->ArgNames({"size", "sessions", "openssl"})
    ->ArgsProduct({{64, 1472, 8952}, {1, 600, 10'000}, {0, 1}});
BENCHMARK(seal_and_open_packet)
    ->ArgNames({"size", "sessions", "openssl"})
    ->ArgsProduct({{1472}, {600}, {0, 1}})
    ->Threads(4);

}  // namespace
}  // namespace pullwire
