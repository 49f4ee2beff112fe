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
    config_.deployment.outbox_name = "ledger";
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

  /// Runs until `condition` holds, and fails if that takes 30 s.
  void run_until(const std::function<bool()>& condition) {
    const Duration deadline = get_elapsed() + 30s;
    while (!condition() && !world_->get_environment().get_violation()) {
      ASSERT_LT(get_elapsed(), deadline);
      world_->run_for(100us);
    }
  }

  void run_until_event(ObservedReceiver& receiver, EventKind kind) {
    run_until([&, count = receiver.get_event_count(kind)] {
      return receiver.get_event_count(kind) > count;
    });
  }

  /// Cuts the original off from the other receiver, until it has attached to `receiver`.
  void move_original(std::uint32_t receiver) {
    isolate_pairs({{kOriginal, 1 - receiver}});
    run_until([&, count = get_sender().get_event_count(EventKind::connected)] {
      return get_sender().get_event_count(EventKind::connected) > count;
    });
  }

  void restart_original() {
    world_->kill_sender(kOriginal);
    world_->start_sender(kOriginal);
  }

  /// Sends one message of the original, and lets it arrive.
  void send_and_wait() {
    send_messages(kOriginal, 1, 100);
    world_->run_for(200ms);
  }

  ApplicationStore& get_database() { return *world_->get_store(0); }

  void drain_and_restart_primary() {
    get_receiver().get_host().begin_drain(10s);
    world_->run_for(200ms);
    world_->start_receiver(kPrimary);
  }
};

/// A primary and a standby on one database. The application calls `consume`, so no claim stands in
/// for an ownership check.
class StandbyTest : public CloneTest {
 protected:
  StandbyTest() {
    config_.receipt_mode = ReceiptMode::database;
    config_.scenario.aggregators.standby = true;
  }

  ConsumerBehavior& access_primary() { return get_receiver(kPrimary).access_behavior(); }
  ConsumerBehavior& access_standby() { return get_receiver(kStandby).access_behavior(); }

  void TearDown() override {
    for (ObservedReceiver& receiver : world_->get_receivers()) {
      receiver.access_behavior() = {};
    }
    CloneTest::TearDown();
  }
};

}  // namespace pullwire::sim
