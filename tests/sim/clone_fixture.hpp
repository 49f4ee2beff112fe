// A world in which two gateways share a sender name.
#pragma once

#include <set>

#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {

inline constexpr std::uint32_t kOriginal = 0;
inline constexpr std::uint32_t kClone = 1;
inline constexpr std::uint32_t kPrimary = 0;
inline constexpr std::uint32_t kStandby = 1;

/// Two gateways with one name. Only the first is started.
class CloneTest : public WorldTest {
 protected:
  CloneTest() {
    config_.scenario.durable = true;
    config_.receipt_mode = ReceiptMode::transaction;
    config_.has_clone_host = true;
    add_gateways(2, {make_path(20ms, 100)});
  }

  /// Drops the packets of these pairs of a gateway and a receiver, and no others.
  void isolate_pairs(std::set<std::pair<std::uint32_t, std::uint32_t>> pairs) {
    world_->get_environment().get_fabric().set_filter([pairs = std::move(pairs)](const Flow& flow) {
      return pairs.contains({flow.gateway, flow.receiver}) ? std::nullopt
                                                           : std::optional(Duration());
    });
  }

  DiskSnapshot take_outbox_snapshot() {
    world_->run_for(5ms);
    return world_->take_snapshot(get_sender().get_host().get_disk());
  }

  void start_clone() {
    world_->clone_outbox(take_outbox_snapshot());
    world_->start_sender(kClone);
  }

  void drain_and_restart_primary() {
    get_receiver().get_host().begin_drain(10s);
    world_->run_for(200ms);
    world_->start_receiver(kPrimary);
  }
};

}  // namespace pullwire::sim
