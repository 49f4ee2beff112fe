#include "store/crc32c.hpp"

#include <array>
#include <cstring>

#if defined(__x86_64__)
#include <nmmintrin.h>
#endif

namespace pullwire {
namespace {

constexpr std::array<std::uint32_t, 256> kByteRemainders = [] {
  constexpr std::uint32_t kReflectedPolynomial = 0x82f63b78;
  std::array<std::uint32_t, 256> remainders{};
  for (std::uint32_t value = 0; value < remainders.size(); ++value) {
    std::uint32_t remainder = value;
    for (int bit = 0; bit < 8; ++bit) {
      remainder = (remainder >> 1U) ^ ((remainder & 1U) * kReflectedPolynomial);
    }
    remainders[value] = remainder;
  }
  return remainders;
}();

#if defined(__x86_64__)
/// Consumes the whole 64-bit words of `bytes`.
__attribute__((target("sse4.2"))) std::uint32_t consume_words(std::uint64_t state,
                                                              std::span<const std::byte>& bytes) {
  const std::size_t size = bytes.size() / sizeof(std::uint64_t) * sizeof(std::uint64_t);
  for (std::size_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes.data() + offset, sizeof(word));
    state = _mm_crc32_u64(state, word);
  }
  bytes = bytes.subspan(size);
  return static_cast<std::uint32_t>(state);
}
#endif

}  // namespace

std::uint32_t extend_crc32c(std::uint32_t checksum, std::span<const std::byte> bytes) {
  std::uint32_t state = ~checksum;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("sse4.2") != 0) {
    state = consume_words(state, bytes);
  }
#endif
  for (const std::byte value : bytes) {
    state = (state >> 8U) ^ kByteRemainders[(state ^ static_cast<std::uint32_t>(value)) & 0xffU];
  }
  return ~state;
}

}  // namespace pullwire
