#include "runtime/net/tcp_stream.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/net/socket_options.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kReadBufferSize = 64_KiB;
constexpr std::size_t kMaxPendingSize = 64_KiB;

}  // namespace

bool set_socket_option(const UniqueDescriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

bool set_socket_option(const UniqueDescriptor& socket, int level, int name,
                       std::string_view value) {
  return setsockopt(socket.get(), level, name, value.data(), value.size()) == 0;
}

Result<UniqueDescriptor> open_stream_socket(const Address& address,
                                            std::string_view congestion_control) {
  auto result = open_private_descriptor("TCP socket", [&] {
    return socket(address.is_ipv4() ? AF_INET : AF_INET6,
                  SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  });
  if (!result) {
    return result.error();
  }
  set_socket_option(*result, IPPROTO_TCP, TCP_CONGESTION, congestion_control);
  // The user timeout also bounds how long the kernel keeps the output of a closed connection.
  if (const Status status = set_socket_options(
          result->get(),
          {{"TCP_NODELAY", IPPROTO_TCP, TCP_NODELAY, 1},
           {"TCP_NOTSENT_LOWAT", IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentSize},
           {"TCP_USER_TIMEOUT", IPPROTO_TCP, TCP_USER_TIMEOUT, kMaxRoundTripTime / 1ms}});
      !status) {
    return status.error();
  }
  return result;
}

void TcpStream::read_datagrams(StreamInput& input) {
  input.datagrams.clear();
  input.buffer.resize(kReadBufferSize);
  const std::span<std::byte> space = splitter_.get_read_space(input.buffer);
  iovec buffer{space.data(), space.size()};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr header{.msg_iov = &buffer,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const Instant start_time = read_clock();
  const ssize_t size = recvmsg(socket_.get(), &header, 0);
  input.has_more = size == std::ssize(space);
  if (size <= 0) {
    record_error(size == 0 ? ESHUTDOWN : errno);
    return;
  }
  clock_.sample_clocks();
  const Instant arrival_time = clock_.convert_timestamp(read_receive_timestamp(header));
  if (!input.has_more) {
    clock_.set_drain_time(start_time);
  }
  const auto add_datagram = [&](std::span<std::byte> bytes) {
    input.datagrams.push_back({route_, bytes, arrival_time});
  };
  if (!splitter_.split_input(input.buffer, size, std::cref(add_datagram))) {
    record_error(EPROTO);
  }
}

void TcpStream::queue_transmit(const TransmitQueue& queue, const Transmit& transmit) {
  if (output_.size() >= kMaxPendingSize) {
    return;
  }
  for (auto bytes = queue.get_bytes(transmit); !bytes.empty();) {
    const auto datagram = bytes.first(std::min(transmit.segment_size, bytes.size()));
    append_framed_datagram(datagram, output_);
    bytes = bytes.subspan(datagram.size());
  }
}

void TcpStream::flush_output() {
  if (output_.empty()) {
    return;
  }
  const ssize_t size = send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
  if (size < 0) {
    record_error(errno);
  } else {
    output_.erase(output_.begin(), output_.begin() + size);
  }
}

void TcpStream::record_error(int code) {
  if (error_ == 0 && code != EAGAIN && code != EINTR) {
    error_ = code;
  }
}

}  // namespace pullwire
