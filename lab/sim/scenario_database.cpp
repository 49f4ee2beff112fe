#include "lab/sim/scenario_database.hpp"

namespace pullwire::sim {

ScenarioDatabase::ScenarioDatabase(Environment& environment, const lab::Scenario& scenario,
                                   Ledger& ledger)
    : environment_(environment),
      scenario_(scenario),
      ledger_(ledger),
      stores_(scenario.aggregators.group ? 1 : scenario.aggregators.count) {
  if (scenario.costs.database_core_count > 0) {
    server_.emplace(environment, scenario.costs);
  }
}

std::shared_ptr<ApplicationStore> ScenarioDatabase::open_store(std::uint32_t receiver) {
  std::shared_ptr<ApplicationStore>& store = stores_[receiver % stores_.size()];
  if (scenario_.aggregators.has_sql_store() && !store) {
    store = std::make_shared<ApplicationStore>(environment_.make_random());
  }
  return store;
}

void ScenarioDatabase::schedule_events() {
  const Duration lag = scenario_.aggregators.replica_lag;
  for (std::size_t index = 0; index < scenario_.events.size(); ++index) {
    const lab::Event& event = scenario_.events[index];
    if (!event.is_database_fault()) {
      continue;
    }
    if (event.kind == lab::EventKind::promote_replica && lag > 0s) {
      // The replica has caught up at t=0, as in a run on real sockets.
      environment_.schedule_at(std::max<Duration>(event.at - lag, 0s),
                               [this] { copy_to_replica(); });
    }
    environment_.schedule_at(event.at, [this, &event, index] {
      outages_.push_back({index, (event.get_end() - event.at).count()});
      begin_event(event);
    });
    environment_.schedule_at(event.get_end(), [this, &event] { end_event(event); });
  }
}

void ScenarioDatabase::copy_to_replica() {
  for (const auto& store : stores_) {
    replica_rows_.push_back(store->take_backup());
  }
  replica_applied_counts_ = ledger_.copy_applied_counts();
}

void ScenarioDatabase::begin_event(const lab::Event& event) {
  const bool is_pause = event.kind == lab::EventKind::pause_database;
  for (const auto& store : stores_) {
    store->set_faults({.refusal = is_pause ? 0.0 : 1.0});
  }
  if (server_ && is_pause) {
    server_->get_processor().pause();
  }
  for (Aggregator* client : clients_) {
    client->set_database_writable(false);
    if (is_pause) {
      client->get_host().pause_store();
    }
  }
  if (event.kind == lab::EventKind::promote_replica) {
    // The run may end before the event does, and its ledger is the replica's then too.
    drop_unreplicated_commits();
  }
}

void ScenarioDatabase::end_event(const lab::Event& event) {
  for (const auto& store : stores_) {
    store->set_faults({});
    if (event.kind != lab::EventKind::pause_database) {
      store->restart();
    }
  }
  if (server_ && event.kind == lab::EventKind::pause_database) {
    server_->get_processor().resume();
  }
  for (Aggregator* client : clients_) {
    client->set_database_writable(true);
    client->get_host().resume_store();
  }
}

void ScenarioDatabase::drop_unreplicated_commits() {
  // Both vectors are empty for a replica without lag, which has every commit.
  for (std::size_t index = 0; index < replica_rows_.size(); ++index) {
    stores_[index]->restore_backup(std::move(replica_rows_[index]));
  }
  ledger_.restore_applied_counts(replica_applied_counts_);
}

}  // namespace pullwire::sim
