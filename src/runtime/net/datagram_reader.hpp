// Batched receives.
#pragma once

#include <sys/socket.h>

#include <map>
#include <memory>
#include <vector>

#include "base/datagram.hpp"
#include "runtime/net/arrival_clock.hpp"
#include "runtime/net/socket_address.hpp"
#include "runtime/net/udp_socket.hpp"

namespace pullwire {

/// Holds the largest batch that UDP_GRO coalesces. The extra cache lines keep the starts of
/// successive buffers out of one cache set.
inline constexpr std::size_t kCoalescedBufferSize = 65'536 + 23 * 64;

/// Reuses its buffers, and so allocates nothing in the steady state. Not thread-safe.
class DatagramReader {
 public:
  DatagramReader(std::size_t buffer_count, std::size_t buffer_size);

  /// Makes one system call and splits coalesced batches. The result is valid until the next call.
  /// `Route::local` is the address that was reached.
  std::span<Datagram> read_datagrams(const UdpSocket& socket, std::uint32_t socket_index);
  /// Whether the last read used every buffer, so that the socket may hold more.
  bool is_full() const { return used_count_ == headers_.size(); }

 private:
  struct Slot {
    SocketAddress remote;
    iovec buffer;
    alignas(cmsghdr) std::array<std::byte, 112> control;
  };

  std::unique_ptr<std::byte[]> storage_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  std::size_t used_count_;
  std::vector<Datagram> datagrams_;
  /// By socket index.
  std::map<std::uint32_t, ArrivalClock> clocks_;
};

}  // namespace pullwire
