#include "lab/sim/fault_injector.hpp"

#include "lab/sim/random_world.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint64_t kPolicyStream = 0x51504f4c;

}  // namespace

FaultInjector::FaultInjector(World& world, SeededSource& random,
                             std::map<std::string, std::uint64_t>& counts)
    : world_(world),
      random_(random),
      counts_(counts),
      sender_snapshots_(world.get_senders().size(), {DiskSnapshot()}),
      receiver_snapshots_(world.get_receivers().size(), {DiskSnapshot()}),
      database_backups_(world.get_config().scenario.aggregators.count, {RowMap()}) {
  world.get_environment().get_fabric().set_filter(
      [this](const Flow& flow) -> std::optional<Duration> {
        if (flow.gateway == 0 &&
            std::ranges::any_of(path_cuts_, [&](PathFilter is_cut) { return is_cut(flow.path); })) {
          return std::nullopt;
        }
        const auto found = extra_delays_.find({flow.gateway, flow.receiver});
        if (found == extra_delays_.end()) {
          return Duration();
        }
        const std::optional<DurationRange>& range = found->second;
        return range ? std::optional(random_.draw_duration(range->low, range->high)) : std::nullopt;
      });
}

std::vector<FaultInjector::FaultKind> FaultInjector::list_fault_kinds() {
  return {{"kill_sender", &FaultInjector::kill_sender},
          {"close_sender", &FaultInjector::close_sender},
          {"pause_sender", &FaultInjector::pause_sender},
          {"cut_sender_power", &FaultInjector::cut_sender_power},
          {"fail_sender_disk", &FaultInjector::fail_sender_disk},
          {"restore_outbox", &FaultInjector::restore_outbox},
          {"clone_outbox", &FaultInjector::clone_outbox},
          {"announce_falsely", &FaultInjector::announce_falsely},
          {"ignore_windows", &FaultInjector::ignore_windows},
          {"restart_repeatedly", &FaultInjector::restart_repeatedly},
          {"suspend_sender", &FaultInjector::suspend_sender},
          {"suspend_receiver", &FaultInjector::suspend_receiver},
          {"delay_store", &FaultInjector::delay_store},
          {"fail_over_database", &FaultInjector::fail_over_database},
          {"fail_messages", &FaultInjector::fail_messages},
          {"remove_uplink", &FaultInjector::remove_uplink},
          {"change_addresses", &FaultInjector::change_addresses},
          {"end_sessions", &FaultInjector::end_sessions},
          {"kill_receiver", &FaultInjector::kill_receiver},
          {"drain_receiver", &FaultInjector::drain_receiver},
          {"pause_receiver", &FaultInjector::pause_receiver},
          {"isolate_receiver", &FaultInjector::isolate_receiver},
          {"delay_packets", &FaultInjector::delay_packets},
          {"cut_receiver_power", &FaultInjector::cut_receiver_power},
          {"fail_receipt_store", &FaultInjector::fail_receipt_store},
          {"restore_receipts", &FaultInjector::restore_receipts},
          {"clone_receipts", &FaultInjector::clone_receipts},
          {"restore_both_ends", &FaultInjector::restore_both_ends},
          {"restore_repeatedly", &FaultInjector::restore_repeatedly},
          {"restore_old_backups", &FaultInjector::restore_old_backups},
          {"restore_drained_store", &FaultInjector::restore_drained_store},
          {"restart_second_sender", &FaultInjector::restart_second_sender},
          {"lose_attach_reply", &FaultInjector::lose_attach_reply},
          {"stall_application", &FaultInjector::stall_application},
          {"pause_admission", &FaultInjector::pause_admission},
          {"restrict_sender", &FaultInjector::restrict_sender},
          {"shrink_budget", &FaultInjector::shrink_budget}};
}

void FaultInjector::schedule_faults() {
  Environment& environment = world_.get_environment();
  const double share = random_.draw_choice({0.1, 0.3, 1.0});
  std::vector<FaultKind> kinds = list_fault_kinds();
  std::erase_if(kinds, [&](const FaultKind&) { return !random_.draw_chance(share); });
  if (world_.get_config().has_clone_host) {
    kinds.push_back({"clone_outbox", &FaultInjector::clone_outbox});
    kinds.push_back(random_.draw_choice<FaultKind>(
        {{"restart_second_sender", &FaultInjector::restart_second_sender},
         {"restore_old_backups", &FaultInjector::restore_old_backups},
         {"restore_drained_store", &FaultInjector::restore_drained_store}}));
  }
  schedule_snapshots();
  for (std::uint32_t count = random_.draw_choice({2U, 6U, 15U, 40U}); count > 0 && !kinds.empty();
       --count) {
    environment.schedule_at(random_.draw_duration({}, world_.get_config().scenario.duration),
                            [this, &environment, kind = kinds[random_.draw_index(kinds.size())]] {
                              draw_targets();
                              if ((this->*kind.inject)()) {
                                environment.trace("fault {} (S{}, R{})", kind.name, sender_,
                                                  receiver_);
                                ++counts_[std::string("fault.") + kind.name];
                              }
                            });
  }
}

void FaultInjector::schedule_snapshots() {
  for (int count = 0; count < 6; ++count) {
    world_.get_environment().schedule_at(
        random_.draw_duration({}, world_.get_config().scenario.duration), [this] {
          draw_targets();
          take_snapshots();
        });
  }
}

void FaultInjector::take_snapshots() {
  sender_snapshots_[sender_].push_back(world_.take_snapshot(get_sender_host().get_disk()));
  receiver_snapshots_[receiver_].push_back(world_.take_snapshot(get_receiver_host().get_disk()));
  if (const ApplicationStore* store = world_.get_store(get_aggregator())) {
    database_backups_[get_aggregator()].push_back(store->take_backup());
  }
}

void FaultInjector::draw_targets() {
  sender_ = random_.draw_index(world_.get_senders().size() -
                               (world_.get_config().has_clone_host ? 1 : 0));
  receiver_ = random_.draw_index(world_.get_receivers().size());
}

void FaultInjector::schedule_undo(Callback undo) {
  schedule_undo(draw_fault_length(random_, world_.get_config().scenario), std::move(undo));
}

void FaultInjector::schedule_undo(Duration delay, Callback undo) {
  const std::uint32_t id = next_undo_id_++;
  undos_[id] = std::move(undo);
  world_.get_environment().get_loop().schedule_after(delay, [this, id] {
    if (const auto entry = undos_.extract(id)) {
      entry.mapped()();
    }
  });
}

void FaultInjector::heal_world() {
  world_.get_environment().trace("healing");
  is_healed_ = true;
  while (!undos_.empty()) {
    undos_.extract(undos_.begin()).mapped()();
  }
  leave_lasting_faults();
  leave_lasting_policy();
}

void FaultInjector::leave_lasting_policy() {
  const WorldConfig& config = world_.get_config();
  // A stream of its own keeps the other faults of each seed.
  SeededSource random(config.scenario.seed, {kPolicyStream});
  if (!random.draw_chance(0.2)) {
    return;
  }
  // A largest message then takes up to 8 s.
  const std::uint64_t rate_cap =
      std::max<std::uint64_t>(2'000, config.deployment.max_message_size / 8);
  const SenderPolicy policy{.rate_cap = random.draw_chance(0.7) ? rate_cap : 0,
                            .memory_quota = random.draw_choice({0U, 1U, 20'000U})};
  const std::string name = make_sender_name(0);
  world_.get_environment().trace("{} keeps rate_cap={} memory_quota={}", name, policy.rate_cap,
                                 policy.memory_quota);
  for (ObservedReceiver& receiver : world_.get_receivers()) {
    ReceiverHost& host = receiver.get_host();
    host.get_process().post({}, [&host, name, policy] {
      host.access_shard(name).set_sender_policy(host.read_clock(), name, policy);
    });
  }
}

void FaultInjector::leave_lasting_faults() {
  const WorldConfig& config = world_.get_config();
  // Two clones that both run take the streams from each other, so the operator stops one.
  if (config.has_clone_host) {
    const std::uint32_t clone = get_clone_index();
    const bool is_clone_alive = world_.get_senders()[clone].get_host().get_process().is_alive();
    world_.kill_sender(is_clone_alive && random_.draw_chance(0.5) ? 0 : clone);
  }
  draw_targets();
  if (random_.draw_chance(0.2)) {
    world_.get_environment().trace("S{} is paused for good", sender_);
    get_sender_host().get_process().pause();
    world_.excuse_sender(sender_);
  } else if (random_.draw_chance(0.1)) {
    world_.get_environment().trace("S{} is greedy for good", sender_);
    make_sender_greedy();
    world_.excuse_sender(sender_);
  } else if (random_.draw_chance(0.2)) {
    world_.get_environment().trace("messages of S{} always fail", sender_);
    set_failing_share(sender_, random_.draw_choice({0.1, 1.0}));
    failing_sender_ = sender_;
    // With a delivery limit, its messages must end as rejected.
    if (!config.deployment.max_delivery_count) {
      world_.excuse_sender(sender_);
      if (sender_ == 0 && config.has_clone_host) {
        world_.excuse_sender(get_clone_index());
      }
    }
  }
  if (config.scenario.aggregators.standby && random_.draw_chance(0.3)) {
    world_.get_environment().trace("R{} is paused for good", receiver_);
    get_receiver_host().get_process().pause();
  }
}

bool FaultInjector::end_message_failures() {
  if (failing_sender_) {
    set_failing_share(*failing_sender_, 0);
    world_.require_sender(*failing_sender_);
    world_.require_sender(get_clone_index());
  }
  return failing_sender_.has_value();
}

void FaultInjector::schedule_sender_start(std::uint32_t index) {
  schedule_undo([this, index] { world_.start_sender(index); });
}

void FaultInjector::schedule_receiver_start() {
  schedule_undo([this, index = receiver_] { world_.start_receiver(index); });
}

void FaultInjector::pause_process(Process& process) {
  process.pause();
  schedule_undo([&process] { process.resume(); });
}

void FaultInjector::fail_disk(lab::FakeDisk& disk) {
  disk.set_faults(random_.draw_choice<lab::DiskFaults>(
      {{.capacity = disk.get_used_bytes() + random_.draw_index(2000)},
       {.short_write_probability = 0.5},
       {.sync_failure_probability = 0.5},
       {.short_write_probability = 0.1, .sync_failure_probability = 1}}));
  schedule_undo([&disk] { disk.set_faults({}); });
}

void FaultInjector::cut_power(lab::FakeDisk& disk, Callback kill) {
  const auto finish = [&disk, kill_process = std::move(kill)] {
    kill_process();
    disk.lose_power();
  };
  if (random_.draw_chance(0.5)) {
    finish();
  } else {
    disk.set_faults({.operations_until_crash = random_.draw_index(8)});
    schedule_undo(finish);
  }
}

const DiskSnapshot& FaultInjector::draw_snapshot(const std::vector<DiskSnapshot>& snapshots) {
  return snapshots[random_.draw_index(snapshots.size())];
}

bool FaultInjector::kill_sender() {
  world_.kill_sender(sender_);
  schedule_sender_start(sender_);
  return true;
}

bool FaultInjector::close_sender() {
  if (!get_sender_host().get_process().is_running()) {
    return false;
  }
  world_.close_sender(sender_);
  schedule_sender_start(sender_);
  return true;
}

bool FaultInjector::pause_sender() {
  pause_process(get_sender_host().get_process());
  return true;
}

bool FaultInjector::cut_sender_power() {
  cut_power(get_sender_host().get_disk(), [this, index = sender_] {
    world_.kill_sender(index);
    schedule_sender_start(index);
  });
  return true;
}

bool FaultInjector::fail_sender_disk() {
  fail_disk(get_sender_host().get_disk());
  return world_.get_config().scenario.durable;
}

bool FaultInjector::restore_outbox() {
  if (!world_.get_config().scenario.durable) {
    return false;
  }
  world_.restore_outbox(sender_, draw_snapshot(sender_snapshots_[sender_]));
  schedule_sender_start(sender_);
  return true;
}

bool FaultInjector::clone_outbox() {
  if (!world_.get_config().has_clone_host) {
    return false;
  }
  // With an empty disk, the last gateway is a second sender that shares the name.
  world_.clone_outbox(random_.draw_chance(0.2)
                          ? DiskSnapshot()
                          : world_.take_snapshot(world_.get_senders()[0].get_host().get_disk()));
  schedule_sender_start(get_clone_index());
  return true;
}

bool FaultInjector::announce_falsely() {
  SenderHost& host = get_sender_host();
  if (!host.get_process().is_running() || get_aggregator() >= host.count_members()) {
    return false;
  }
  for (std::uint32_t count = random_.draw_between(1, 100); count > 0; --count) {
    host.access_core().announce_message(host.read_clock(), get_aggregator(),
                                        random_.draw_index(1024_MiB),
                                        draw_fault_length(random_, world_.get_config().scenario));
  }
  return true;
}

void FaultInjector::make_sender_greedy() {
  world_.get_environment().record_greedy_sender();
  get_sender_host().set_greed(
      random_.draw_choice<Greed>({{true, false}, {false, true}, {true, true}}));
}

bool FaultInjector::ignore_windows() {
  make_sender_greedy();
  // The receiver drops what it did not ask for, so only a restart repairs the sender's state.
  schedule_undo([this, index = sender_] {
    world_.get_senders()[index].get_host().set_greed({});
    world_.kill_sender(index);
    world_.start_sender(index);
  });
  return true;
}

bool FaultInjector::suspend_sender() {
  get_sender_host().get_process().begin_suspend();
  schedule_undo([this, index = sender_] { world_.end_sender_suspend(index); });
  return true;
}

bool FaultInjector::remove_uplink() {
  SenderHost& host = get_sender_host();
  const std::pair process_id(sender_, host.get_process().get_incarnation());
  // With one uplink missing at a time, `add_uplink` reuses its index, which selects the path.
  if (!host.get_process().is_running() || !reduced_senders_.insert(process_id).second) {
    return false;
  }
  const std::uint32_t uplink = random_.draw_index(host.get_config().uplinks.size());
  host.access_core().remove_uplink(host.read_clock(), uplink);
  schedule_undo([this, &host, process_id, uplink] {
    reduced_senders_.erase(process_id);
    if (host.get_process().is_alive() &&
        host.get_process().get_incarnation() == process_id.second) {
      PW_CHECK(*host.access_core().add_uplink(host.read_clock(),
                                              host.get_config().uplinks[uplink]) == uplink);
    }
  });
  return true;
}

bool FaultInjector::change_addresses() {
  SenderHost& host = get_sender_host();
  if (!host.get_process().is_running() || get_aggregator() >= host.count_members() ||
      world_.get_config().deployment.hides_standbys || host.get_config().lane_count != 0) {
    return false;
  }
  const Address ipv4 = make_receiver_address(receiver_, false);
  const Address ipv6 = make_receiver_address(receiver_, true);
  host.access_core().set_addresses(
      host.get_config().connections[get_aggregator()].receivers.at(
          receiver_ / world_.get_config().scenario.aggregators.count),
      random_.draw_choice<std::vector<Address>>({{ipv4}, {ipv6}, {ipv4, ipv6}}));
  return true;
}

bool FaultInjector::end_sessions() {
  const auto verify = [](const PeerIdentity&) -> Status {
    return Error{ErrorCode::authentication, "the certificate was revoked"};
  };
  SenderHost& sender = get_sender_host();
  ReceiverHost& receiver = get_receiver_host();
  if (!sender.get_process().is_running() || !receiver.get_process().is_running()) {
    return false;
  }
  if (random_.draw_chance(0.5)) {
    sender.access_core().verify_peers(sender.read_clock(), verify);
    return true;
  }
  const std::string& name = sender.get_config().name;
  ReceiverShard& shard = receiver.access_shard(name);
  if (random_.draw_chance(0.5)) {
    shard.verify_peers(receiver.read_clock(), verify);
  } else {
    shard.disconnect_sender(receiver.read_clock(), name, {ErrorCode::unauthorized, "refused"});
  }
  return true;
}

bool FaultInjector::kill_receiver() {
  world_.kill_receiver(receiver_);
  schedule_receiver_start();
  return true;
}

bool FaultInjector::drain_receiver() {
  if (!get_receiver_host().get_process().is_running()) {
    return false;
  }
  get_receiver_host().begin_drain(random_.draw_choice<Duration>({0s, 20ms, 24h}));
  schedule_receiver_start();
  return true;
}

bool FaultInjector::pause_receiver() {
  pause_process(get_receiver_host().get_process());
  return true;
}

bool FaultInjector::suspend_receiver() {
  Process& process = get_receiver_host().get_process();
  process.begin_suspend();
  // The lease between two stores needs a clock that counts the suspend.
  const bool is_counted =
      random_.draw_chance(0.5) ||
      (world_.get_config().scenario.aggregators.standby && world_.get_store(0) == nullptr);
  schedule_undo([&process, is_counted] { process.end_suspend(is_counted); });
  return true;
}

void FaultInjector::disturb_flows(std::optional<DurationRange> extra_delay, Duration length) {
  const auto entry = extra_delays_.emplace(std::pair(sender_, receiver_), extra_delay);
  schedule_undo(length, [this, entry] { extra_delays_.erase(entry); });
}

bool FaultInjector::isolate_receiver() {
  isolate_sender(draw_fault_length(random_, world_.get_config().scenario));
  return true;
}

bool FaultInjector::delay_packets() {
  const Duration delay = random_.draw_log_duration(50ms, 20s);
  const DurationRange range{random_.draw_choice({Duration(), delay}), delay};
  disturb_flows(range, draw_fault_length(random_, world_.get_config().scenario));
  return true;
}

}  // namespace pullwire::sim
