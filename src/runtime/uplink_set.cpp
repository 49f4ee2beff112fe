#include "runtime/uplink_set.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <algorithm>

namespace pullwire {
namespace {

constexpr Duration kRepairInterval = 1s;

std::string describe_uplink(const Uplink& uplink) {
  return fmt::format("uplink (interface '{}', local_address '{}')", uplink.interface,
                     uplink.local_address);
}

Error make_uplink_error(const Uplink& uplink, std::string_view cause) {
  return {ErrorCode::invalid_argument, fmt::format("{} {}", describe_uplink(uplink), cause)};
}

// The kernel's rule for device names.
bool is_interface_name(std::string_view name) {
  return name.size() < IFNAMSIZ && name != "." && name != ".." &&
         std::ranges::none_of(name, [](char character) {
           return character == '/' || character == ':' ||
                  static_cast<unsigned char>(character) <= ' ';
         });
}

unsigned look_up_interface_index(const Uplink& uplink) {
  return uplink.interface.empty() ? 0 : if_nametoindex(uplink.interface.c_str());
}

}  // namespace

Status UplinkSet::add_uplink(Instant now, const Uplink& uplink) {
  if (!is_interface_name(uplink.interface)) {
    return make_uplink_error(
        uplink, "has an invalid interface; expected at most 15 bytes without '/', ':' or spaces");
  }
  const auto local_address = parse_numeric_address({.host = uplink.local_address});
  if (!local_address && !uplink.local_address.empty()) {
    return make_uplink_error(
        uplink, "has an invalid local_address; expected an IP address without brackets or port");
  }
  if (find_uplink(uplink)) {
    return make_uplink_error(uplink, "is already present");
  }
  const auto index =
      core_.add_uplink(now, {.is_backup = uplink.backup,
                             .supports_ipv4 = !local_address || local_address->is_ipv4(),
                             .supports_ipv6 = !local_address || !local_address->is_ipv4()});
  if (!index) {
    return index.error();
  }
  entries_[*index] = std::make_unique<Entry>(Entry{uplink, local_address});
  open_socket(*index);
  return {};
}

Status UplinkSet::remove_uplink(Instant now, const Uplink& uplink) {
  const auto index = find_uplink(uplink);
  if (!index) {
    return make_uplink_error(uplink, "is not present");
  }
  core_.remove_uplink(now, *index);
  close_socket(*index);
  entries_[*index].reset();
  return {};
}

void UplinkSet::close_sockets() {
  for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
    close_socket(index);
    entries_[index].reset();
  }
}

void UplinkSet::write_datagrams(Instant now, TransmitQueue& queue) {
  if (queue.get_transmits().empty() || writer_.write_datagrams(queue, sockets_) ||
      now < next_repair_time_) {
    return;
  }
  next_repair_time_ = now + kRepairInterval;
  for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
    const Entry* entry = entries_[index].get();
    if (entry != nullptr &&
        (!entry->socket || entry->interface_index != look_up_interface_index(entry->uplink))) {
      close_socket(index);
      open_socket(index);
    }
  }
}

std::optional<std::uint32_t> UplinkSet::find_uplink(const Uplink& uplink) const {
  for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
    if (entries_[index] && entries_[index]->uplink.interface == uplink.interface &&
        entries_[index]->uplink.local_address == uplink.local_address) {
      return index;
    }
  }
  return std::nullopt;
}

void UplinkSet::open_socket(std::uint32_t uplink_index) {
  Entry& entry = *entries_[uplink_index];
  entry.interface_index = look_up_interface_index(entry.uplink);
  auto socket = UdpSocket::open_uplink(entry.uplink.interface, entry.local_address);
  const Status status =
      socket ? poller_.add_socket(socket->get_descriptor(), uplink_index) : socket.error();
  if (status) {
    sockets_[uplink_index] = &entry.socket.emplace(std::move(*socket));
  }
  if (std::exchange(entry.is_failure_logged, !status) != !status) {
    const std::string name = describe_uplink(entry.uplink);
    if (status) {
      logger_.write_line(LogLevel::info, name + " is available");
    } else {
      logger_.write_line(LogLevel::warning, fmt::format("{} is unavailable and will be retried: {}",
                                                        name, status.error().message));
    }
  }
}

void UplinkSet::close_socket(std::uint32_t uplink_index) {
  if (const UdpSocket* socket = std::exchange(sockets_[uplink_index], nullptr)) {
    poller_.remove_socket(socket->get_descriptor());
    entries_[uplink_index]->socket.reset();
  }
}

}  // namespace pullwire
