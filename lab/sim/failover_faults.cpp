// Failovers to replicas that lack the latest commits, and the faults that follow a promotion.
#include "lab/sim/fault_injector.hpp"
#include "lab/sim/random_world.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kPromotionRetryDelay = 100ms;
constexpr Duration kReplayPollInterval = 2ms;
constexpr Duration kReplayWaitTimeout = 5s;

}  // namespace

void FaultInjector::schedule_failovers() {
  Environment& environment = world_.get_environment();
  const Duration duration = world_.get_config().scenario.duration;
  if (random_.draw_chance(0.7)) {
    PW_CHECK(world_.promote_database());
  }
  for (std::uint32_t count = random_.draw_choice({1U, 1U, 2U, 3U, 6U}); count > 0; --count) {
    const Duration time = random_.draw_duration(duration / 5, duration);
    const Duration replica_time = time - random_.draw_log_duration(time / 50, time);
    const auto replica = std::make_shared<Replica>();
    environment.schedule_at(replica_time, [this, replica] {
      *replica = replicas_.emplace_back(world_.take_replica());
    });
    schedule_burst(random_.draw_duration(replica_time, (replica_time + time) / 2),
                   random_.draw_choice({0U, 1U, 3U, 20U, 200U}), random_.draw_chance(0.8));
    for (std::uint32_t index = random_.draw_choice({0U, 20U}); index > 0; --index) {
      environment.schedule_at(random_.draw_duration(replica_time, time),
                              [this] { send_to_any_connection(); });
    }
    environment.schedule_at(time, [this, replica] { fail_over_to(*replica); });
  }
  for (std::uint32_t count = random_.draw_choice({0U, 0U, 1U, 3U}); count > 0; --count) {
    const auto fault =
        random_.draw_choice<FaultKind>({{"repeat_promotion", &FaultInjector::repeat_promotion},
                                        {"change_retention", &FaultInjector::change_retention},
                                        {"fill_sender_disk", &FaultInjector::fill_sender_disk},
                                        {"fail_back", &FaultInjector::fail_back}});
    environment.schedule_at(random_.draw_duration({}, duration), [this, fault] {
      draw_targets();
      inject_fault(fault);
    });
  }
}

void FaultInjector::send_to_any_connection() {
  draw_targets();
  const std::uint32_t count = world_.get_config().scenario.aggregators.count_connections();
  world_.get_senders()[sender_].send_message(
      {.size = 100, .aggregator = random_.draw_index(count)});
}

void FaultInjector::fail_over_to(Replica replica) {
  ++counts_["fault.late_replica"];
  counts_["failovers_during_a_replay"] += find_replaying_sender() ? 1 : 0;
  counts_["failovers_without_a_promotion"] += is_promotion_due_ ? 1 : 0;
  FailoverOptions options{.keeps_identity = random_.draw_chance(0.3),
                          .discarded_tags = std::move(replica.discarded_tags)};
  const double stranded_share = random_.draw_choice({0.0, 0.0, 0.5, 1.0});
  for (std::uint32_t index = 0; index < world_.get_receivers().size(); ++index) {
    if (random_.draw_chance(stranded_share) &&
        index != world_.get_config().foreign_store_receiver) {
      options.stranded_receivers.insert(index);
    }
  }
  former_replica_ = world_.take_replica();
  world_.fail_over_database(std::move(replica.rows), options);
  const std::uint32_t failover_index = ++failover_count_;
  schedule_undo([this, failover_index] {
    if (failover_index == failover_count_) {
      world_.stop_former_primary();
    }
  });
  is_promotion_due_ = true;
  // The operator may forget the command until the world heals.
  const Duration delay = random_.draw_choice<Duration>(
      {0s, 10ms, 100ms, draw_fault_length(random_, world_.get_config().scenario), 24h});
  schedule_step(delay, [this] { promote_if_due(); });
  if (random_.draw_chance(0.3)) {
    // The gateway is offline through this failover, and perhaps through the next.
    draw_targets();
    world_.kill_sender(sender_);
    schedule_undo(random_.draw_duration({}, world_.get_config().scenario.duration),
                  [this, index = sender_] { world_.start_sender(index); });
  }
}

void FaultInjector::promote_if_due() {
  if (!is_promotion_due_) {
    return;
  }
  const PromotionMode mode =
      random_.draw_chance(0.15) ? PromotionMode::discard : PromotionMode::replay;
  if (!world_.promote_database(mode)) {
    schedule_step(kPromotionRetryDelay, [this] { promote_if_due(); });
    return;
  }
  is_promotion_due_ = false;
  ++counts_[mode == PromotionMode::replay ? "promotions.replay" : "promotions.discard"];
  // Each lane of a group must leave a former primary, also one that has had nothing to replay.
  for (std::uint32_t count = random_.draw_choice({0U, 30U}); count > 0; --count) {
    schedule_step(random_.draw_log_duration(10ms, 2s), [this] { send_to_any_connection(); });
  }
  if (random_.draw_chance(0.6)) {
    disturb_replay(world_.get_environment().get_elapsed() + kReplayWaitTimeout);
  }
}

std::optional<std::uint32_t> FaultInjector::find_replaying_sender() {
  for (std::uint32_t index = 0; index < world_.get_senders().size(); ++index) {
    const SenderHost& host = world_.get_senders()[index].get_host();
    if (host.get_process().is_alive() &&
        std::ranges::any_of(host.get_core().get_statistics(host.read_clock()).connections,
                            &ConnectionStatistics::replay_pending_messages)) {
      return index;
    }
  }
  return std::nullopt;
}

void FaultInjector::disturb_replay(Duration deadline) {
  const std::optional<std::uint32_t> sender = find_replaying_sender();
  if (!sender) {
    if (world_.get_environment().get_elapsed() < deadline) {
      schedule_step(kReplayPollInterval, [this, deadline] { disturb_replay(deadline); });
    }
    return;
  }
  draw_targets();
  sender_ = *sender;
  for (std::uint32_t count = random_.draw_between(1, 3); count > 0; --count) {
    schedule_step(random_.draw_log_duration(10us, 500ms), [this] {
      take_snapshots();
      inject_fault(random_.draw_choice<FaultKind>(
          {{"fail_over_again", &FaultInjector::fail_over_again},
           {"fail_over_again", &FaultInjector::fail_over_again},
           {"fail_back", &FaultInjector::fail_back},
           {"repeat_promotion", &FaultInjector::repeat_promotion},
           {"kill_sender", &FaultInjector::kill_sender},
           {"close_sender", &FaultInjector::close_sender},
           {"cut_sender_power", &FaultInjector::cut_sender_power},
           {"fail_sender_disk", &FaultInjector::fail_sender_disk},
           {"fill_sender_disk", &FaultInjector::fill_sender_disk},
           {"restore_outbox", &FaultInjector::restore_outbox},
           {"kill_receiver", &FaultInjector::kill_receiver},
           {"lose_attach_reply", &FaultInjector::lose_attach_reply}}));
    });
  }
}

bool FaultInjector::fail_over_again() {
  replicas_.push_back(world_.take_replica());
  fail_over_to(replicas_[random_.draw_index(replicas_.size())]);
  return true;
}

bool FaultInjector::fail_back() {
  const ApplicationStore* former_primary = world_.get_former_primary();
  if (former_primary != nullptr) {
    fail_over_to({former_primary->take_backup(), former_replica_.discarded_tags});
  }
  return former_primary != nullptr;
}

bool FaultInjector::repeat_promotion() {
  is_promotion_due_ = true;
  promote_if_due();
  return true;
}

bool FaultInjector::change_retention() {
  // A world without retention may have a group that refuses it.
  if (world_.get_config().scenario.retention == 0s) {
    return false;
  }
  const Duration retention = draw_retention(random_);
  world_.get_environment().trace("S{} gets retention={:.3f}", sender_, to_seconds(retention));
  get_sender_host().set_retention(retention);
  return kill_sender();
}

bool FaultInjector::fill_sender_disk() {
  lab::FakeDisk& disk = get_sender_host().get_disk();
  apply_disk_faults(disk, {.capacity = disk.get_used_bytes() + random_.draw_index(20'000)});
  return world_.get_config().scenario.durable;
}

}  // namespace pullwire::sim
