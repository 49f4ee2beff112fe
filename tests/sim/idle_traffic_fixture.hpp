// Measures the traffic of gateway 0, whose first path is on its primary uplink.
#pragma once

#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {

inline constexpr double kMaxMonthlyBytes = 300e6;
inline constexpr double kMaxMonthlyBackupBytes = 50e6;

class IdleTrafficFixture : public WorldTest {
 protected:
  /// IP bytes of both directions, extrapolated to 30 days.
  struct MonthlyBytes {
    double total = 0;
    double backup = 0;
  };

  void add_gateway_with_backup(Duration backup_round_trip_time = 60ms) {
    add_gateways(1, {make_path(20ms, 100), make_path(backup_round_trip_time, 100)});
    config_.scenario.gateways[0].paths[1].backup = true;
  }

  void use_group(std::uint32_t member_count) {
    config_.scenario.aggregators.count = member_count;
    config_.scenario.aggregators.group = member_count > 1;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_one_database = true;
  }

  MonthlyBytes measure_traffic(Duration duration) {
    const MonthlyBytes initial = count_bytes();
    world_->run_for(duration);
    const MonthlyBytes bytes = count_bytes();
    const double factor = to_seconds(30 * 24h) / to_seconds(duration);
    return {(bytes.total - initial.total) * factor, (bytes.backup - initial.backup) * factor};
  }

  void expect_traffic_within_budget(Duration duration) {
    const MonthlyBytes bytes = measure_traffic(duration);
    EXPECT_LE(bytes.total, kMaxMonthlyBytes);
    EXPECT_LE(bytes.backup, kMaxMonthlyBackupBytes);
  }

 private:
  MonthlyBytes count_bytes() {
    lab::Network& network = world_->get_environment().get_fabric().get_network();
    MonthlyBytes bytes;
    const std::vector<lab::PathSpec>& paths = config_.scenario.gateways[0].paths;
    for (std::uint32_t index = 0; index < paths.size(); ++index) {
      for (const lab::Direction direction : {lab::Direction::up, lab::Direction::down}) {
        const auto count =
            static_cast<double>(network.get_access_link(0, index, direction).get_counters().bytes);
        bytes.total += count;
        bytes.backup += paths[index].backup ? count : 0;
      }
    }
    return bytes;
  }
};

}  // namespace pullwire::sim
