// Datagrams in a byte stream, each after its length. See docs/contributors/wire-protocol.md.
#pragma once

#include <functional>
#include <span>
#include <vector>

namespace pullwire {

/// `datagram` has kPacketHeaderSize to kMaxDatagramSize bytes.
void append_framed_datagram(std::span<const std::byte> datagram, std::vector<std::byte>& stream);

/// Splits one stream. Between reads it holds less than one datagram, so many streams can share
/// one read buffer.
class StreamSplitter {
 public:
  /// Returns the part of `buffer` into which to read. `buffer` is larger than a framed datagram.
  std::span<std::byte> get_read_space(std::span<std::byte> buffer) const {
    return buffer.subspan(remainder_.size());
  }
  /// Takes the first `read_size` bytes of the read space, and passes each complete datagram, which
  /// lies in `buffer`, to `handle_datagram`. Returns false at an invalid length, which ends the
  /// stream.
  bool split_input(std::span<std::byte> buffer, std::size_t read_size,
                   const std::function<void(std::span<std::byte>)>& handle_datagram);

 private:
  std::vector<std::byte> remainder_;
};

}  // namespace pullwire
