#include "runtime/name_resolver.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "crypto/peer_name.hpp"
#include "runtime/system.hpp"

namespace pullwire {
namespace {

constexpr Duration kMinRefreshInterval = 1s;
constexpr std::size_t kMaxAddressCount = 16;
constexpr std::size_t kMaxStandbyCount = 8;

Status append_receiver(const ReceiverAddress& receiver, ParsedConnection& parsed) {
  if (const Status status = validate_peer_name(receiver.name); !status) {
    return Error{ErrorCode::invalid_argument, "receiver name: " + status.error().message};
  }
  if (receiver.addresses.empty() || receiver.addresses.size() > kMaxAddressCount) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("receiver '{}' has {} addresses; expected 1 to {}", receiver.name,
                             receiver.addresses.size(), kMaxAddressCount)};
  }
  parsed.config.receivers.push_back({.name = receiver.name, .address_texts = receiver.addresses});
  parsed.endpoints.emplace_back();
  for (const std::string& text : receiver.addresses) {
    auto endpoint = parse_host_and_port(text);
    if (!endpoint) {
      return endpoint.error();
    }
    const auto address = parse_numeric_address(*endpoint);
    if (endpoint->port == 0 || (address && is_wildcard(*address))) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("address '{}' has port 0 or a wildcard host; expected the address "
                               "at which receiver '{}' is reached",
                               text, receiver.name)};
    }
    if (address) {
      parsed.config.receivers.back().addresses.push_back(*address);
    }
    parsed.endpoints.back().push_back(std::move(*endpoint));
  }
  return {};
}

}  // namespace

Result<ParsedConnection> parse_connect_options(const ConnectOptions& options) {
  if (options.standbys.size() > kMaxStandbyCount) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("standbys has {} entries; expected at most {}",
                             options.standbys.size(), kMaxStandbyCount)};
  }
  std::vector<ReceiverAddress> receivers = {{options.name, options.addresses}};
  receivers.insert(receivers.end(), options.standbys.begin(), options.standbys.end());
  ParsedConnection parsed{
      .config = {.send_buffer = options.send_buffer, .is_diagnostic = options.diagnostic}};
  for (const ReceiverAddress& receiver : receivers) {
    if (const Status status = append_receiver(receiver, parsed); !status) {
      return status.error();
    }
  }
  return parsed;
}

void NameResolver::add_connection(const ReceiverEndpoints& endpoints) {
  Entry entry;
  bool has_name = false;
  for (const auto& receiver_endpoints : endpoints) {
    auto& lookups = entry.lookups.emplace_back();
    for (const HostAndPort& endpoint : receiver_endpoints) {
      lookups.push_back({.endpoint = endpoint});
      has_name |= !parse_numeric_address(endpoint);
    }
  }
  std::unique_lock lock(mutex_);
  const auto connection_index = static_cast<std::uint32_t>(entries_.size());
  entries_.push_back(has_name ? std::move(entry) : Entry());
  lock.unlock();
  refresh_connection(connection_index);
}

void NameResolver::refresh_connection(std::uint32_t connection_index) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[connection_index];
  if (!entry.lookups.empty() && !std::exchange(entry.is_queued, true)) {
    worker_.post_task(
        [this, connection_index, &entry] { resolve_connection(connection_index, entry); },
        entry.next_time);
  }
}

void NameResolver::resolve_connection(std::uint32_t connection_index, Entry& entry) {
  bool has_failed = false;
  for (std::size_t receiver_index = 0; receiver_index < entry.lookups.size(); ++receiver_index) {
    Resolution resolution{connection_index, receiver_index};
    for (Lookup& lookup : entry.lookups[receiver_index]) {
      if (auto addresses = resolve_addresses(lookup.endpoint)) {
        lookup.addresses = std::move(*addresses);
      } else {
        resolution.status = addresses.error();
        has_failed = true;
      }
      for (const Address& address : lookup.addresses) {
        if (std::ranges::count(resolution.addresses, address) == 0 &&
            resolution.addresses.size() < kMaxAddressCount) {
          resolution.addresses.push_back(address);
        }
      }
    }
    callback_(std::move(resolution));
  }
  std::unique_lock lock(mutex_);
  entry.is_queued = false;
  entry.next_time = make_deadline(kMinRefreshInterval);
  lock.unlock();
  if (has_failed) {
    refresh_connection(connection_index);
  }
}

}  // namespace pullwire
