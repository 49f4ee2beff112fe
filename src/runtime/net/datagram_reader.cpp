#include "runtime/net/datagram_reader.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace pullwire {
namespace {

template <typename T>
T read_control_value(const cmsghdr* control) {
  T value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

struct ControlValues {
  std::size_t segment_size = 0;
};

// Also stores the destination address, if there is one, in `local`.
ControlValues read_control_values(msghdr& header, Address& local) {
  ControlValues values;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    const int level = control->cmsg_level;
    const int type = control->cmsg_type;
    if (level == SOL_UDP && type == UDP_GRO) {
      values.segment_size = static_cast<std::size_t>(read_control_value<int>(control));
    } else if (level == IPPROTO_IP && type == IP_PKTINFO) {
      const auto info = read_control_value<in_pktinfo>(control);
      local = Address::from_ipv4(ntohl(info.ipi_addr.s_addr), local.port);
    } else if (level == IPPROTO_IPV6 && type == IPV6_PKTINFO) {
      const auto info = read_control_value<in6_pktinfo>(control);
      std::memcpy(local.ip.data(), &info.ipi6_addr, local.ip.size());
      local.scope_id = IN6_IS_ADDR_LINKLOCAL(&info.ipi6_addr) ? info.ipi6_ifindex : 0;
    }
  }
  return values;
}

}  // namespace

DatagramReader::DatagramReader(std::size_t buffer_count, std::size_t buffer_size)
    : storage_(std::make_unique_for_overwrite<std::byte[]>(buffer_count * buffer_size)),
      slots_(buffer_count),
      headers_(buffer_count),
      used_count_(buffer_count) {
  for (std::size_t index = 0; index < buffer_count; ++index) {
    slots_[index].buffer = {&storage_[index * buffer_size], buffer_size};
  }
}

std::span<Datagram> DatagramReader::read_datagrams(const UdpSocket& socket,
                                                   std::uint32_t socket_index) {
  for (std::size_t index = 0; index < used_count_; ++index) {
    Slot& slot = slots_[index];
    headers_[index].msg_hdr = {.msg_name = &slot.remote,
                               .msg_namelen = sizeof slot.remote,
                               .msg_iov = &slot.buffer,
                               .msg_iovlen = 1,
                               .msg_control = slot.control.data(),
                               .msg_controllen = slot.control.size()};
  }
  ArrivalClock& clock = clocks_[socket_index];
  const Instant start_time = read_clock();
  const int count = recvmmsg(socket.get_descriptor(), headers_.data(),
                             static_cast<unsigned>(headers_.size()), 0, nullptr);
  used_count_ = static_cast<std::size_t>(std::max(count, 0));
  if (used_count_ == 0) {
    clock.set_drain_time(start_time);
    return {};
  }
  datagrams_.clear();
  clock.sample_clocks();
  Datagram datagram{.route = {.socket_index = socket_index}};
  for (std::size_t index = 0; index < used_count_; ++index) {
    mmsghdr& header = headers_[index];
    if ((header.msg_hdr.msg_flags & MSG_TRUNC) != 0) {
      continue;
    }
    datagram.route.remote = to_address(slots_[index].remote);
    datagram.route.local = socket.get_local_address();
    const ControlValues values = read_control_values(header.msg_hdr, datagram.route.local);
    datagram.arrival_time = clock.convert_timestamp(read_receive_timestamp(header.msg_hdr));
    std::span bytes(static_cast<std::byte*>(slots_[index].buffer.iov_base), header.msg_len);
    const std::size_t segment_size = values.segment_size > 0 ? values.segment_size : bytes.size();
    while (!bytes.empty() && segment_size <= kMaxDatagramSize) {
      datagram.bytes = bytes.first(std::min(segment_size, bytes.size()));
      datagrams_.push_back(datagram);
      bytes = bytes.subspan(datagram.bytes.size());
    }
  }
  if (!is_full()) {
    clock.set_drain_time(start_time);
  }
  return datagrams_;
}

}  // namespace pullwire
