// The input is a TCP stream, and the sizes of the reads in which it arrives. The datagrams do not
// depend on those sizes, and framing them again gives the stream's bytes.
#include "base/check.hpp"
#include "base/datagram.hpp"
#include "fuzz/fuzz_input.hpp"
#include "wire/packet_header.hpp"
#include "wire/stream_framing.hpp"

namespace pullwire {
namespace {

struct SplitResult {
  std::vector<std::byte> framed;
  bool is_valid = true;
  bool operator==(const SplitResult&) const = default;
};

SplitResult split_stream(std::span<const std::byte> stream, std::size_t buffer_size,
                         std::span<const std::size_t> read_sizes) {
  SplitResult result;
  StreamSplitter splitter;
  std::vector<std::byte> buffer(buffer_size);
  for (std::size_t index = 0; !stream.empty() && result.is_valid; ++index) {
    const std::span<std::byte> space = splitter.get_read_space(buffer);
    PW_CHECK(!space.empty());
    // Another stream has used the buffer meanwhile.
    std::memset(buffer.data(), 0xff, buffer.size() - space.size());
    const std::size_t size =
        std::min({space.size(), stream.size(), read_sizes[index % read_sizes.size()]});
    std::ranges::copy(stream.first(size), space.begin());
    stream = stream.subspan(size);
    result.is_valid = splitter.split_input(buffer, size, [&](std::span<std::byte> datagram) {
      PW_CHECK(datagram.size() >= kPacketHeaderSize && datagram.size() <= kMaxDatagramSize);
      append_framed_datagram(datagram, result.framed);
    });
  }
  return result;
}

}  // namespace
}  // namespace pullwire

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pullwire;
  constexpr std::size_t kMaxFramedSize = kMaxDatagramSize + 2;
  FuzzInput input(data, size);
  const std::size_t buffer_size = kMaxFramedSize + input.take_byte();
  const std::array<std::size_t, 3> read_sizes = {1U + input.take_byte(), 1U + input.take_byte(),
                                                 1U + input.take_value<std::uint16_t>()};
  // Runs of one byte let a short input reach the largest datagrams.
  std::vector<std::byte> stream;
  while (!input.empty() && stream.size() < 4 * kMaxFramedSize) {
    std::ranges::copy(input.take_bytes(input.take_byte()), std::back_inserter(stream));
    if (input.take_flag()) {
      stream.resize(stream.size() + input.take_value<std::uint16_t>() % kMaxFramedSize,
                    std::byte{1});
    }
  }
  const SplitResult result = split_stream(stream, buffer_size, read_sizes);
  PW_CHECK(result == split_stream(stream, stream.size() + kMaxFramedSize, std::array{SIZE_MAX}));
  PW_CHECK(std::ranges::equal(result.framed, std::span(stream).first(result.framed.size())));
  PW_CHECK(!result.is_valid || stream.size() - result.framed.size() < kMaxFramedSize);
  return 0;
}
