#include "runtime/sender/name_resolver.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "crypto/peer_name.hpp"
#include "runtime/os/system.hpp"

namespace pullwire {
namespace {

constexpr Duration kMinRefreshInterval = 1s;
constexpr std::size_t kMaxAddressCount = 16;

bool has_scope(const HostAndPort& endpoint) {
  return endpoint.host.find('%') != std::string::npos;
}

// Alternates the families (RFC 8305), so that no limit on their number hides one of them.
std::vector<Address> interleave_families(const std::vector<Address>& addresses) {
  std::array<std::vector<Address>, 2> families;
  for (const Address& address : addresses) {
    auto& family = families.at(address.is_ipv4() == addresses.front().is_ipv4() ? 0 : 1);
    if (std::ranges::count(family, address) == 0) {
      family.push_back(address);
    }
  }
  std::vector<Address> result;
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    for (const auto& family : families) {
      if (index < family.size() && result.size() < kMaxAddressCount) {
        result.push_back(family[index]);
      }
    }
  }
  return result;
}

Status append_receiver(ReceiverAddress receiver, ParsedConnection& parsed) {
  // A certificate has the name without the dot of the root.
  if (receiver.name.ends_with('.')) {
    receiver.name.pop_back();
  }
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
  std::vector<Address>& addresses = parsed.config.receivers.back().addresses;
  addresses = interleave_families(addresses);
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

class NameResolver::State : public std::enable_shared_from_this<State> {
 public:
  State(std::function<void(Resolution)> callback, LookUp look_up)
      : callback_(std::move(callback)), look_up_(std::move(look_up)) {}

  std::uint32_t add_connection(const ReceiverEndpoints& endpoints) {
    const std::lock_guard lock(mutex_);
    const auto connection_index = static_cast<std::uint32_t>(connections_.size());
    std::vector<Lookup> lookups;
    for (std::size_t receiver_index = 0; receiver_index < endpoints.size(); ++receiver_index) {
      for (const HostAndPort& endpoint : endpoints[receiver_index]) {
        const auto address = parse_numeric_address(endpoint);
        lookups.push_back({connection_index, receiver_index, endpoint,
                           address ? std::vector{*address} : std::vector<Address>(),
                           address && !has_scope(endpoint)});
      }
    }
    connections_.push_back(std::move(lookups));
    return connection_index;
  }

  void refresh_connection(std::uint32_t connection_index, bool includes_standbys = true) {
    const std::lock_guard lock(mutex_);
    for (Lookup& lookup : connections_[connection_index]) {
      if (!lookup.is_constant && !lookup.has_thread && !is_stopped_ &&
          (includes_standbys || lookup.receiver_index == 0)) {
        // Without a thread the connection fails, which calls this again.
        auto thread = try_start_thread(
            "pullwire-dns", [self = shared_from_this(), &lookup] { self->run_lookup(lookup); });
        lookup.has_thread = static_cast<bool>(thread);
        if (thread) {
          thread->detach();
        }
      }
    }
  }

  void stop() {
    const std::lock_guard callback_lock(callback_mutex_);
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    condition_.notify_all();
  }

 private:
  struct Lookup {
    std::uint32_t connection_index = 0;
    std::size_t receiver_index = 0;
    HostAndPort endpoint;
    std::vector<Address> addresses;
    bool is_constant = false;
    bool has_thread = false;
    Instant next_time;
  };

  void run_lookup(Lookup& lookup) {
    std::unique_lock lock(mutex_);
    while (lookup.has_thread &&
           !condition_.wait_until(lock, lookup.next_time, [this] { return is_stopped_; })) {
      lock.unlock();
      const Result<std::vector<Address>> addresses = look_up_(lookup.endpoint);
      publish_result(lookup, addresses);
      lock.lock();
      lookup.next_time = make_deadline(kMinRefreshInterval);
      lookup.has_thread = !addresses || has_scope(lookup.endpoint);
    }
  }

  void publish_result(Lookup& lookup, const Result<std::vector<Address>>& result) {
    const std::lock_guard callback_lock(callback_mutex_);
    std::unique_lock lock(mutex_);
    if (is_stopped_ || (result && has_scope(lookup.endpoint) && *result == lookup.addresses)) {
      return;
    }
    if (result) {
      lookup.addresses = *result;
    }
    std::vector<Address> addresses;
    for (const Lookup& other : connections_[lookup.connection_index]) {
      if (other.receiver_index == lookup.receiver_index) {
        addresses.insert(addresses.end(), other.addresses.begin(), other.addresses.end());
      }
    }
    lock.unlock();
    callback_({lookup.connection_index, lookup.receiver_index, interleave_families(addresses),
               result ? Status() : result.error()});
  }

  const std::function<void(Resolution)> callback_;
  const LookUp look_up_;
  /// Is locked before `mutex_`. The callback may call `refresh_connection`.
  std::mutex callback_mutex_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::vector<Lookup>> connections_;
  bool is_stopped_ = false;
};

NameResolver::NameResolver(std::function<void(Resolution)> callback, LookUp look_up)
    : state_(std::make_shared<State>(std::move(callback), std::move(look_up))) {}

void NameResolver::add_connection(const ReceiverEndpoints& endpoints) {
  state_->refresh_connection(state_->add_connection(endpoints));
}

void NameResolver::refresh_connection(std::uint32_t connection_index, bool includes_standbys) {
  state_->refresh_connection(connection_index, includes_standbys);
}

void NameResolver::stop() {
  state_->stop();
}

}  // namespace pullwire
