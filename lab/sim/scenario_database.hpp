// The SQL database of a scenario, and the events that hit it.
#pragma once

#include "lab/sim/scenario_applications.hpp"

namespace pullwire::sim {

/// A restart and a promotion take no time, so the database is writable at the end of each event.
class ScenarioDatabase {
 public:
  ScenarioDatabase(Environment& environment, const lab::Scenario& scenario, Ledger& ledger);

  /// Returns the store of the host with index `receiver`, or null if the scenario has no SQL store.
  std::shared_ptr<ApplicationStore> open_store(std::uint32_t receiver);
  /// Returns null unless the scenario has `costs.database_cores`.
  DatabaseServer* find_server() { return server_ ? &*server_ : nullptr; }
  /// `aggregator` must outlive this object's events.
  void add_client(Aggregator& aggregator) { clients_.push_back(&aggregator); }
  /// Call it once, after every `open_store` and `add_client`.
  void schedule_events();
  const std::vector<lab::DatabaseOutage>& get_outages() const { return outages_; }

 private:
  void copy_to_replica();
  void begin_event(const lab::Event& event);
  void end_event(const lab::Event& event);
  void drop_unreplicated_commits();

  Environment& environment_;
  const lab::Scenario& scenario_;
  Ledger& ledger_;
  /// One for a group, otherwise one per aggregator. They share a server.
  std::vector<std::shared_ptr<ApplicationStore>> stores_;
  std::optional<DatabaseServer> server_;
  std::vector<Aggregator*> clients_;
  /// What an asynchronous replica has received when its primary is killed.
  std::vector<RowMap> replica_rows_;
  std::vector<std::uint16_t> replica_applied_counts_;
  std::vector<lab::DatabaseOutage> outages_;
};

}  // namespace pullwire::sim
