#include "lab/sim/world.hpp"

#include <fmt/core.h>

#include <numeric>

#include "sender/messages/outbox_scheduler.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kStartRetryDelay = 100ms;
constexpr Duration kPollInterval = 10ms;
/// Twice the protocol's longest timeout.
constexpr Duration kStallTimeout = 2 * kReceiverIdleTimeout;

std::uint32_t get_name_index(const WorldConfig& config, std::uint32_t gateway) {
  return config.has_clone_host && gateway + 1 == config.scenario.gateways.size() ? 0 : gateway;
}

std::vector<SenderDescription> describe_senders(const WorldConfig& config) {
  std::vector<SenderDescription> senders;
  for (std::uint32_t gateway = 0; gateway < config.scenario.gateways.size(); ++gateway) {
    senders.push_back({get_name_index(config, gateway),
                       get_max_pending_bytes(config.scenario, gateway), config.scenario.durable,
                       !config.deployment.outbox_name.empty()});
  }
  return senders;
}

bool has_database(const WorldConfig& config) {
  return config.receipt_mode == ReceiptMode::database ||
         config.receipt_mode == ReceiptMode::transaction;
}

std::vector<std::uint32_t> list_store_indexes(const WorldConfig& config) {
  // The oracle finds a store by the index of a receiver or of a lane.
  const lab::AggregatorSpec& spec = config.scenario.aggregators;
  std::vector<std::uint32_t> indexes(std::max(spec.count, spec.lane_count));
  if (!has_database(config) || !config.has_one_database) {
    std::iota(indexes.begin(), indexes.end(), 0);
  }
  return indexes;
}

/// Returns the store index of each aggregator and of each flow.
std::vector<std::uint32_t> list_flow_store_indexes(const WorldConfig& config) {
  std::vector<std::uint32_t> indexes = list_store_indexes(config);
  for (std::size_t flow = indexes.size(); flow < config.scenario.count_flows(); ++flow) {
    indexes.push_back(indexes[config.scenario.get_flow_connection(flow) % indexes.size()]);
  }
  return indexes;
}

}  // namespace

World::World(WorldConfig config)
    : config_(std::move(config)),
      environment_(config_.scenario, config_.host_model, {}),
      payloads_(static_cast<std::uint32_t>(config_.deployment.max_message_size)),
      oracle_(environment_, describe_senders(config_), list_flow_store_indexes(config_)) {
  environment_.set_trace_level(config_.trace_level);
  if (config_.has_compression) {
    payloads_.make_compressible();
  }
  create_stores();
  create_receivers();
  for (std::uint32_t gateway = 0; gateway < config_.scenario.gateways.size(); ++gateway) {
    SenderHostConfig host_config =
        make_sender_config(config_.scenario, config_.deployment, gateway);
    host_config.name = make_sender_name(get_name_index(config_, gateway));
    host_config.has_increasing_tags = config_.has_increasing_tags;
    senders_.emplace_back(environment_, config_.scenario, std::move(host_config), oracle_,
                          payloads_);
    if (get_name_index(config_, gateway) == gateway) {
      start_sender(gateway);
    }
  }
}

void World::create_stores() {
  for (const std::uint32_t index : list_store_indexes(config_)) {
    const auto aggregator = static_cast<std::uint32_t>(stores_.size());
    StoreOracle& store_oracle = oracle_.get_store(aggregator);
    store_oracle.set_max_delivery_count(config_.deployment.max_delivery_count);
    if (!has_database(config_) && config_.scenario.aggregators.standby) {
      store_oracle.record_second_store();
    }
    stores_.push_back(index < aggregator ? stores_[index] : nullptr);
    if (has_database(config_) && !stores_.back()) {
      stores_.back() = std::make_shared<ApplicationStore>(environment_.make_random());
      stores_.back()->set_observer(std::bind_front(&StoreOracle::record_rows, &store_oracle, 0));
    }
  }
}

void World::create_receivers() {
  const ReceiptMode mode = config_.receipt_mode;
  for (std::uint32_t index = 0; index < count_receiver_hosts(config_.scenario); ++index) {
    const std::uint32_t aggregator = index % config_.scenario.aggregators.count;
    const std::shared_ptr<ApplicationStore> store =
        index == config_.foreign_store_receiver
            ? std::make_shared<ApplicationStore>(environment_.make_random())
            : stores_[aggregator];
    ReceiverHostConfig host_config =
        make_receiver_config(config_.scenario, config_.deployment, index);
    host_config.shared_store = store;
    host_config.is_durable = mode == ReceiptMode::directory;
    receivers_.emplace_back(environment_, config_.scenario, std::move(host_config), aggregator,
                            oracle_, payloads_,
                            mode == ReceiptMode::transaction ? store.get() : nullptr);
    start_receiver(index);
  }
}

void World::run_for(Duration duration) {
  environment_.get_loop().run_until(environment_.get_loop().get_time() + duration);
}

Duration World::finish_work(Duration timeout) {
  const Duration start = environment_.get_elapsed();
  Duration max_stall{};
  for (bool is_finished = false; !is_finished && !environment_.get_violation();) {
    run_for(kPollInterval);
    is_finished = true;
    const Duration now = environment_.get_elapsed();
    for (const std::uint32_t index : enabled_senders_) {
      const auto work = senders_[index].find_unfinished_work();
      if (!work || excused_senders_.contains(index)) {
        continue;
      }
      is_finished = false;
      max_stall = std::max(max_stall, now - std::max(start, senders_[index].get_outcome_time()));
      if (max_stall >= kStallTimeout || now - start >= timeout) {
        for (ObservedReceiver& receiver : receivers_) {
          receiver.get_host().trace_statistics();
        }
        environment_.report_violation(fmt::format("{} at S{}", *work, index));
        break;
      }
    }
  }
  return max_stall;
}

void World::close_and_check_budgets() {
  enabled_senders_.clear();
  for (std::uint32_t index = 0; index < senders_.size(); ++index) {
    close_sender(index);
  }
  for (ObservedReceiver& receiver : receivers_) {
    receiver.get_host().expect_whole_budget();
  }
}

bool World::handle_start_result(const std::string& name, const Status& status) {
  if (!status && status.error().code != ErrorCode::storage) {
    environment_.report_violation(
        fmt::format("{} did not start: {}", name, status.error().message));
  }
  return !status;
}

void World::start_sender(std::uint32_t index) {
  SenderHost& host = senders_[index].get_host();
  enabled_senders_.insert(index);
  if (host.get_process().is_alive()) {
    return;
  }
  if (handle_start_result(host.get_config().name, host.start_process())) {
    environment_.get_loop().schedule_after(kStartRetryDelay, [this, index] {
      if (enabled_senders_.contains(index)) {
        start_sender(index);
      }
    });
  }
}

void World::kill_sender(std::uint32_t index) {
  environment_.trace("S{} stops", index);
  enabled_senders_.erase(index);
  senders_[index].get_host().kill_process();
  oracle_.record_sender_stop(index);
}

void World::close_sender(std::uint32_t index) {
  senders_[index].get_host().get_process().post({}, [this, index] {
    environment_.trace("S{} closes", index);
    enabled_senders_.erase(index);
    oracle_.record_sender_close(index);
    senders_[index].get_host().begin_close();
    wait_for_sender_exit(index);
  });
}

void World::wait_for_sender_exit(std::uint32_t index) {
  SenderHost& host = senders_[index].get_host();
  host.get_process().post(kPollInterval, [this, index, &host] {
    if (!host.is_closed()) {
      wait_for_sender_exit(index);
      return;
    }
    oracle_.check_closed_sender(index);
    // `start_sender` may have been called while the process was closing.
    const bool is_enabled = enabled_senders_.contains(index);
    kill_sender(index);
    if (is_enabled) {
      start_sender(index);
    }
  });
}

void World::end_sender_suspend(std::uint32_t index) {
  senders_[index].get_host().get_process().end_suspend(false);
}

void World::start_receiver(std::uint32_t index) {
  ReceiverHost& host = receivers_[index].get_host();
  const bool is_due =
      host.is_draining() || (!host.get_process().is_alive() &&
                             handle_start_result(host.get_config().name, host.start_process()));
  if (is_due) {
    environment_.get_loop().schedule_after(kStartRetryDelay,
                                           [this, index] { start_receiver(index); });
  }
}

void World::kill_receiver(std::uint32_t index) {
  ReceiverHost& host = receivers_[index].get_host();
  if (host.get_process().is_alive()) {
    host.kill_process();
  }
}

DiskSnapshot World::take_snapshot(const lab::FakeDisk& disk) {
  DiskSnapshot snapshot{disk.take_snapshot()};
  for (std::uint32_t index = 0; index < senders_.size(); ++index) {
    if (&senders_[index].get_host().get_disk() == &disk) {
      snapshot.outbox = oracle_.get_reports().get_outbox(index);
    }
  }
  return snapshot;
}

void World::restore_outbox(std::uint32_t sender, const DiskSnapshot& snapshot) {
  kill_sender(sender);
  senders_[sender].get_host().get_disk().restore_snapshot(snapshot.image);
  oracle_.record_outbox_rollback(sender, snapshot.outbox);
}

void World::revert_sender(std::uint32_t sender, World& snapshot, Duration clock_skew) {
  enabled_senders_.insert(sender);
  // It spends credit that its discarded run has spent.
  environment_.record_greedy_sender();
  senders_[sender].get_host().resume_snapshot(snapshot.senders_[sender].get_host(), clock_skew);
  senders_[sender].handle_revert(oracle_.record_revert(sender, snapshot.oracle_));
}

void World::restore_receipts(std::uint32_t receiver, const DiskSnapshot& snapshot) {
  kill_receiver(receiver);
  receivers_[receiver].get_host().get_disk().restore_snapshot(snapshot.image);
  oracle_.get_store(receiver).record_rollback();
}

void World::restore_database(std::uint32_t aggregator, RowMap backup, bool ends_incarnation) {
  oracle_.get_store(aggregator).record_rollback();
  stores_[aggregator]->restore_backup(std::move(backup));
  if (ends_incarnation) {
    stores_[aggregator]->restart();
  }
}

void World::clone_outbox(const DiskSnapshot& snapshot) {
  restore_outbox(static_cast<std::uint32_t>(senders_.size() - 1), snapshot);
}

void World::clone_receipts(std::uint32_t source, std::uint32_t target) {
  restore_receipts(target, take_snapshot(receivers_[source].get_host().get_disk()));
}

}  // namespace pullwire::sim
