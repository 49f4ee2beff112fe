#include "ingress/traffic_control.hpp"

#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>

#include "common/errors.hpp"

namespace pullwire::tool {
namespace {

constexpr std::uint16_t kCreateFlags = NLM_F_CREATE | NLM_F_EXCL;
/// The unit of time in HTB's parameters is 64 ns.
constexpr std::uint64_t kTicksPerSecond = 15'625'000;
/// A class catches up on 1 ms of timer latency, and can always send two jumbo frames at once.
constexpr std::uint64_t kBurstTicks = kTicksPerSecond / 1000;
constexpr std::uint32_t kMinBurstSize = 18'100;

using Attributes = std::map<std::uint16_t, const nlattr*>;

int collect_attribute(const nlattr* attribute, void* attributes) {
  (*static_cast<Attributes*>(attributes))[mnl_attr_get_type(attribute)] = attribute;
  return MNL_CB_OK;
}

Attributes parse_attributes(const nlmsghdr& message) {
  Attributes attributes;
  mnl_attr_parse(&message, sizeof(tcmsg), collect_attribute, &attributes);
  return attributes;
}

std::uint32_t get_hook_parent(FilterHook hook) {
  return TC_H_MAKE(TC_H_CLSACT, hook == FilterHook::egress ? TC_H_MIN_EGRESS : TC_H_MIN_INGRESS);
}

tcmsg make_egress_filter(std::uint32_t priority, std::uint32_t handle) {
  return {.tcm_handle = handle,
          .tcm_parent = get_hook_parent(FilterHook::egress),
          .tcm_info = TC_H_MAKE(priority << 16U, htons(ETH_P_ALL))};
}

tc_ratespec make_rate(std::uint64_t rate) {
  return {.linklayer = TC_LINKLAYER_ETHERNET,
          .rate = static_cast<std::uint32_t>(std::min<std::uint64_t>(rate, UINT32_MAX))};
}

std::uint32_t compute_burst_ticks(std::uint64_t rate) {
  return static_cast<std::uint32_t>(
      std::clamp<std::uint64_t>(kMinBurstSize * kTicksPerSecond / rate, kBurstTicks, UINT32_MAX));
}

}  // namespace

class TrafficControl::Request {
 public:
  Request(std::uint16_t type, std::uint16_t flags, const tcmsg& payload,
          const char* kind = nullptr) {
    nlmsghdr* header = mnl_nlmsg_put_header(bytes_.data());
    header->nlmsg_type = type;
    header->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
    *static_cast<tcmsg*>(mnl_nlmsg_put_extra_header(header, sizeof payload)) = payload;
    if (kind != nullptr) {
      mnl_attr_put_strz(header, TCA_KIND, kind);
    }
  }

  nlmsghdr* get_header() { return reinterpret_cast<nlmsghdr*>(bytes_.data()); }

  void add_option(std::uint16_t type, const void* value, std::size_t size) {
    if (options_ == nullptr) {
      options_ = mnl_attr_nest_start(get_header(), TCA_OPTIONS);
    }
    mnl_attr_put(get_header(), type, size, value);
    mnl_attr_nest_end(get_header(), options_);
  }

  void add_option(std::uint16_t type, const auto& value) { add_option(type, &value, sizeof value); }

 private:
  alignas(nlmsghdr) std::array<std::byte, 512> bytes_{};
  nlattr* options_ = nullptr;
};

TrafficControl::TrafficControl(std::string interface_name)
    : interface_name_(std::move(interface_name)),
      interface_index_(static_cast<int>(if_nametoindex(interface_name_.c_str()))),
      socket_(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close) {
  check_call(socket_ ? 0 : -1, "open a netlink socket");
  if (interface_index_ == 0) {
    throw UsageError(fmt::format("the interface \"{}\" does not exist", interface_name_));
  }
}

void TrafficControl::run_request(Request& request, const std::string& operation,
                                 std::function<void(const nlmsghdr&, const tcmsg&)> handle_reply) {
  const auto dispatch_reply = [](const nlmsghdr* reply, void* handler) {
    (*static_cast<decltype(handle_reply)*>(handler))(
        *reply, *static_cast<const tcmsg*>(mnl_nlmsg_get_payload(reply)));
    return MNL_CB_OK;
  };
  nlmsghdr* header = request.get_header();
  static_cast<tcmsg*>(mnl_nlmsg_get_payload(header))->tcm_ifindex = interface_index_;
  const std::string subject = "on " + interface_name_;
  check_call(mnl_socket_sendto(socket_.get(), header, header->nlmsg_len), operation, subject);
  std::vector<std::byte> buffer(32 * 1024);
  for (int result = MNL_CB_OK; result == MNL_CB_OK;) {
    const ssize_t size = check_call(
        mnl_socket_recvfrom(socket_.get(), buffer.data(), buffer.size()), operation, subject);
    result = check_call(mnl_cb_run(buffer.data(), size, 0, 0, dispatch_reply, &handle_reply),
                        operation, subject);
  }
}

std::uint32_t TrafficControl::get_link_header_size() const {
  ifreq request{};
  interface_name_.copy(request.ifr_name, IF_NAMESIZE - 1);
  check_call(ioctl(mnl_socket_get_fd(socket_.get()), SIOCGIFHWADDR, &request),
             "read the link type of", interface_name_);
  switch (const auto link_type = request.ifr_hwaddr.sa_family) {
    case ARPHRD_ETHER:
      return ETH_HLEN;
    case ARPHRD_NONE:
      return 0;
    default:
      throw UsageError(fmt::format("{} has link type {}; the rule needs Ethernet or raw IP",
                                   interface_name_, link_type));
  }
}

std::vector<Qdisc> TrafficControl::list_qdiscs() {
  std::vector<Qdisc> qdiscs;
  Request request(RTM_GETQDISC, NLM_F_DUMP, {});
  run_request(request, "list the qdiscs", [&](const nlmsghdr& reply, const tcmsg& payload) {
    if (payload.tcm_ifindex != interface_index_) {
      return;
    }
    Attributes attributes = parse_attributes(reply);
    tc_stats statistics{};
    if (const nlattr* attribute = attributes[TCA_STATS]) {
      std::memcpy(&statistics, mnl_attr_get_payload(attribute),
                  std::min<std::size_t>(sizeof statistics, mnl_attr_get_payload_len(attribute)));
    }
    qdiscs.push_back({mnl_attr_get_str(attributes.at(TCA_KIND)), payload.tcm_handle,
                      payload.tcm_parent, statistics.bytes, statistics.drops, statistics.backlog});
  });
  return qdiscs;
}

std::vector<Filter> TrafficControl::list_filters(FilterHook hook) {
  std::vector<Filter> filters;
  Request request(RTM_GETTFILTER, NLM_F_DUMP, {.tcm_parent = get_hook_parent(hook)});
  run_request(request, "list the filters", [&](const nlmsghdr& reply, const tcmsg& payload) {
    Filter& filter = filters.emplace_back(Filter{payload.tcm_info >> 16U, payload.tcm_handle});
    const Attributes attributes = parse_attributes(reply);
    Attributes options;
    if (mnl_attr_get_str(attributes.at(TCA_KIND)) == std::string_view("bpf") &&
        attributes.contains(TCA_OPTIONS)) {
      mnl_attr_parse_nested(attributes.at(TCA_OPTIONS), collect_attribute, &options);
    }
    if (options.contains(TCA_BPF_NAME) && options.contains(TCA_BPF_ID)) {
      filter.program_name = mnl_attr_get_str(options[TCA_BPF_NAME]);
      filter.program_id = mnl_attr_get_u32(options[TCA_BPF_ID]);
    }
  });
  return filters;
}

void TrafficControl::replace_root_with_htb(std::uint32_t handle, std::uint32_t default_class_id) {
  Request request(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE,
                  {.tcm_handle = handle, .tcm_parent = TC_H_ROOT}, "htb");
  request.add_option(TCA_HTB_INIT,
                     tc_htb_glob{.version = TC_HTB_PROTOVER, .defcls = TC_H_MIN(default_class_id)});
  run_request(request, "add the htb qdisc");
}

void TrafficControl::add_htb_class(const HtbClass& htb_class) {
  Request request(RTM_NEWTCLASS, kCreateFlags,
                  {.tcm_handle = htb_class.id, .tcm_parent = htb_class.parent}, "htb");
  request.add_option(TCA_HTB_PARMS, tc_htb_opt{.rate = make_rate(htb_class.rate),
                                               .ceil = make_rate(htb_class.ceiling),
                                               .buffer = compute_burst_ticks(htb_class.rate),
                                               .cbuffer = compute_burst_ticks(htb_class.ceiling),
                                               .quantum = kMinBurstSize,
                                               .prio = htb_class.priority});
  request.add_option(TCA_HTB_RATE64, htb_class.rate);
  request.add_option(TCA_HTB_CEIL64, htb_class.ceiling);
  run_request(request, "add an htb class");
}

void TrafficControl::add_fifo(std::uint32_t class_id, std::uint32_t limit_bytes) {
  Request request(RTM_NEWQDISC, kCreateFlags, {.tcm_parent = class_id}, "bfifo");
  mnl_attr_put_u32(request.get_header(), TCA_OPTIONS, limit_bytes);
  run_request(request, "add a bfifo qdisc");
}

void TrafficControl::add_clsact() {
  Request request(RTM_NEWQDISC, kCreateFlags,
                  {.tcm_handle = TC_H_MAJ(TC_H_CLSACT), .tcm_parent = TC_H_CLSACT}, "clsact");
  run_request(request, "add the clsact qdisc");
}

void TrafficControl::add_egress_program(std::uint32_t priority, int program_descriptor,
                                        const char* name) {
  Request request(RTM_NEWTFILTER, kCreateFlags, make_egress_filter(priority, 1), "bpf");
  request.add_option(TCA_BPF_FD, program_descriptor);
  request.add_option(TCA_BPF_NAME, name, std::strlen(name) + 1);
  request.add_option(TCA_BPF_FLAGS, std::uint32_t{TCA_BPF_FLAG_ACT_DIRECT});
  run_request(request, "add the bpf filter");
}

void TrafficControl::delete_qdisc(const Qdisc& qdisc) {
  Request request(RTM_DELQDISC, 0, {.tcm_handle = qdisc.handle, .tcm_parent = qdisc.parent});
  run_request(request, fmt::format("delete the {} qdisc", qdisc.kind));
}

void TrafficControl::delete_egress_program(const Filter& filter) {
  Request request(RTM_DELTFILTER, 0, make_egress_filter(filter.priority, filter.handle), "bpf");
  run_request(request, "delete the bpf filter");
}

}  // namespace pullwire::tool
