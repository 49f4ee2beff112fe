#include "runtime/receiver/overflow_writer.hpp"

#include "runtime/net/datagram_writer.hpp"

namespace pullwire {
namespace {

constexpr Duration kCacheLifetime = 1s;
/// Forged source addresses must not grow the cache without bound.
constexpr std::size_t kMaxCachedRouteCount = 16'384;

}  // namespace

void OverflowWriter::write_transmit(Instant now, const UdpSocket& listener,
                                    const TransmitQueue& queue, const Transmit& transmit) {
  if (now >= expiry_time_ || output_interfaces_.size() == kMaxCachedRouteCount) {
    expiry_time_ = now + kCacheLifetime;
    output_interfaces_.clear();
    std::erase_if(sockets_, [](const auto& entry) { return !entry.second; });
  }
  const std::pair key(transmit.route.socket_index, find_output_interface(transmit.route));
  auto entry = sockets_.find(key);
  if (entry == sockets_.end()) {
    entry = sockets_.emplace(key, listener.open_send_only_socket()).first;
  }
  if (entry->second) {
    DatagramWriter::write_segments(*entry->second, queue, transmit);
  }
}

std::uint32_t OverflowWriter::find_output_interface(const Route& route) {
  if (route.reply_interface_index != 0 || !table_) {
    return route.reply_interface_index;
  }
  const auto [entry, is_new] = output_interfaces_.try_emplace(route);
  if (is_new) {
    entry->second = table_->find_output_interface(route.local, route.remote);
  }
  return entry->second;
}

}  // namespace pullwire
