// The input is a compressed message with its stated size, or changes to a valid one. A valid
// message survives the round trip, and no result depends on what its buffer held before.
#include <algorithm>

#include "base/byte_io.hpp"
#include "base/check.hpp"
#include "fuzz/fuzz_input.hpp"
#include "wire/compression.hpp"

namespace {

using namespace pullwire;

std::optional<std::vector<std::byte>> decompress_message(PayloadCodec& codec,
                                                         std::vector<std::byte> message,
                                                         std::size_t saved_size, bool has_headers,
                                                         std::byte previous_contents) {
  message.resize(message.size() + saved_size, previous_contents);
  message.shrink_to_fit();
  return codec.decompress_in_place(message, saved_size, has_headers) ? std::optional(message)
                                                                     : std::nullopt;
}

}  // namespace

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static PayloadCodec codec;
  const std::span input = std::as_bytes(std::span(data, size));
  ByteReader reader(input);
  const auto selector = reader.read_fixed<std::uint8_t>();
  const std::size_t extra_size = reader.read_fixed<std::uint32_t>() %
                                 ((selector & 8U) != 0 ? 3 * kCompressionBlockSize : 4096);
  const auto change_offset = reader.read_fixed<std::uint32_t>();
  const auto change = reader.read_fixed<std::byte>();
  const std::span bytes = reader.read_bytes(reader.get_remaining());
  std::vector message(bytes.begin(), bytes.end());
  std::size_t saved_size = extra_size;
  if (const auto compression = static_cast<Compression>(selector % 4 % 3);
      compression != Compression::none && !bytes.empty()) {
    std::vector<std::byte> original(bytes.size() + extra_size);
    for (std::size_t offset = 0; offset + bytes.size() <= original.size();
         offset += bytes.size() + selector) {
      std::ranges::copy(bytes, original.data() + offset);
    }
    const std::optional<SharedPayload> compressed = codec.compress_payload(compression, original);
    if (!compressed) {
      return 0;
    }
    PW_CHECK(compressed->bytes.size() < original.size());
    message.assign(compressed->bytes.begin(), compressed->bytes.end());
    saved_size = original.size() - message.size();
    PW_CHECK(decompress_message(codec, message, saved_size, false, change) == original);
    PW_CHECK(!decompress_message(codec, message, saved_size + 1, false, change) ||
             original.size() > kCompressionBlockSize);
    message[change_offset % message.size()] ^= change;
  }
  const bool has_headers = (selector & 16U) != 0;
  PW_CHECK(decompress_message(codec, message, saved_size, has_headers, std::byte{0x55}) ==
           decompress_message(codec, message, saved_size, has_headers, std::byte{0xaa}));
  return 0;
}
