#include "lab/link/network.hpp"

namespace pullwire::lab {

Network::Network(const Scenario& scenario)
    : up_links_(scenario.gateways.size()), down_links_(scenario.gateways.size()) {
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    for (std::uint32_t path = 0; path < scenario.gateways[gateway].paths.size(); ++path) {
      up_links_[gateway].emplace_back(scenario, gateway, path, Direction::up);
      down_links_[gateway].emplace_back(scenario, gateway, path, Direction::down);
    }
  }
  const std::uint32_t link_count =
      scenario.aggregators.shared_link ? 1 : scenario.aggregators.count;
  for (std::uint32_t aggregator = 0; aggregator < link_count; ++aggregator) {
    ingress_links_.emplace_back(scenario, aggregator);
  }
}

void Network::set_origin(Instant origin) {
  for (auto* gateways : {&up_links_, &down_links_}) {
    for (std::vector<AccessLink>& paths : *gateways) {
      for (AccessLink& link : paths) {
        link.set_origin(origin);
      }
    }
  }
  for (IngressLink& link : ingress_links_) {
    link.set_origin(origin);
  }
}

AccessCounters Network::sum_access_counters(Direction direction) const {
  AccessCounters sum;
  for (const auto& paths : direction == Direction::up ? up_links_ : down_links_) {
    for (const AccessLink& link : paths) {
      sum += link.get_counters();
    }
  }
  return sum;
}

}  // namespace pullwire::lab
