// Compares the backlogs in the statistics with the messages whose outcomes the applications lack.
#pragma once

#include "lab/sim/world.hpp"

namespace pullwire::sim {

class BacklogOracle {
 public:
  /// Checks every running sender periodically. `world` must not run after the destruction.
  explicit BacklogOracle(World& world);

  /// Requires that the receivers together show the backlog of `sender`, which must have been
  /// constant for long enough that they have its report.
  void check_receivers(std::uint32_t sender);

 private:
  /// Without `aggregator`, covers all connections.
  ConnectionStatistics compute_backlog(std::uint32_t sender,
                                       std::optional<std::uint32_t> aggregator) const;
  /// Returns how long the clocks of the senders have stood still. Ages lack that time.
  Duration sum_suspended_time() const;
  void check_senders();
  void compare_backlogs(const std::string& subject, const ConnectionStatistics& reported,
                        const ConnectionStatistics& expected);

  World& world_;
  /// By sender, its clock's reading at t=0.
  std::vector<Instant> clock_origins_;
};

}  // namespace pullwire::sim
