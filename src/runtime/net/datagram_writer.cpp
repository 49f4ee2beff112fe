#include "runtime/net/datagram_writer.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace pullwire {
namespace {

constexpr std::size_t kMaxUnsegmentedRouteCount = 4096;

template <typename T>
void append_control_value(msghdr& header, int level, int type, const T& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

// IPsec routes and devices without checksum offload give EIO; some virtual devices give EINVAL.
bool is_segmentation_error(int code) {
  return code == EIO || code == EINVAL;
}

}  // namespace

bool DatagramWriter::write_datagrams(TransmitQueue& queue,
                                     std::span<const UdpSocket* const> sockets) {
  const bool is_complete = write_transmits(queue, queue.get_transmits(), sockets);
  queue.clear();
  return is_complete;
}

bool DatagramWriter::write_transmits(const TransmitQueue& queue,
                                     std::span<const Transmit> transmits,
                                     std::span<const UdpSocket* const> sockets) {
  bool is_complete = true;
  blocked_transmits_.clear();
  for (std::size_t socket_index = 0; socket_index < sockets.size(); ++socket_index) {
    const UdpSocket* socket = sockets[socket_index];
    batch_.clear();
    for (const Transmit& transmit : transmits) {
      if (transmit.route.socket_index != socket_index || transmit.route.is_tcp) {
        continue;
      }
      if (socket == nullptr ||
          (socket->get_family() == AF_INET && !transmit.route.remote.is_ipv4())) {
        is_complete = false;
        continue;
      }
      is_complete &= add_transmit(*socket, queue, transmit);
      if (transmit.route.reply_interface_index != 0) {
        Transmit copy = transmit;
        copy.route.reply_interface_index = 0;
        is_complete &= add_transmit(*socket, queue, copy);
      }
    }
    if (socket != nullptr) {
      is_complete &= write_batch(*socket, queue);
    }
  }
  return is_complete;
}

bool DatagramWriter::add_transmit(const UdpSocket& socket, const TransmitQueue& queue,
                                  const Transmit& transmit) {
  if (transmit.size > transmit.segment_size && unsegmented_routes_.contains(transmit.route)) {
    const bool is_complete = write_batch(socket, queue);
    return write_segments(socket, queue, transmit) && is_complete;
  }
  batch_.push_back(transmit);
  return true;
}

msghdr DatagramWriter::make_header(const UdpSocket& socket, const Route& route,
                                   std::span<const std::byte> bytes, std::size_t segment_size,
                                   Slot& slot) {
  slot.remote = to_socket_address(route.remote, socket.get_family());
  slot.buffer = {const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr header{.msg_name = &slot.remote,
                .msg_namelen = sizeof slot.remote,
                .msg_iov = &slot.buffer,
                .msg_iovlen = 1,
                .msg_control = slot.control.data()};
  if (bytes.size() > segment_size) {
    append_control_value(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(segment_size));
  }
  if (socket.is_wildcard_listener() || route.reply_interface_index != 0) {
    const SocketAddress local = to_socket_address(route.local, socket.get_family());
    if (socket.get_family() == AF_INET) {
      append_control_value(header, IPPROTO_IP, IP_PKTINFO,
                           in_pktinfo{.ipi_ifindex = static_cast<int>(route.reply_interface_index),
                                      .ipi_spec_dst = local.ipv4.sin_addr});
    } else {
      in6_pktinfo info{local.ipv6.sin6_addr, local.ipv6.sin6_scope_id};
      if (route.reply_interface_index != 0) {
        // With a source address, IPv6 prefers a lower metric to the interface. The kernel chooses
        // the same address, which ReplyRouter has checked.
        info = {route.local.is_ipv4() ? info.ipi6_addr : in6addr_any, route.reply_interface_index};
      }
      append_control_value(header, IPPROTO_IPV6, IPV6_PKTINFO, info);
    }
  }
  return header;
}

bool DatagramWriter::write_batch(const UdpSocket& socket, const TransmitQueue& queue) {
  const std::size_t count = batch_.size();
  slots_.resize(std::max(slots_.size(), count));
  headers_.resize(slots_.size());
  for (std::size_t index = 0; index < count; ++index) {
    const Transmit& transmit = batch_[index];
    headers_[index].msg_hdr = make_header(socket, transmit.route, queue.get_bytes(transmit),
                                          transmit.segment_size, slots_[index]);
  }
  bool is_complete = true;
  for (std::size_t index = 0; index < count;) {
    const int sent_count = sendmmsg(socket.get_descriptor(), &headers_[index],
                                    static_cast<unsigned>(count - index), 0);
    if (sent_count > 0) {
      index += static_cast<std::size_t>(sent_count);
      continue;
    }
    const Transmit& refused = batch_[index++];
    if (errno == EAGAIN) {
      blocked_transmits_.push_back(refused);
    }
    if (refused.size > refused.segment_size && is_segmentation_error(errno) &&
        write_segments(socket, queue, refused)) {
      if (unsegmented_routes_.size() == kMaxUnsegmentedRouteCount) {
        unsegmented_routes_.clear();
      }
      unsegmented_routes_.insert(refused.route);
    } else {
      is_complete = false;
    }
  }
  batch_.clear();
  return is_complete;
}

bool DatagramWriter::write_segments(const UdpSocket& socket, const TransmitQueue& queue,
                                    const Transmit& transmit) {
  Slot slot{};
  for (auto bytes = queue.get_bytes(transmit); !bytes.empty();) {
    const std::size_t size = std::min(transmit.segment_size, bytes.size());
    const msghdr header = make_header(socket, transmit.route, bytes.first(size), size, slot);
    if (sendmsg(socket.get_descriptor(), &header, 0) < 0) {
      return false;
    }
    bytes = bytes.subspan(size);
  }
  return true;
}

}  // namespace pullwire
