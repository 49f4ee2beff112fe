#include "runtime/receiver/udp_listener.hpp"

#include <algorithm>

namespace pullwire {

UdpListener::UdpListener(std::vector<const UdpSocket*> sockets, bool is_reader)
    : sockets_(std::move(sockets)), input_(is_reader ? std::make_unique<Input>() : nullptr) {}

bool UdpListener::read_datagrams(const BatchHandler& handle_batch) {
  bool has_more = false;
  for (std::uint32_t socket_index = 0; socket_index < sockets_.size(); ++socket_index) {
    const auto datagrams = input_->reader.read_datagrams(*sockets_[socket_index], socket_index);
    has_more |= input_->reader.is_full();
    if (!datagrams.empty()) {
      input_->reply_router.assign_interfaces(datagrams);
      handle_batch(datagrams);
    }
  }
  return has_more;
}

void UdpListener::write_datagrams(Instant now, const TransmitQueue& queue) {
  writer_.write_transmits(queue, queue.get_transmits(), sockets_);
  for (const Transmit& transmit : writer_.get_blocked_transmits()) {
    if (!overflow_writer_) {
      overflow_writer_ = std::make_unique<OverflowWriter>();
    }
    overflow_writer_->write_transmit(now, *sockets_[transmit.route.socket_index], queue, transmit);
  }
}

std::vector<int> UdpListener::list_descriptors() const {
  std::vector<int> descriptors(sockets_.size());
  std::ranges::transform(sockets_, descriptors.begin(), &UdpSocket::get_descriptor);
  return descriptors;
}

}  // namespace pullwire
