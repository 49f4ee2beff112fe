// Batched sends.
#pragma once

#include <sys/socket.h>

#include <set>
#include <vector>

#include "base/datagram.hpp"
#include "runtime/net/socket_address.hpp"
#include "runtime/net/udp_socket.hpp"

namespace pullwire {

/// Sends with `sendmmsg` and UDP_SEGMENT, and without the latter on routes that refuse it.
/// Allocates nothing in the steady state. Not thread-safe.
class DatagramWriter {
 public:
  /// Sends and clears `queue`. `sockets` is indexed by `Route::socket_index` and may hold nulls.
  /// A datagram that the kernel refuses is lost, like one that the network drops.
  /// Returns whether there was no such datagram.
  bool write_datagrams(TransmitQueue& queue, std::span<const UdpSocket* const> sockets);
  /// The same for the UDP routes among `transmits`, whose bytes are in `queue`.
  bool write_transmits(const TransmitQueue& queue, std::span<const Transmit> transmits,
                       std::span<const UdpSocket* const> sockets);
  /// Returns what the latest write lost to a full send buffer. Each copy of a reply is an entry.
  std::span<const Transmit> get_blocked_transmits() const { return blocked_transmits_; }
  /// Makes one system call per datagram and returns whether all of them succeeded.
  static bool write_segments(const UdpSocket& socket, const TransmitQueue& queue,
                             const Transmit& transmit);

 private:
  struct Slot {
    SocketAddress remote;
    iovec buffer;
    alignas(cmsghdr) std::array<std::byte, 64> control;
  };

  static msghdr make_header(const UdpSocket& socket, const Route& route,
                            std::span<const std::byte> bytes, std::size_t segment_size, Slot& slot);
  /// Appends `transmit` to the batch, or sends both if its route refuses segmentation.
  bool add_transmit(const UdpSocket& socket, const TransmitQueue& queue, const Transmit& transmit);
  bool write_batch(const UdpSocket& socket, const TransmitQueue& queue);

  /// The transmits of one socket.
  std::vector<Transmit> batch_;
  std::vector<Transmit> blocked_transmits_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  std::set<Route> unsegmented_routes_;
};

}  // namespace pullwire
