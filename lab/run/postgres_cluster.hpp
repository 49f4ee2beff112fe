// The PostgreSQL primary of a run, and its replica if the scenario has one.
#pragma once

#include <memory>

#include "lab/run/postgres_server.hpp"
#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

class PostgresCluster {
 public:
  /// `spec` is dilated.
  PostgresCluster(const AggregatorSpec& spec, ProcessEnvironment environment,
                  std::filesystem::path socket_directory);

  /// Creates the data directories in `data_parent`. Returns once the database is writable.
  Status start_servers(const std::filesystem::path& data_parent);
  /// Names the first primary, and then the replica.
  std::string get_connection_string() const;

  /// `kind` is that of a database event. `end_fault` returns before the database is writable.
  Status begin_fault(EventKind kind);
  Status end_fault(EventKind kind);

  /// Returns whether a commit can finish now. Fails if the primary has exited.
  /// Do not call this or the next two between `begin_fault` and `end_fault`.
  Result<bool> check_writable();
  Status wait_until_writable();
  /// Waits until the replica, if there is one, has every commit made before the call.
  Status wait_for_replica();

 private:
  Status create_replica(const std::filesystem::path& data_parent);
  /// Waits until `condition`, a SQL expression, is true at `server`.
  Status wait_for_condition(PostgresServer& server, const std::string& condition) const;
  std::string get_writable_condition() const;

  ReplicaKind replica_kind_;
  Duration replica_lag_;
  ProcessEnvironment environment_;
  std::filesystem::path socket_directory_;
  std::unique_ptr<PostgresServer> primary_;
  /// Null without a replica, and after its promotion.
  std::unique_ptr<PostgresServer> replica_;
  /// The primary before the promotion. Removing its files would delay the run's events.
  std::unique_ptr<PostgresServer> former_primary_;
  ChildProcess wal_relay_;
};

}  // namespace pullwire::lab
