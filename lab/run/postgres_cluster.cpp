#include "lab/run/postgres_cluster.hpp"

#include <csignal>
#include <thread>

#include "lab/run/wal_relay.hpp"

namespace pullwire::lab {
namespace {

// A port only names a file in the socket directory.
constexpr std::uint16_t kPrimaryPort = 5432;
constexpr std::uint16_t kReplicaPort = 5433;
constexpr std::uint16_t kRelayPort = 5434;
constexpr Duration kWaitTimeout = 60s;
constexpr Duration kWaitInterval = 10ms;

std::filesystem::path get_socket_path(const std::filesystem::path& directory, std::uint16_t port) {
  return directory / fmt::format(".s.PGSQL.{}", port);
}

/// A server that is starting refuses the query, which counts as false.
Result<bool> check_condition(PostgresServer& server, const std::string& condition) {
  if (!server.is_running()) {
    return Error{ErrorCode::storage, "postgres has exited; see processes.log"};
  }
  const Result<std::string> value = server.query_value("SELECT " + condition);
  return value && *value == "t";
}

}  // namespace

PostgresCluster::PostgresCluster(const AggregatorSpec& spec, ProcessEnvironment environment,
                                 std::filesystem::path socket_directory)
    : replica_kind_(spec.replica),
      replica_lag_(spec.replica_lag),
      environment_(std::move(environment)),
      socket_directory_(std::move(socket_directory)),
      primary_(std::make_unique<PostgresServer>(environment_, socket_directory_, kPrimaryPort)) {}

Status PostgresCluster::start_servers(const std::filesystem::path& data_parent) {
  Status status = primary_->create_primary(data_parent);
  if (status && replica_kind_ != ReplicaKind::none) {
    status = create_replica(data_parent);
  }
  status = status ? primary_->start_process() : status;
  if (status && replica_) {
    // The slot keeps the WAL that the replica has not received, also across a restart.
    status = wait_for_condition(
        *primary_, "lsn IS NOT NULL FROM pg_create_physical_replication_slot('replica', true)");
    status = status ? replica_->start_process() : status;
  }
  return status ? wait_until_writable() : status;
}

Status PostgresCluster::create_replica(const std::filesystem::path& data_parent) {
  const bool has_relay = replica_lag_ > 0s;
  replica_ = std::make_unique<PostgresServer>(environment_, socket_directory_, kReplicaPort);
  replica_->add_setting(
      "primary_conninfo",
      make_connection_string(socket_directory_, {has_relay ? kRelayPort : kPrimaryPort}));
  replica_->add_setting("primary_slot_name", "replica");
  replica_->add_setting("wal_retrieve_retry_interval", "100ms");
  // Neither a pause nor the lag ends the stream.
  replica_->add_setting("wal_receiver_timeout", "0");
  primary_->add_setting("wal_sender_timeout", "0");
  if (replica_kind_ == ReplicaKind::synchronous) {
    primary_->add_setting("synchronous_standby_names", "*");
  }
  if (has_relay) {
    Result<ChildProcess> relay = ChildProcess::start_function(environment_, [this] {
      return run_wal_relay(get_socket_path(socket_directory_, kRelayPort),
                           get_socket_path(socket_directory_, kPrimaryPort), replica_lag_);
    });
    if (!relay) {
      return relay.error();
    }
    wal_relay_ = *std::move(relay);
  }
  return replica_->create_replica(data_parent, *primary_);
}

std::string PostgresCluster::get_connection_string() const {
  return replica_kind_ == ReplicaKind::none
             ? make_connection_string(socket_directory_, {kPrimaryPort})
             : make_connection_string(socket_directory_, {kPrimaryPort, kReplicaPort});
}

Status PostgresCluster::begin_fault(EventKind kind) {
  return primary_->send_signal(kind == EventKind::pause_database ? SIGSTOP : SIGKILL);
}

Status PostgresCluster::end_fault(EventKind kind) {
  if (kind == EventKind::pause_database) {
    return primary_->send_signal(SIGCONT);
  }
  if (kind == EventKind::kill_database) {
    return primary_->start_process();
  }
  former_primary_ = std::exchange(primary_, std::move(replica_));
  const Result<std::string> value = primary_->query_value("SELECT pg_promote(wait => false)");
  return value ? Status() : value.error();
}

std::string PostgresCluster::get_writable_condition() const {
  return replica_ && replica_kind_ == ReplicaKind::synchronous
             ? "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')"
             : "NOT pg_is_in_recovery()";
}

Result<bool> PostgresCluster::check_writable() {
  return check_condition(*primary_, get_writable_condition());
}

Status PostgresCluster::wait_until_writable() {
  return wait_for_condition(*primary_, get_writable_condition());
}

Status PostgresCluster::wait_for_replica() {
  if (!replica_) {
    return {};
  }
  const Result<std::string> position = primary_->query_value("SELECT pg_current_wal_flush_lsn()");
  return position ? wait_for_condition(*replica_,
                                       fmt::format("pg_last_wal_receive_lsn() >= '{}'", *position))
                  : position.error();
}

Status PostgresCluster::wait_for_condition(PostgresServer& server,
                                           const std::string& condition) const {
  const Duration timeout = kWaitTimeout + replica_lag_;
  for (const Instant deadline = read_clock() + timeout; read_clock() < deadline;) {
    const Result<bool> is_true = check_condition(server, condition);
    if (!is_true || *is_true) {
      return is_true ? Status() : is_true.error();
    }
    std::this_thread::sleep_for(kWaitInterval);
  }
  return Error{ErrorCode::timeout, fmt::format("postgres: SELECT {} was not true within {:g} s",
                                               condition, to_seconds(timeout))};
}

}  // namespace pullwire::lab
