// The ingress rule on one interface: an HTB qdisc with three queues, and the trimming program.
#pragma once

#include <array>
#include <optional>

#include "ingress/traffic_control.hpp"
#include "ingress/trim_program.hpp"

namespace pullwire::tool {

struct IngressRule {
  /// The IP address :: matches every address.
  std::vector<Address> destinations;
  std::uint64_t link_rate = 0;
  std::uint64_t link_buffer = 0;
  std::uint64_t threshold = 0;
  /// The part of `link_rate` that is guaranteed to `destinations`.
  std::uint32_t share_percent = 50;
};

struct IngressStatus {
  IngressRule rule;
  std::uint64_t marked_packets = 0;
  std::uint64_t trimmed_packets = 0;
  /// Indexed by rule_queue.
  std::array<Qdisc, RULE_QUEUE_COUNT> queues;
};

/// Replaces an earlier rule. Any other configured root qdisc is an error unless `may_replace_root`.
void install_rule(TrafficControl& interface, const IngressRule& rule, bool may_replace_root);
/// Returns nothing if the rule is not installed, and throws if only a part of it is.
std::optional<IngressStatus> read_rule(TrafficControl& interface);
/// Removes what `install_rule` created, and nothing else. Returns false if there was no such part.
bool remove_rule(TrafficControl& interface);

}  // namespace pullwire::tool
