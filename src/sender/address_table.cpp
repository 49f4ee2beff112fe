#include "sender/address_table.hpp"

#include <algorithm>

namespace pullwire {

bool AddressTable::set_addresses(const std::vector<Address>& addresses) {
  if (std::exchange(configured_addresses_, addresses) == addresses) {
    return false;
  }
  std::vector<std::pair<std::size_t, Entry>> ranked;
  std::array<std::size_t, 2> family_counts{};
  for (auto address = addresses.begin(); address != addresses.end(); ++address) {
    if (std::find(addresses.begin(), address, *address) == address) {
      const auto known = std::ranges::find(entries_, *address, &Entry::address);
      ranked.emplace_back(family_counts[address->is_ipv4() ? 1 : 0]++,
                          known == entries_.end() ? Entry{*address} : *known);
    }
  }
  std::ranges::stable_sort(ranked, {}, &std::pair<std::size_t, Entry>::first);
  entries_.clear();
  for (const auto& [rank, entry] : ranked) {
    entries_.push_back(entry);
  }
  return true;
}

bool AddressTable::has_several_hosts() const {
  // One address of each family is taken for one dual-stack host.
  const std::ptrdiff_t ipv4_count =
      std::ranges::count_if(entries_, &Address::is_ipv4, &Entry::address);
  return ipv4_count > 1 || std::ssize(entries_) - ipv4_count > 1;
}

bool AddressTable::can_reach(std::uint32_t uplink_index, const Address& address) const {
  const auto& uplink = context_.uplinks[uplink_index];
  return uplink &&
         (address.is_ipv4() ? uplink->config.supports_ipv4 : uplink->config.supports_ipv6);
}

std::vector<AddressTable::Entry> AddressTable::sort_entries() const {
  std::vector<Entry> entries = entries_;
  std::erase_if(entries, [&](const Entry& entry) {
    bool is_reachable = false;
    for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
      is_reachable |= can_reach(index, entry.address);
    }
    return !is_reachable;
  });
  std::ranges::stable_sort(entries, {}, &Entry::failure_number);
  return entries;
}

std::vector<Route> AddressTable::make_routes(std::span<const Entry> entries) const {
  // Every uplink gets one address before any gets a second, and backup uplinks come last.
  std::vector<Route> routes;
  for (const Entry& entry : entries) {
    for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
      if (routes.size() < kMaxPathCount && can_reach(index, entry.address)) {
        routes.push_back({.socket_index = index, .remote = entry.address});
      }
    }
  }
  std::ranges::stable_partition(routes, [&](const Route& route) {
    return !context_.uplinks[route.socket_index]->config.is_backup;
  });
  return routes;
}

std::vector<Route> AddressTable::list_handshake_routes() const {
  std::vector<Entry> entries = sort_entries();
  if (!entries.empty()) {
    entries.erase(std::remove_if(entries.begin() + 1, entries.end(),
                                 [](const Entry& entry) { return entry.has_refused; }),
                  entries.end());
  }
  return make_routes(entries);
}

bool AddressTable::has_other_address(std::span<const Route> routes) const {
  return std::ranges::any_of(sort_entries(), [&](const Entry& entry) {
    return std::ranges::count(routes, entry.address, &Route::remote) == 0;
  });
}

std::vector<Route> AddressTable::list_session_routes(const Address& first) const {
  std::vector<Entry> entries = sort_entries();
  std::ranges::stable_partition(entries,
                                [&](const Entry& entry) { return entry.address == first; });
  return make_routes(entries);
}

void AddressTable::record_success(const Address& address) {
  const auto found = std::ranges::find(entries_, address, &Entry::address);
  if (found != entries_.end()) {
    *found = {address};
  }
}

void AddressTable::record_failure(const Address& address, bool has_refused) {
  const auto found = std::ranges::find(entries_, address, &Entry::address);
  if (found != entries_.end()) {
    *found = {address, ++failure_count_, has_refused};
  }
}

void AddressTable::record_silence(std::span<const Route> routes) {
  // In reverse, so that an address that got only some of the uplinks gets all of them next time.
  std::vector<Entry> entries = sort_entries();
  std::ranges::reverse(entries);
  for (const Entry& entry : entries) {
    if (std::ranges::count(routes, entry.address, &Route::remote) != 0) {
      record_failure(entry.address, false);
    }
  }
}

}  // namespace pullwire
