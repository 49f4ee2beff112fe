// Applies the database events, and measures how long each leaves the database unwritable.
#pragma once

#include "lab/record/run_metadata.hpp"
#include "lab/run/postgres_cluster.hpp"

namespace pullwire::lab {

/// An event begins only once the database has recovered from the previous one.
class DatabaseEvents {
 public:
  /// `scenario` is dilated and `origin` is t=0. `database` may be null if the scenario has no
  /// database event. Each event is added to `outages` when the database is writable again.
  DatabaseEvents(const Scenario& scenario, Instant origin, PostgresCluster* database,
                 std::vector<DatabaseOutage>& outages);

  Instant get_next_time() const { return next_time_; }
  /// Whether the database has recovered from every event that starts before `duration_s`.
  bool is_finished() const;
  /// Does not wait for the database's recovery.
  Status apply_due_actions();
  /// Ends the event in effect at once, and waits until the database is writable.
  Status finish_current_event();

 private:
  enum class Phase : std::uint8_t { writable, faulty, recovering };

  void select_event(std::size_t first_index);
  void record_recovery(Instant time);

  const Scenario& scenario_;
  Instant origin_;
  PostgresCluster* database_;
  std::vector<DatabaseOutage>& outages_;
  Phase phase_ = Phase::writable;
  /// The event in effect, or the next one while the database is writable.
  std::size_t event_index_ = 0;
  Instant begin_time_;
  Instant next_time_ = kNever;
};

}  // namespace pullwire::lab
