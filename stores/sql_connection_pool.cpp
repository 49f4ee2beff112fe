#include "sql_connection_pool.hpp"

#include <algorithm>
#include <utility>

#include "scoped_signal_mask.hpp"
#include "sql_store_schema.hpp"
#include "sql_transaction.hpp"

namespace pullwire::sql {
namespace {

constexpr std::chrono::seconds kIdleConnectionTimeout{10};
/// The pool checks again after this long that it leads to the complete store.
constexpr std::chrono::seconds kVerificationInterval{1};
constexpr std::chrono::seconds kGrowthRetryInterval{1};
/// Exceeds the time between two attempts of a worker to connect.
constexpr std::chrono::seconds kWorkerPriorityTime{2};

Status start_thread(std::jthread& thread, auto function) {
  const ScopedSignalMask scope(make_full_signal_set());
  try {
    thread = std::jthread(std::move(function));
  } catch (const std::system_error& error) {
    return Error{ErrorCode::limit_exceeded, std::string("cannot start a thread: ") + error.what()};
  }
  return {};
}

}  // namespace

ConnectionPool::Lease::~Lease() {
  if (verified_.connection) {
    pool_.end_lease(*this);
  }
}

Status ConnectionPool::add_connection(std::unique_ptr<Connection> connection) {
  Result<VerifiedConnection> verified = adopt_connection(std::move(connection));
  if (!verified) {
    return verified.error();
  }
  const std::scoped_lock lock(mutex_);
  idle_connections_.push_back(std::move(*verified));
  ++open_count_;
  return {};
}

bool ConnectionPool::would_take_spare(TransactionKind kind) const {
  const std::size_t writer_count =
      user_counts_.at(static_cast<std::size_t>(TransactionKind::write)) +
      user_counts_.at(static_cast<std::size_t>(TransactionKind::takeover));
  return kind != TransactionKind::read && database_.has_connection_limit() && writer_count != 0 &&
         open_count_ < writer_count + 2;
}

Result<ConnectionPool::Lease> ConnectionPool::take_connection(TransactionKind kind,
                                                              Duration timeout) {
  const Clock::time_point start_time = Clock::now();
  const Clock::time_point deadline =
      start_time + std::min<Duration>(timeout, std::chrono::years(1));
  std::size_t& user_count = user_counts_.at(static_cast<std::size_t>(kind));
  std::unique_lock lock(mutex_);
  while (true) {
    const Clock::time_point now = Clock::now();
    const Clock::time_point open_time =
        open_count_ == 0 ? now : std::max(growth_time_, worker_priority_end_time_);
    const bool is_within_limit = user_count < database_.max_connections_per_kind;
    if (is_within_limit && !idle_connections_.empty() && !would_take_spare(kind)) {
      ++user_count;
      {
        Lease lease(*this, kind, std::move(idle_connections_.back()));
        idle_connections_.pop_back();
        lock.unlock();
        if (check_idle_connection(lease.verified_)) {
          return lease;
        }
        lease.mark_failed();
      }
      lock.lock();
    } else if (open_error_time_ > start_time) {
      return open_error_;
    } else if (is_within_limit && now >= open_time && !is_opening_) {
      if (const Status status = start_growth(lock); !status) {
        return status.error();
      }
    } else if (now >= deadline && failure_time_ > start_time) {
      return Error{ErrorCode::storage,
                   "a database connection of the receipt store has failed, and no other became "
                   "free within statement_timeout"};
    } else {
      const Clock::time_point wake_time = now < deadline ? deadline : now + kGrowthRetryInterval;
      changed_.wait_until(lock, now < open_time ? std::min(open_time, wake_time) : wake_time);
    }
  }
}

Status ConnectionPool::start_growth(std::unique_lock<std::mutex>& lock) {
  if (!database_.has_connection_limit()) {
    is_opening_ = true;
    lock.unlock();
    grow_pool();
    lock.lock();
    return {};
  }
  // The previous thread no longer needs `mutex_`, so the assignment can join it.
  Status status = start_thread(opener_, [this] { grow_pool(); });
  is_opening_ = static_cast<bool>(status);
  return status;
}

void ConnectionPool::grow_pool() {
  auto connection = database_.open_connection(ConnectionPurpose::receipts);
  const bool is_refused = !connection && database_.has_connection_limit();
  auto verified = connection ? adopt_connection(std::move(*connection)) : connection.error();
  const std::scoped_lock lock(mutex_);
  is_opening_ = false;
  changed_.notify_all();
  if (verified) {
    growth_time_ = {};
    ++open_count_;
    idle_connections_.push_back(std::move(*verified));
  } else if (is_refused && open_count_ != 0) {
    growth_time_ = Clock::now() + kGrowthRetryInterval;
  } else {
    open_error_ = verified.error();
    open_error_time_ = Clock::now();
  }
}

void ConnectionPool::end_lease(Lease& lease) {
  const Clock::time_point now = Clock::now();
  if (lease.ending_ != Lease::Ending::reuse) {
    // The checkpoint of a stale idle connection would wait for this one's lock.
    lease.verified_.connection.reset();
  }
  if (lease.ending_ == Lease::Ending::close_all) {
    close_idle_connections(0);
  }
  const std::scoped_lock lock(mutex_);
  if (lease.ending_ == Lease::Ending::close_all) {
    failure_time_ = now;
  }
  open_count_ -= std::erase_if(idle_connections_, [&](const VerifiedConnection& idle) {
    return now > idle.use_time + kIdleConnectionTimeout;
  });
  if (lease.verified_.connection && (open_count_ == 1 || now >= worker_priority_end_time_)) {
    lease.verified_.use_time = now;
    idle_connections_.push_back(std::move(lease.verified_));
  } else {
    lease.verified_.connection.reset();
    --open_count_;
  }
  --user_counts_.at(static_cast<std::size_t>(lease.kind_));
  changed_.notify_all();
}

Result<VerifiedConnection> ConnectionPool::open_worker_connection() {
  auto connection = database_.open_connection(ConnectionPurpose::apply);
  if (database_.has_connection_limit()) {
    const auto set_priority_end_time = [this](Clock::time_point time) {
      const std::scoped_lock lock(mutex_);
      worker_priority_end_time_ = time;
      changed_.notify_all();
    };
    if (!connection) {
      set_priority_end_time(Clock::now() + kWorkerPriorityTime);
      if (close_idle_connections(1)) {
        connection = database_.open_connection(ConnectionPurpose::apply);
      }
    }
    if (connection) {
      set_priority_end_time({});
    }
  }
  return connection ? adopt_connection(std::move(*connection)) : connection.error();
}

bool ConnectionPool::close_idle_connections(std::size_t max_count) {
  // Destroyed after the mutex is released, because closing may wait for a checkpoint.
  std::vector<VerifiedConnection> closed;
  const std::scoped_lock lock(mutex_);
  for (; open_count_ > max_count && !idle_connections_.empty(); --open_count_) {
    closed.push_back(std::move(idle_connections_.front()));
    idle_connections_.erase(idle_connections_.begin());
  }
  return !closed.empty();
}

Result<VerifiedConnection> ConnectionPool::adopt_connection(
    std::unique_ptr<Connection> connection) {
  VerifiedConnection verified{.connection = std::move(connection), .use_time = Clock::now()};
  Status status = verify_connection(verified);
  status = status ? terminate_abandoned_commits(*verified.connection) : status;
  return status ? Result(std::move(verified)) : status.error();
}

Status ConnectionPool::terminate_abandoned_commits(Connection& connection) const {
  const Dialect& dialect = database_.dialect;
  const std::string markers = activity_.format_abandoned_markers();
  if (dialect.terminate_replica_waits == nullptr || markers == "{}") {
    return {};
  }
  // A more recent commit may still get its confirmation.
  const auto min_wait_ms = database_.statement_timeout / 2 / std::chrono::milliseconds(1);
  const std::vector<Statement> statements{
      {dialect.assume_login_role}, {dialect.terminate_replica_waits, {markers, min_wait_ms}}};
  const auto rows = connection.run_statements(statements, {});
  return rows ? Status() : rows.error();
}

bool ConnectionPool::check_idle_connection(VerifiedConnection& verified) {
  if (verified.connection->is_closed_by_server()) {
    return false;
  }
  const Clock::time_point threshold = Clock::now() - kVerificationInterval;
  if (verified.verification_time >= threshold) {
    return true;
  }
  std::unique_lock lock(mutex_);
  const bool is_store_verified =
      database_.has_connection_limit() && verification_time_ >= threshold;
  verified.has_legacy_tables = has_legacy_tables_;
  lock.unlock();
  // Either one also finds a connection that a proxy has dropped without notice.
  return static_cast<bool>(is_store_verified ? verify_session(verified)
                                             : verify_connection(verified));
}

Status ConnectionPool::verify_connection(VerifiedConnection& verified) {
  const Dialect& dialect = database_.dialect;
  std::vector<Statement> statements{{dialect.verify_schema}};
  if (dialect.verify_location != nullptr) {
    // The predicate locks of a serializable read could fail the application's transactions.
    statements = {{dialect.begin_write},
                  {dialect.verify_schema},
                  {dialect.record_location},
                  {dialect.verify_location},
                  {"COMMIT"}};
  }
  const Result<StoreRow> store = read_store_row(*verified.connection, std::move(statements));
  if (!store) {
    return store.error();
  }
  if (store->id != store_id_) {
    return Error{ErrorCode::store_mismatch, "the database now holds receipt store " +
                                                to_string(store->id) + ", not " +
                                                to_string(store_id_)};
  }
  verified.has_legacy_tables = store->has_legacy_tables;
  std::unique_lock lock(mutex_);
  has_legacy_tables_ = store->has_legacy_tables;
  verification_time_ = Clock::now();
  lock.unlock();
  return verify_session(verified);
}

Status ConnectionPool::verify_session(VerifiedConnection& verified) const {
  // A reload of the server's configuration may change it.
  const Result<IsolationLevel> level =
      read_isolation_level(database_.dialect, *verified.connection);
  if (!level) {
    return level.error();
  }
  verified.isolation_level = *level;
  verified.verification_time = Clock::now();
  return {};
}

Status ConnectionPool::start_stale_connection_closer() {
  return start_thread(stale_connection_closer_,
                      [this](const std::stop_token& token) { close_stale_connections(token); });
}

void ConnectionPool::close_stale_connections(const std::stop_token& stop_token) {
  constexpr std::chrono::milliseconds kCheckInterval{250};
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex_);
  while (!stopped.wait_for(lock, stop_token, kCheckInterval,
                           [&] { return stop_token.stop_requested(); })) {
    open_count_ -= std::erase_if(idle_connections_, [](const VerifiedConnection& idle) {
      return idle.connection->is_stale() && Clock::now() > idle.use_time + kVerificationInterval;
    });
    lock.unlock();
    database_.maintain_files();
    lock.lock();
  }
}

}  // namespace pullwire::sql
