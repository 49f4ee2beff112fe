#include "runtime/sender/uplink_discovery.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace pullwire {
namespace {

constexpr Duration kRoutePollInterval = 1s;

bool is_default_uplink(const Uplink& uplink) {
  return uplink.interface.empty() && uplink.local_address.empty();
}

}  // namespace

UplinkDiscovery::UplinkDiscovery(UplinkSet& uplinks, SenderPoller& poller, const Logger& logger)
    : uplinks_(uplinks), poller_(poller), logger_(logger) {}

Status UplinkDiscovery::add_uplink(Instant now, const Uplink& uplink) {
  Status status;
  if (is_default_uplink(uplink)) {
    status = uplinks_.add_uplink(now, uplink, [this](const Address& destination) {
      return std::optional(find_default_name(destination));
    });
    has_default_uplink_ |= static_cast<bool>(status);
  } else {
    // The discovered uplinks go first, since one of them may have the same interface.
    interfaces_.clear();
    update_uplinks(now);
    status = uplinks_.add_uplink(now, uplink);
    named_uplink_count_ += status ? 1 : 0;
  }
  read_interfaces();
  update_uplinks(now);
  return status;
}

Status UplinkDiscovery::remove_uplink(Instant now, const Uplink& uplink) {
  if (!is_default_uplink(uplink) && named_uplink_count_ == 0) {
    return make_uplink_error(uplink, "is not present");
  }
  if (Status status = uplinks_.remove_uplink(now, uplink); !status) {
    return status;
  }
  if (is_default_uplink(uplink)) {
    has_default_uplink_ = false;
  } else {
    --named_uplink_count_;
  }
  read_interfaces();
  update_uplinks(now);
  return {};
}

void UplinkDiscovery::handle_route_changes(Instant now) {
  if (table_ && table_->read_changes() == RoutingTable::Change::any) {
    read_interfaces();
  }
  default_names_.clear();
  update_uplinks(now);
}

void UplinkDiscovery::poll_routes(Instant now) {
  if (discovered_.empty() || now < next_poll_time_) {
    return;
  }
  next_poll_time_ = now + kRoutePollInterval;
  handle_route_changes(now);
}

void UplinkDiscovery::close_sockets() {
  if (table_) {
    poller_.remove_socket(table_->get_descriptor());
    table_.reset();
  }
}

void UplinkDiscovery::read_interfaces() {
  interfaces_.clear();
  if (!has_default_uplink_) {
    return;
  }
  if (!table_) {
    Result<RoutingTable> table = RoutingTable::open();
    const Status status =
        table ? poller_.add_socket(table->get_descriptor(), SenderPoller::kRoutingIndex)
              : table.error();
    if (!status) {
      logger_.write_line(LogLevel::warning,
                         "uplinks are not discovered: " + status.error().message);
      return;
    }
    table_ = std::move(*table);
  }
  if (named_uplink_count_ == 0) {
    interfaces_ = table_->list_default_interfaces();
    interfaces_.resize(std::min<std::size_t>(interfaces_.size(), kMaxPathCount - 1));
  }
}

bool UplinkDiscovery::is_current(const DiscoveredUplink& uplink) {
  return table_ && std::ranges::count(interfaces_, uplink.interface) != 0 &&
         std::ranges::all_of(uplink.is_used_by_destination, [&](const auto& entry) {
           // A path stays when the kernel moves its own route there, as it may move back at any
           // time.
           const auto& [destination, is_used] = entry;
           return is_used
                      ? table_->is_eligible_interface({}, destination, uplink.interface.index)
                      : !table_->is_alternative_interface({}, destination, uplink.interface.index);
         });
}

void UplinkDiscovery::update_uplinks(Instant now) {
  // An uplink whose destinations have changed is added again, which makes the core ask again.
  for (const auto& uplink : std::exchange(discovered_, {})) {
    if (is_current(*uplink)) {
      discovered_.push_back(uplink);
    } else if (uplinks_.remove_uplink(now, {.interface = uplink->interface.name})) {
      logger_.write_line(LogLevel::info, fmt::format("the route of uplink '{}' has changed",
                                                     uplink->interface.name));
    }
  }
  for (const DefaultInterface& interface : interfaces_) {
    if (std::ranges::count(discovered_, interface, &DiscoveredUplink::interface) == 0) {
      add_discovered_uplink(now, interface);
    }
  }
}

void UplinkDiscovery::add_discovered_uplink(Instant now, const DefaultInterface& interface) {
  const auto uplink = std::make_shared<DiscoveredUplink>(DiscoveredUplink{interface});
  const auto find_name = [this, uplink](const Address& destination) {
    const auto [entry, is_new] = uplink->is_used_by_destination.try_emplace(destination);
    if (is_new && table_) {
      entry->second = table_->is_alternative_interface({}, destination, uplink->interface.index);
    }
    return entry->second ? std::optional(uplink->interface.name) : std::nullopt;
  };
  if (const Status status = uplinks_.add_uplink(
          now, {.interface = interface.name, .backup = interface.is_ipv4_backup}, find_name,
          interface.is_ipv6_backup);
      !status) {
    logger_.write_line(LogLevel::warning, status.error().message);
    return;
  }
  discovered_.push_back(uplink);
  logger_.write_line(LogLevel::info,
                     fmt::format("found the {} uplink '{}'",
                                 interface.is_backup ? "backup" : "primary", interface.name));
}

std::string UplinkDiscovery::find_default_name(const Address& destination) {
  if (!table_) {
    return {};
  }
  const auto [entry, is_new] = default_names_.try_emplace(destination);
  if (is_new) {
    entry->second = find_interface_name(table_->find_output_interface({}, destination));
  }
  return entry->second;
}

}  // namespace pullwire
