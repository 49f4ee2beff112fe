#include "lab/load/payload.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>

#include "lab/load/payment_text.hpp"
#include "lab/scenario/seeded_random.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint64_t kPayloadKey = 0x7061796c;
/// The hardware prefetcher stops at each page, and a payload often comes from another core.
constexpr std::size_t kPrefetchDistance = 4096;

/// Two 64-bit lanes: the vector width that every 64-bit target has.
using Vector = std::uint64_t __attribute__((vector_size(16)));
constexpr std::size_t kVectorCount = 4;
using Block = std::array<Vector, kVectorCount>;

/// Eight independent xorshift128+ generators, which advance in parallel.
class BlockGenerator {
 public:
  BlockGenerator(std::uint64_t seed, MessageKey key, std::size_t size) {
    SeededRandom random(seed, {kPayloadKey, key.gateway, key.aggregator, key.index, size});
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      older_[index] = Vector{random.draw_bits(), random.draw_bits()};
      newer_[index] = Vector{random.draw_bits(), random.draw_bits()};
    }
  }

  Block generate_block() {
    Block block;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      const Vector mixed = older_[index] ^ (older_[index] << 23U);
      older_[index] = newer_[index];
      newer_[index] = mixed ^ (mixed >> 18U) ^ older_[index] ^ (older_[index] >> 5U);
      block[index] = older_[index] + newer_[index];
    }
    return block;
  }

 private:
  Block older_{};
  Block newer_{};
};

}  // namespace

SharedPayload generate_payload(std::uint64_t seed, MessageKey key, std::uint32_t size,
                               PayloadKind kind) {
  if (kind == PayloadKind::payments) {
    auto text = std::make_shared<const std::string>(generate_payment_text(seed, key, size));
    return {std::as_bytes(std::span(*text)), std::move(text)};
  }
  const std::size_t block_count = size / sizeof(Block) + 1;
  // NOLINTNEXTLINE(*-avoid-c-arrays): one uninitialised allocation for the owner and the bytes.
  auto blocks = std::make_shared_for_overwrite<Block[]>(block_count);
  const std::span<Block> output(blocks.get(), block_count);
  BlockGenerator generator(seed, key, size);
  for (Block& block : output) {
    block = generator.generate_block();
  }
  return {std::as_bytes(output).first(size), std::move(blocks)};
}

bool verify_payload(std::uint64_t seed, MessageKey key, std::span<const std::byte> payload,
                    PayloadKind kind) {
  if (kind == PayloadKind::payments) {
    return generate_payment_text(seed, key, payload.size()) ==
           std::string_view(reinterpret_cast<const char*>(payload.data()), payload.size());
  }
  BlockGenerator generator(seed, key, payload.size());
  Vector difference{};
  for (; payload.size() >= sizeof(Block); payload = payload.subspan(sizeof(Block))) {
    __builtin_prefetch(&payload[std::min(kPrefetchDistance, payload.size() - 1)]);
    const Block expected = generator.generate_block();
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      Vector actual;
      std::memcpy(&actual, &payload[index * sizeof(Vector)], sizeof(Vector));
      difference |= actual ^ expected[index];
    }
  }
  const Block tail = generator.generate_block();
  return (difference[0] | difference[1]) == 0 &&
         (payload.empty() || std::memcmp(payload.data(), tail.data(), payload.size()) == 0);
}

}  // namespace pullwire::lab
