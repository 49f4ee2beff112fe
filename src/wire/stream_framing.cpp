#include "wire/stream_framing.hpp"

#include <algorithm>

#include "base/datagram.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kLengthSize = 2;

}  // namespace

void append_framed_datagram(std::span<const std::byte> datagram, std::vector<std::byte>& stream) {
  stream.push_back(static_cast<std::byte>(datagram.size() >> 8U));
  stream.push_back(static_cast<std::byte>(datagram.size()));
  stream.insert(stream.end(), datagram.begin(), datagram.end());
}

bool StreamSplitter::split_input(std::span<std::byte> buffer, std::size_t read_size,
                                 const std::function<void(std::span<std::byte>)>& handle_datagram) {
  std::ranges::copy(remainder_, buffer.begin());
  std::span<std::byte> input = buffer.first(remainder_.size() + read_size);
  while (input.size() >= kLengthSize) {
    const std::size_t size =
        std::to_integer<std::size_t>(input[0]) << 8U | std::to_integer<std::size_t>(input[1]);
    if (size < kPacketHeaderSize || size > kMaxDatagramSize) {
      return false;
    }
    if (input.size() < kLengthSize + size) {
      break;
    }
    handle_datagram(input.subspan(kLengthSize, size));
    input = input.subspan(kLengthSize + size);
  }
  remainder_.assign(input.begin(), input.end());
  return true;
}

}  // namespace pullwire
