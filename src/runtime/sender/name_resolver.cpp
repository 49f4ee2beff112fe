#include "runtime/sender/name_resolver.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "base/check.hpp"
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

}  // namespace

Result<ResolvedReceiver> parse_receiver_address(ReceiverAddress receiver) {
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
  ResolvedReceiver parsed{.name = receiver.name, .address_texts = receiver.addresses};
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
      parsed.addresses.push_back(*address);
    }
  }
  parsed.addresses = interleave_families(parsed.addresses);
  return parsed;
}

Result<ConnectionConfig> parse_connect_options(const ConnectOptions& options) {
  if (options.standbys.size() > kMaxStandbyCount) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("standbys has {} entries; expected at most {}",
                             options.standbys.size(), kMaxStandbyCount)};
  }
  std::vector<ReceiverAddress> receivers = {{options.name, options.addresses}};
  receivers.insert(receivers.end(), options.standbys.begin(), options.standbys.end());
  ConnectionConfig config{.send_buffer = options.send_buffer, .is_diagnostic = options.diagnostic};
  for (const ReceiverAddress& receiver : receivers) {
    Result<ResolvedReceiver> parsed = parse_receiver_address(receiver);
    if (!parsed) {
      return parsed.error();
    }
    config.receivers.push_back(std::move(*parsed));
  }
  return config;
}

class NameResolver::State : public std::enable_shared_from_this<State> {
 public:
  State(std::function<void(Resolution)> callback, LookUp look_up)
      : callback_(std::move(callback)), look_up_(std::move(look_up)) {}

  void request_addresses(const ResolvedReceiver& receiver) {
    const std::lock_guard lock(mutex_);
    const std::shared_ptr<Entry> entry = find_or_create_entry(receiver);
    for (Lookup& lookup : entry->lookups) {
      if (!lookup.is_constant && !lookup.has_thread && !is_stopped_) {
        // Without a thread the attach fails, which calls this again.
        auto thread = try_start_thread("pullwire-dns", [self = shared_from_this(), entry, &lookup] {
          self->run_lookup(*entry, lookup);
        });
        lookup.has_thread = static_cast<bool>(thread);
        if (thread) {
          thread->detach();
        }
      }
    }
  }

  void forget_receiver(const ResolvedReceiver& receiver) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = std::ranges::find(entries_, receiver, &Entry::receiver);
        entry != entries_.end()) {
      (*entry)->is_forgotten = true;
      entries_.erase(entry);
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
    HostAndPort endpoint;
    std::vector<Address> addresses;
    bool is_constant = false;
    bool has_thread = false;
    Instant next_time;
  };
  struct Entry {
    ResolvedReceiver receiver;
    std::vector<Lookup> lookups;
    bool is_forgotten = false;
  };

  std::shared_ptr<Entry> find_or_create_entry(const ResolvedReceiver& receiver) {
    if (const auto entry = std::ranges::find(entries_, receiver, &Entry::receiver);
        entry != entries_.end()) {
      return *entry;
    }
    Entry entry{receiver};
    for (const std::string& text : receiver.address_texts) {
      const Result<HostAndPort> endpoint = parse_host_and_port(text);
      PW_CHECK(endpoint);
      const auto address = parse_numeric_address(*endpoint);
      entry.lookups.push_back({*endpoint, address ? std::vector{*address} : std::vector<Address>(),
                               address && !has_scope(*endpoint)});
    }
    return entries_.emplace_back(std::make_shared<Entry>(std::move(entry)));
  }

  void run_lookup(const Entry& entry, Lookup& lookup) {
    std::unique_lock lock(mutex_);
    const auto is_finished = [&] { return is_stopped_ || entry.is_forgotten; };
    while (lookup.has_thread && !condition_.wait_until(lock, lookup.next_time, is_finished)) {
      lock.unlock();
      const Result<std::vector<Address>> addresses = look_up_(lookup.endpoint);
      publish_result(entry, lookup, addresses);
      lock.lock();
      lookup.next_time = make_deadline(kMinRefreshInterval);
      lookup.has_thread = !addresses || has_scope(lookup.endpoint);
    }
  }

  void publish_result(const Entry& entry, Lookup& lookup,
                      const Result<std::vector<Address>>& result) {
    const std::lock_guard callback_lock(callback_mutex_);
    std::unique_lock lock(mutex_);
    if (is_stopped_ || (result && has_scope(lookup.endpoint) && *result == lookup.addresses)) {
      return;
    }
    if (result) {
      lookup.addresses = *result;
    }
    std::vector<Address> addresses;
    for (const Lookup& other : entry.lookups) {
      addresses.insert(addresses.end(), other.addresses.begin(), other.addresses.end());
    }
    lock.unlock();
    callback_({entry.receiver, interleave_families(addresses), result ? Status() : result.error()});
  }

  const std::function<void(Resolution)> callback_;
  const LookUp look_up_;
  /// Is locked before `mutex_`. The callback may call `request_addresses`.
  std::mutex callback_mutex_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::shared_ptr<Entry>> entries_;
  bool is_stopped_ = false;
};

NameResolver::NameResolver(std::function<void(Resolution)> callback, LookUp look_up)
    : state_(std::make_shared<State>(std::move(callback), std::move(look_up))) {}

void NameResolver::request_addresses(const ResolvedReceiver& receiver) {
  state_->request_addresses(receiver);
}

void NameResolver::forget_receiver(const ResolvedReceiver& receiver) {
  state_->forget_receiver(receiver);
}

void NameResolver::stop() {
  state_->stop();
}

}  // namespace pullwire
