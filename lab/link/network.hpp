// Every link of a scenario.
//
// Up:   get_access_link(g, p, up).transmit(), then at that arrival get_ingress_link(a).offer().
// Down: get_access_link(g, p, down).transmit().
#pragma once

#include <vector>

#include "lab/link/access_link.hpp"
#include "lab/link/ingress_link.hpp"

namespace pullwire::lab {

/// Links share no state, so different threads may use different links.
class Network {
 public:
  explicit Network(const Scenario& scenario);

  /// Sets the instant of t=0 on every link.
  void set_origin(Instant origin);

  AccessLink& get_access_link(std::uint32_t gateway, std::uint32_t path, Direction direction) {
    return (direction == Direction::up ? up_links_ : down_links_)[gateway][path];
  }
  /// With `shared_link`, every aggregator has the same link.
  IngressLink& get_ingress_link(std::uint32_t aggregator) {
    return ingress_links_[aggregator % ingress_links_.size()];
  }

  const std::vector<IngressCounters>& get_ingress_timeline(std::uint32_t aggregator) const {
    return ingress_links_[aggregator % ingress_links_.size()].get_timeline(aggregator);
  }
  AccessCounters sum_access_counters(Direction direction) const;

 private:
  std::vector<std::vector<AccessLink>> up_links_;
  std::vector<std::vector<AccessLink>> down_links_;
  std::vector<IngressLink> ingress_links_;
};

}  // namespace pullwire::lab
