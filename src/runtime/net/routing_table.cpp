#include "runtime/net/routing_table.hpp"

#include <libmnl/libmnl.h>
#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <span>

namespace pullwire {
namespace {

/// The kernel sizes the parts of a dump to the reader's buffer, from 8 KiB on.
constexpr std::size_t kBufferSize = 8192;
/// Bounds the time of one `read_changes` on a router whose table changes constantly.
constexpr int kMaxNotificationCount = 1024;

/// A request whose payload is an `rtmsg`, which has the layout of a `fib_rule_hdr`.
class Request {
 public:
  Request(std::uint16_t type, std::uint16_t flags, const rtmsg& payload) {
    nlmsghdr* header = mnl_nlmsg_put_header(bytes_.data());
    header->nlmsg_type = type;
    header->nlmsg_flags = NLM_F_REQUEST | flags;
    std::memcpy(mnl_nlmsg_put_extra_header(header, sizeof payload), &payload, sizeof payload);
  }
  nlmsghdr& get_header() { return *reinterpret_cast<nlmsghdr*>(bytes_.data()); }

 private:
  alignas(nlmsghdr) std::array<std::byte, 128> bytes_{};
};

const rtmsg& get_payload(const nlmsghdr& message) {
  return *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&message));
}

/// Returns null if `message` has no attribute of `type`.
const nlattr* find_attribute(const nlmsghdr& message, std::uint16_t type) {
  std::pair<std::uint16_t, const nlattr*> search(type, nullptr);
  const auto visit = [](const nlattr* attribute, void* context) {
    auto& [expected_type, result] = *static_cast<decltype(search)*>(context);
    result = mnl_attr_get_type(attribute) == expected_type ? attribute : result;
    return MNL_CB_OK;
  };
  mnl_attr_parse(&message, sizeof(rtmsg), visit, &search);
  return search.second;
}

std::uint32_t read_attribute(const nlmsghdr& message, std::uint16_t type) {
  const nlattr* attribute = find_attribute(message, type);
  return attribute == nullptr ? 0 : mnl_attr_get_u32(attribute);
}

std::vector<std::uint32_t> list_output_interfaces(const nlmsghdr& route) {
  const nlattr* multipath = find_attribute(route, RTA_MULTIPATH);
  if (multipath == nullptr) {
    return {read_attribute(route, RTA_OIF)};
  }
  std::vector<std::uint32_t> indexes;
  std::span bytes(static_cast<const std::byte*>(mnl_attr_get_payload(multipath)),
                  mnl_attr_get_payload_len(multipath));
  while (bytes.size() >= sizeof(rtnexthop)) {
    rtnexthop next_hop{};
    std::memcpy(&next_hop, bytes.data(), sizeof next_hop);
    indexes.push_back(static_cast<std::uint32_t>(next_hop.rtnh_ifindex));
    bytes =
        bytes.subspan(std::clamp<std::size_t>(next_hop.rtnh_len, sizeof next_hop, bytes.size()));
  }
  return indexes;
}

bool is_main_default_route(const nlmsghdr& route) {
  const rtmsg& payload = get_payload(route);
  return payload.rtm_dst_len == 0 && payload.rtm_src_len == 0 && payload.rtm_type == RTN_UNICAST &&
         payload.rtm_table == RT_TABLE_MAIN;
}

std::uint8_t get_family(const Address& address) {
  return address.is_ipv4() ? AF_INET : AF_INET6;
}

Result<UniqueDescriptor> open_netlink_socket() {
  return open_private_descriptor("netlink socket", [] {
    return socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE);
  });
}

}  // namespace

struct RoutingTable::Entry {
  /// 0 for a table entry with several next hops.
  std::uint32_t interface_index = 0;
  bool is_main_default = false;
  /// Set for IPv6 only.
  Address preferred_source;
};

struct RoutingTable::Query {
  Address source;
  Address destination;
  /// Restricts the result to one interface, unless 0.
  std::uint32_t interface_index = 0;
  /// Asks for the table entry that matches, instead of the next hop.
  bool returns_table_entry = true;
};

std::string find_interface_name(std::uint32_t index) {
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(index, name.data()) == nullptr ? "" : name.data();
}

Result<RoutingTable> RoutingTable::open() {
  auto queries = open_netlink_socket();
  auto notifications = open_netlink_socket();
  if (!queries || !notifications) {
    return queries ? notifications.error() : queries.error();
  }
  // IPv4 routes vanish without a notification of their own when their link or address does.
  sockaddr_nl address{.nl_family = AF_NETLINK};
  for (const unsigned group : {RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV4_ROUTE,
                               RTNLGRP_IPV4_RULE, RTNLGRP_IPV6_ROUTE, RTNLGRP_IPV6_RULE}) {
    address.nl_groups |= 1U << (group - 1);
  }
  if (bind(notifications->get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return make_errno_error("subscribe to route changes");
  }
  RoutingTable table;
  table.queries_ = std::move(*queries);
  table.notifications_ = std::move(*notifications);
  table.buffer_.resize(kBufferSize);
  return table;
}

RoutingTable::Change RoutingTable::read_changes() {
  Change change = Change::none;
  for (int count = 0; count < kMaxNotificationCount; ++count) {
    const ssize_t size = recv(notifications_.get(), buffer_.data(), buffer_.size(), 0);
    if (size < 0 && errno != ENOBUFS) {
      break;
    }
    // ENOBUFS reports lost notifications.
    const auto& message = *reinterpret_cast<const nlmsghdr*>(buffer_.data());
    const bool is_specific =
        size > 0 && (message.nlmsg_type == RTM_NEWROUTE || message.nlmsg_type == RTM_DELROUTE) &&
        get_payload(message).rtm_dst_len != 0;
    change = std::max(change, is_specific ? Change::specific_route : Change::any);
  }
  return change;
}

void RoutingTable::run_request(nlmsghdr& request,
                               const std::function<void(const nlmsghdr&)>& handle_reply) {
  if (send(queries_.get(), &request, request.nlmsg_len, 0) < 0) {
    return;
  }
  // The kernel queues each reply within `send` or the preceding `recv`, so none is left behind.
  ssize_t size = 0;
  while ((size = recv(queries_.get(), buffer_.data(), buffer_.size(), 0)) > 0) {
    auto remaining_size = static_cast<int>(size);
    for (const auto* reply = reinterpret_cast<const nlmsghdr*>(buffer_.data());
         mnl_nlmsg_ok(reply, remaining_size); reply = mnl_nlmsg_next(reply, &remaining_size)) {
      if (reply->nlmsg_type >= NLMSG_MIN_TYPE) {
        handle_reply(*reply);
      }
    }
  }
}

std::vector<DefaultInterface> RoutingTable::list_default_interfaces() {
  std::map<std::uint32_t, DefaultInterface> interface_by_index;
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    std::map<std::uint32_t, std::uint32_t> metric_by_index;
    std::uint32_t lowest_metric = UINT32_MAX;
    Request request(RTM_GETROUTE, NLM_F_DUMP, {.rtm_family = family});
    run_request(request.get_header(), [&](const nlmsghdr& route) {
      if (get_payload(route).rtm_family == family && is_main_default_route(route)) {
        const std::uint32_t metric = read_attribute(route, RTA_PRIORITY);
        lowest_metric = std::min(lowest_metric, metric);
        for (const std::uint32_t index : list_output_interfaces(route)) {
          metric_by_index.try_emplace(index, metric);  // A dump is in ascending order of metric.
        }
      }
    });
    if (metric_by_index.size() > 1) {
      for (const auto& [index, metric] : metric_by_index) {
        DefaultInterface& interface =
            interface_by_index
                .try_emplace(index, DefaultInterface{.index = index, .is_backup = true})
                .first->second;
        const bool is_backup = metric > lowest_metric;
        (family == AF_INET ? interface.is_ipv4_backup : interface.is_ipv6_backup) = is_backup;
        interface.is_backup &= is_backup;
      }
    }
  }
  std::vector<DefaultInterface> interfaces;
  for (auto& [index, interface] : interface_by_index) {
    interface.name = find_interface_name(index);
    if (!interface.name.empty()) {
      interfaces.push_back(std::move(interface));
    }
  }
  std::ranges::stable_sort(interfaces, {}, &DefaultInterface::is_backup);
  return interfaces;
}

std::optional<RoutingTable::Entry> RoutingTable::look_up_route(const Query& query) {
  const bool is_ipv4 = query.destination.is_ipv4();
  const bool has_source = query.source != Address{};
  const std::uint8_t bit_count = is_ipv4 ? 32 : 128;
  Request request(RTM_GETROUTE, 0,
                  {.rtm_family = get_family(query.destination),
                   .rtm_dst_len = bit_count,
                   .rtm_src_len = has_source ? bit_count : std::uint8_t{0},
                   .rtm_flags = (is_ipv4 ? RTM_F_LOOKUP_TABLE : 0U) |
                                (query.returns_table_entry ? RTM_F_FIB_MATCH : 0U)});
  nlmsghdr* header = &request.get_header();
  const auto put_address = [&](std::uint16_t type, std::uint16_t port_type,
                               const Address& address) {
    const auto bytes = std::span(address.ip).last(bit_count / 8);
    mnl_attr_put(header, type, bytes.size(), bytes.data());
    mnl_attr_put_u16(header, port_type, htons(address.port));
  };
  put_address(RTA_DST, RTA_DPORT, query.destination);
  if (has_source) {
    put_address(RTA_SRC, RTA_SPORT, query.source);
  }
  mnl_attr_put_u8(header, RTA_IP_PROTO, IPPROTO_UDP);
  mnl_attr_put_u32(header, RTA_OIF,
                   query.interface_index != 0 ? query.interface_index : query.destination.scope_id);
  std::optional<Entry> entry;
  run_request(*header, [&](const nlmsghdr& route) {
    entry = {read_attribute(route, RTA_OIF), is_main_default_route(route)};
    const nlattr* source = find_attribute(route, RTA_PREFSRC);
    if (auto& ip = entry->preferred_source.ip;
        source != nullptr && mnl_attr_get_payload_len(source) == ip.size()) {
      std::memcpy(ip.data(), mnl_attr_get_payload(source), ip.size());
    }
  });
  return entry;
}

bool RoutingTable::has_opaque_rule(std::uint8_t family) {
  bool is_found = false;
  Request request(RTM_GETRULE, NLM_F_DUMP, {.rtm_family = family});
  run_request(request.get_header(), [&](const nlmsghdr& rule) {
    is_found |= find_attribute(rule, FRA_FWMARK) != nullptr ||
                find_attribute(rule, FRA_SPORT_RANGE) != nullptr;
  });
  return is_found;
}

std::uint32_t RoutingTable::find_output_interface(const Address& source,
                                                  const Address& destination) {
  return look_up_route({source, destination, 0, false}).value_or(Entry()).interface_index;
}

bool RoutingTable::is_preferred_source(const Address& source, const Address& destination,
                                       std::uint32_t interface_index) {
  const Entry entry = look_up_route({{}, destination, interface_index, false}).value_or(Entry());
  return entry.preferred_source.ip == source.ip;
}

std::uint32_t RoutingTable::find_owning_interface(const Address& local) {
  return look_up_route({.destination = local}).value_or(Entry()).interface_index;
}

bool RoutingTable::is_alternative_interface(const Address& source, const Address& destination,
                                            std::uint32_t interface_index) {
  return look_up_route({source, destination}).value_or(Entry()).interface_index !=
             interface_index &&
         is_eligible_interface(source, destination, interface_index);
}

bool RoutingTable::is_eligible_interface(const Address& source, const Address& destination,
                                         std::uint32_t interface_index) {
  // With a source address, IPv6 takes the interface only as a preference.
  return interface_index != 0 &&
         look_up_route({source, destination}).value_or(Entry()).is_main_default &&
         look_up_route({{}, destination, interface_index}).value_or(Entry()).is_main_default &&
         !has_opaque_rule(get_family(destination));
}

}  // namespace pullwire
