#include "runtime/sender/uplink_set.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <algorithm>

#include "runtime/sender/tcp_uplink.hpp"

namespace pullwire {
namespace {

std::string describe_uplink(const Uplink& uplink) {
  return fmt::format("uplink (interface '{}', local_address '{}')", uplink.interface,
                     uplink.local_address);
}

// The kernel's rule for device names.
bool is_interface_name(std::string_view name) {
  return name.size() < IFNAMSIZ && name != "." && name != ".." &&
         std::ranges::none_of(name, [](char character) {
           return character == '/' || character == ':' ||
                  static_cast<unsigned char>(character) <= ' ';
         });
}

}  // namespace

Error make_uplink_error(const Uplink& uplink, std::string_view cause) {
  return {ErrorCode::invalid_argument, fmt::format("{} {}", describe_uplink(uplink), cause)};
}

Status UplinkSet::add_uplink(Instant now, const Uplink& uplink,
                             decltype(UplinkConfig::find_name) find_name,
                             std::optional<bool> is_ipv6_backup) {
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
  if (!find_name) {
    find_name = [name = uplink.interface.empty() ? uplink.local_address : uplink.interface](
                    const Address&) { return std::optional(name); };
  }
  UplinkConfig config{.is_backup = uplink.backup,
                      .is_ipv6_backup = is_ipv6_backup,
                      .supports_ipv4 = !local_address || local_address->is_ipv4(),
                      .supports_ipv6 = !local_address || !local_address->is_ipv4(),
                      .find_name = std::move(find_name)};
  // A retired path of the core may outlive the datapath.
  const auto send_states = std::make_shared<TcpUplink::SendStates>();
  if (!is_udp_only_) {
    config.get_tcp_state = [send_states](const Address& remote) {
      const auto entry = send_states->find(remote);
      return entry == send_states->end() ? SendState() : entry->second;
    };
  }
  const auto index = core_.add_uplink(now, config);
  if (!index) {
    return index.error();
  }
  const UplinkBinding binding{*index, uplink.interface, local_address, describe_uplink(uplink)};
  Entry& entry = entries_[*index];
  entry.uplink = uplink;
  entry.datapaths.push_back(std::make_unique<UdpUplink>(binding, poller_, reader_, logger_));
  if (!is_udp_only_) {
    entry.datapaths.push_back(std::make_unique<TcpUplink>(binding, poller_, send_states));
  }
  return {};
}

Status UplinkSet::remove_uplink(Instant now, const Uplink& uplink) {
  const auto index = find_uplink(uplink);
  if (!index) {
    return make_uplink_error(uplink, "is not present");
  }
  core_.remove_uplink(now, *index);
  entries_[*index] = {};
  return {};
}

void UplinkSet::close_sockets() {
  entries_ = {};
}

bool UplinkSet::read_datagrams(std::uint32_t uplink_index) {
  const Datapath::BatchHandler handle_batch = [this](std::span<Datagram> datagrams) {
    const Instant now = read_clock();
    for (const Datagram& datagram : datagrams) {
      core_.handle_datagram(now, datagram);
    }
  };
  bool has_more = false;
  for (const auto& datapath : entries_[uplink_index].datapaths) {
    has_more |= datapath->read_datagrams(handle_batch);
  }
  return has_more;
}

void UplinkSet::write_datagrams(Instant now, TransmitQueue& queue) {
  if (queue.get_transmits().empty()) {
    return;
  }
  for (const Entry& entry : entries_) {
    for (const auto& datapath : entry.datapaths) {
      datapath->write_datagrams(now, queue);
    }
  }
  queue.clear();
}

std::optional<std::uint32_t> UplinkSet::find_uplink(const Uplink& uplink) const {
  for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
    const Entry& entry = entries_[index];
    if (!entry.datapaths.empty() && entry.uplink.interface == uplink.interface &&
        entry.uplink.local_address == uplink.local_address) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace pullwire
