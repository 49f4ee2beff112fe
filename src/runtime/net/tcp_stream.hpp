// One non-blocking TCP connection that carries datagrams.
#pragma once

#include "base/datagram.hpp"
#include "runtime/net/arrival_clock.hpp"
#include "runtime/os/system.hpp"
#include "wire/stream_framing.hpp"

namespace pullwire {

/// TCP_NOTSENT_LOWAT. Data in a socket has spent credit and can take no other path.
inline constexpr int kMaxUnsentSize = 32_KiB;

/// Opens a socket for the IP version of `address`. A listener's connections inherit its options.
/// Where the host lacks or forbids `congestion_control`, the host's default applies.
Result<UniqueDescriptor> open_stream_socket(const Address& address,
                                            std::string_view congestion_control);
/// Both return whether the kernel accepted the option.
bool set_socket_option(const UniqueDescriptor& socket, int level, int name, int value);
bool set_socket_option(const UniqueDescriptor& socket, int level, int name, std::string_view value);

/// The result of one read. All streams of a thread share it.
struct StreamInput {
  /// Valid until the next read.
  std::vector<Datagram> datagrams;
  /// Whether the socket may hold more.
  bool has_more = false;
  std::vector<std::byte> buffer;
};

/// Not thread-safe.
class TcpStream {
 public:
  TcpStream(UniqueDescriptor socket, const Route& route)
      : socket_(std::move(socket)), route_(route) {}

  int get_descriptor() const { return socket_.get(); }
  const Route& get_route() const { return route_; }
  /// Returns the `errno` value with which the connection has ended, or 0.
  int get_error() const { return error_; }
  /// Whether the kernel has not taken all that was queued.
  bool has_pending_output() const { return !output_.empty(); }

  /// Makes one system call. With SO_TIMESTAMPNS, every datagram gets the arrival time of the last
  /// segment that was read.
  void read_datagrams(StreamInput& input);
  /// Drops `transmit` if too much output is pending.
  void queue_transmit(const TransmitQueue& queue, const Transmit& transmit);
  void flush_output();

 private:
  void record_error(int code);

  UniqueDescriptor socket_;
  Route route_;
  StreamSplitter splitter_;
  ArrivalClock clock_;
  std::vector<std::byte> output_;
  int error_ = 0;
};

}  // namespace pullwire
