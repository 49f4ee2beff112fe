#include "runtime/receiver/reply_router.hpp"

namespace pullwire {
namespace {

constexpr Duration kCheckInterval = 1s;
/// Forged source addresses must not grow the cache without bound.
constexpr std::size_t kMaxRouteCount = 16'384;

}  // namespace

ReplyRouter::ReplyRouter() : table_(RoutingTable::open()) {
  if (table_) {
    interfaces_ = table_->list_default_interfaces();
  }
}

void ReplyRouter::assign_interfaces(std::span<Datagram> datagrams) {
  if (!table_ || datagrams.empty()) {
    return;
  }
  if (const Instant now = datagrams.back().arrival_time; now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    const RoutingTable::Change change = table_->read_changes();
    if (change == RoutingTable::Change::any) {
      interfaces_ = table_->list_default_interfaces();
    }
    if (change != RoutingTable::Change::none) {
      reply_interfaces_.clear();
    }
  }
  if (interfaces_.empty()) {
    return;
  }
  for (Datagram& datagram : datagrams) {
    datagram.route.reply_interface_index = find_reply_interface(*table_, datagram.route);
  }
}

std::uint32_t ReplyRouter::find_reply_interface(RoutingTable& table, const Route& route) {
  if (reply_interfaces_.size() == kMaxRouteCount) {
    reply_interfaces_.clear();
  }
  const auto [entry, is_new] = reply_interfaces_.try_emplace(route);
  if (is_new) {
    const std::uint32_t owner = table.find_owning_interface(route.local);
    if (table.is_alternative_interface(route.local, route.remote, owner) &&
        (route.local.is_ipv4() || table.is_preferred_source(route.local, route.remote, owner))) {
      entry->second = owner;
    }
  }
  return entry->second;
}

}  // namespace pullwire
