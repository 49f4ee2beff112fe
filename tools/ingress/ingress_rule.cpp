#include "ingress/ingress_rule.hpp"

#include <fmt/format.h>
#include <linux/pkt_sched.h>

#include <algorithm>
#include <stdexcept>

namespace pullwire::tool {
namespace {

constexpr const char* kFilterName = "pullwire_trim";
constexpr std::uint32_t kRootClassId = RULE_QDISC_HANDLE + 1;
/// Trimmed packets get at most this fraction of pullwire's share of the rate, and of the buffer.
constexpr std::uint64_t kHeaderDivisor = 4;

template <typename T>
std::optional<T> find_element(const std::vector<T>& elements, const auto& value, auto member) {
  const auto element = std::ranges::find(elements, value, member);
  return element == elements.end() ? std::nullopt : std::optional(*element);
}

std::optional<Filter> find_rule_filter(TrafficControl& interface) {
  return find_element(interface.list_filters(FilterHook::egress), std::string(kFilterName),
                      &Filter::program_name);
}

std::optional<Qdisc> find_rule_qdisc(const std::vector<Qdisc>& qdiscs) {
  const auto root = find_element(qdiscs, TC_H_ROOT, &Qdisc::parent);
  return root && root->handle == RULE_QDISC_HANDLE && root->kind == "htb" ? root : std::nullopt;
}

void check_existing_qdiscs(TrafficControl& interface, bool may_replace_root) {
  const std::vector<Qdisc> qdiscs = interface.list_qdiscs();
  for (const Qdisc& qdisc : qdiscs) {
    if (qdisc.kind == "ingress") {
      throw std::runtime_error(
          fmt::format("{} has an ingress qdisc, which excludes the clsact qdisc that the rule "
                      "needs; move its filters to a clsact qdisc",
                      interface.get_interface_name()));
    }
    if (qdisc.handle != 0 && qdisc.parent != TC_H_CLSACT && !may_replace_root &&
        !find_rule_qdisc(qdiscs)) {
      throw std::runtime_error(
          fmt::format("{} has the qdisc {} {:x}:, which the rule would delete with its classes and "
                      "filters; pass --replace to allow that",
                      interface.get_interface_name(), qdisc.kind, qdisc.handle >> 16U));
    }
  }
}

std::uint32_t find_free_priority(const std::vector<Filter>& filters) {
  std::uint32_t priority = 1;
  while (find_element(filters, priority, &Filter::priority)) {
    ++priority;
  }
  return priority;
}

rule_settings make_settings(TrafficControl& interface, const IngressRule& rule) {
  rule_settings settings{.link_rate = rule.link_rate,
                         .link_buffer = rule.link_buffer,
                         .threshold = rule.threshold,
                         .share_percent = rule.share_percent,
                         .link_header_size = interface.get_link_header_size()};
  const std::uint64_t share_rate = rule.link_rate * rule.share_percent / 100;
  settings.guaranteed_rates[RULE_QUEUE_OTHER] = rule.link_rate - share_rate;
  settings.guaranteed_rates[RULE_QUEUE_HEADERS] = share_rate / kHeaderDivisor;
  settings.guaranteed_rates[RULE_QUEUE_DATA] = share_rate - share_rate / kHeaderDivisor;
  if (const auto filter = find_rule_filter(interface)) {
    settings.owns_clsact = read_trim_program_maps(filter->program_id).state.settings.owns_clsact;
  } else {
    settings.owns_clsact = !find_element(interface.list_qdiscs(), TC_H_CLSACT, &Qdisc::parent);
  }
  return settings;
}

/// `drain_queues` in bpf/trim.c models these classes.
void add_queues(TrafficControl& interface, const rule_settings& settings) {
  interface.replace_root_with_htb(RULE_QDISC_HANDLE, RULE_CLASS_ID(RULE_QUEUE_OTHER));
  interface.add_htb_class(
      {kRootClassId, RULE_QDISC_HANDLE, settings.link_rate, settings.link_rate});
  std::uint32_t priority = 0;
  for (const rule_queue queue : {RULE_QUEUE_HEADERS, RULE_QUEUE_DATA, RULE_QUEUE_OTHER}) {
    const bool is_bounded = queue == RULE_QUEUE_HEADERS;
    const std::uint64_t rate = settings.guaranteed_rates[queue];
    interface.add_htb_class({RULE_CLASS_ID(queue), kRootClassId, rate,
                             is_bounded ? rate : settings.link_rate, priority++});
    interface.add_fifo(RULE_CLASS_ID(queue),
                       settings.link_buffer / (is_bounded ? kHeaderDivisor : 1));
  }
}

void delete_unused_clsact(TrafficControl& interface) {
  const auto clsact = find_element(interface.list_qdiscs(), TC_H_CLSACT, &Qdisc::parent);
  if (clsact && interface.list_filters(FilterHook::ingress).empty() &&
      interface.list_filters(FilterHook::egress).empty()) {
    interface.delete_qdisc(*clsact);
  }
}

}  // namespace

void install_rule(TrafficControl& interface, const IngressRule& rule, bool may_replace_root) {
  check_existing_qdiscs(interface, may_replace_root);
  const rule_settings settings = make_settings(interface, rule);
  const UniqueDescriptor program = load_trim_program({{settings}, rule.destinations});
  remove_rule(interface);
  try {
    if (!find_element(interface.list_qdiscs(), TC_H_CLSACT, &Qdisc::parent)) {
      interface.add_clsact();
    }
    interface.add_egress_program(find_free_priority(interface.list_filters(FilterHook::egress)),
                                 program.get(), kFilterName);
    // Last, because the replacement of a root qdisc cannot be rolled back.
    add_queues(interface, settings);
  } catch (const std::exception&) {
    if (!remove_rule(interface) && settings.owns_clsact != 0) {
      delete_unused_clsact(interface);
    }
    throw;
  }
}

std::optional<IngressStatus> read_rule(TrafficControl& interface) {
  const std::vector<Qdisc> qdiscs = interface.list_qdiscs();
  const auto filter = find_rule_filter(interface);
  if (!filter && !find_rule_qdisc(qdiscs)) {
    return std::nullopt;
  }
  const auto require_part = [&](const auto& part, std::string_view name) {
    if (!part) {
      throw std::runtime_error(fmt::format("the rule on {} lacks {}; install it again",
                                           interface.get_interface_name(), name));
    }
    return *part;
  };
  const auto [state, destinations] =
      read_trim_program_maps(require_part(filter, "its bpf filter").program_id);
  const rule_settings& settings = state.settings;
  IngressStatus status{{destinations, settings.link_rate, settings.link_buffer, settings.threshold,
                        settings.share_percent},
                       state.marked_packets,
                       state.trimmed_packets};
  for (std::uint32_t queue = 0; queue < RULE_QUEUE_COUNT; ++queue) {
    status.queues[queue] =
        require_part(find_element(qdiscs, RULE_CLASS_ID(queue), &Qdisc::parent), "a queue");
  }
  return status;
}

bool remove_rule(TrafficControl& interface) {
  const auto filter = find_rule_filter(interface);
  if (filter) {
    const rule_settings settings = read_trim_program_maps(filter->program_id).state.settings;
    interface.delete_egress_program(*filter);
    if (settings.owns_clsact != 0) {
      delete_unused_clsact(interface);
    }
  }
  const auto root = find_rule_qdisc(interface.list_qdiscs());
  if (root) {
    interface.delete_qdisc(*root);
  }
  return filter || root;
}

}  // namespace pullwire::tool
