// Faults of a receiver's store and of its application.
#include "lab/sim/fault_injector.hpp"

namespace pullwire::sim {

bool FaultInjector::cut_receiver_power() {
  cut_power(get_receiver_host().get_disk(), [this, index = receiver_] {
    receiver_ = index;
    kill_receiver();
  });
  return true;
}

bool FaultInjector::fail_receipt_store() {
  ApplicationStore* store = world_.get_store(get_aggregator());
  if (store == nullptr) {
    fail_disk(get_receiver_host().get_disk());
    return world_.get_config().receipt_mode == ReceiptMode::directory;
  }
  store->set_faults(random_.draw_choice<DatabaseFaults>({{.refusal = 1},
                                                         {.refusal = 0.3, .rollback = 0.3},
                                                         {.commit_in_doubt = 0.5},
                                                         {.commit_in_doubt = 1}}));
  schedule_undo([store] { store->set_faults({}); });
  return true;
}

bool FaultInjector::delay_store() {
  ReceiverHost& host = get_receiver_host();
  host.set_extra_store_delay(random_.draw_log_duration(10ms, 5s));
  schedule_undo([&host] { host.set_extra_store_delay({}); });
  return true;
}

bool FaultInjector::fail_over_database() {
  ApplicationStore* store = world_.get_store(get_aggregator());
  if (store == nullptr) {
    return false;
  }
  if (random_.draw_chance(0.5)) {
    fail_receipt_store();
  }
  schedule_step(random_.draw_log_duration(1ms, 2s), [this, store] {
    world_.get_environment().trace("the database of R{} begins a new incarnation", receiver_);
    (store->*random_.draw_choice(
                 {&ApplicationStore::restart, &ApplicationStore::promote_replica}))();
  });
  return true;
}

bool FaultInjector::restore_receipts() {
  if (world_.get_store(get_aggregator()) != nullptr) {
    const std::vector<RowMap>& backups = database_backups_[get_aggregator()];
    world_.restore_database(get_aggregator(), backups[random_.draw_index(backups.size())]);
    return true;
  }
  if (world_.get_config().receipt_mode != ReceiptMode::directory) {
    return false;
  }
  world_.restore_receipts(receiver_, draw_snapshot(receiver_snapshots_[receiver_]));
  schedule_receiver_start();
  return true;
}

bool FaultInjector::clone_receipts() {
  if (world_.get_config().receipt_mode != ReceiptMode::directory ||
      world_.get_receivers().size() != 2) {
    return false;
  }
  world_.clone_receipts(1 - receiver_, receiver_);
  schedule_receiver_start();
  return true;
}

bool FaultInjector::stall_application() {
  ObservedReceiver& receiver = world_.get_receivers()[receiver_];
  const auto flag =
      random_.draw_choice({&ConsumerBehavior::is_receiving, &ConsumerBehavior::is_settling});
  receiver.access_behavior().*flag = false;
  schedule_undo([&receiver, flag] { receiver.access_behavior().*flag = true; });
  return true;
}

void FaultInjector::set_failing_share(std::uint32_t sender, double share) {
  for (ObservedReceiver& receiver : world_.get_receivers()) {
    receiver.access_behavior().failing_shares[make_sender_name(sender)] = share;
  }
}

bool FaultInjector::fail_messages() {
  set_failing_share(sender_, random_.draw_choice({0.02, 0.3, 1.0}));
  schedule_undo([this, sender = sender_] { set_failing_share(sender, 0); });
  return true;
}

bool FaultInjector::pause_admission() {
  return change_setting(
      [](ReceiverHost& host, bool is_active) { host.access_core().set_paused(is_active); });
}

bool FaultInjector::restrict_sender() {
  const SenderPolicy policy{.weight = random_.draw_choice({1U, 7U, 1000U}),
                            .rate_cap = random_.draw_choice({0U, 2'000U, 1'000'000U}),
                            .memory_quota = random_.draw_choice({0U, 1U, 20'000U}),
                            .paused = random_.draw_chance(0.3)};
  return change_setting(
      [policy, name = make_sender_name(sender_)](ReceiverHost& host, bool is_active) {
        host.access_shard(name).set_sender_policy(host.read_clock(), name,
                                                  is_active ? policy : SenderPolicy());
      });
}

bool FaultInjector::shrink_budget() {
  return change_setting([](ReceiverHost& host, bool is_active) {
    const BudgetConfig& budget = host.get_config().budget;
    PW_CHECK(host.access_core().set_link_rate(is_active ? 1_mbit : budget.link_rate));
    PW_CHECK(host.access_core().set_memory_budget(is_active ? budget.max_message_size
                                                            : budget.memory_budget));
  });
}

bool FaultInjector::change_setting(const std::function<void(ReceiverHost&, bool)>& apply) {
  ReceiverHost& host = get_receiver_host();
  if (!host.get_process().is_running()) {
    return false;
  }
  apply(host, true);
  schedule_undo(
      [&host, apply] { host.get_process().post({}, [&host, apply] { apply(host, false); }); });
  return true;
}

}  // namespace pullwire::sim
