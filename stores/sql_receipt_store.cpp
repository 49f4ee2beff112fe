#include "sql_receipt_store.hpp"

#include <sys/random.h>

#include <chrono>
#include <mutex>

#include "sql_transaction.hpp"

namespace pullwire::sql {
namespace {

using Clock = std::chrono::steady_clock;

/// A database of version 1 keeps that number when it gets the tables of version 2, so that older
/// receivers can go on serving the sender names that have not been migrated.
constexpr std::int64_t kLegacySchemaVersion = 1;
constexpr std::int64_t kSchemaVersion = 2;
constexpr std::chrono::seconds kIdleConnectionTimeout{10};

constexpr const char* kCreateStoreTable = R"(
  CREATE TABLE IF NOT EXISTS pullwire_store (
    row_key BIGINT PRIMARY KEY CHECK (row_key = 1),
    schema_version BIGINT NOT NULL,
    store_id BYTEA NOT NULL))";
constexpr const char* kInsertStore =
    "INSERT INTO pullwire_store VALUES (1, $1, $2) ON CONFLICT DO NOTHING";
constexpr const char* kSelectStore = "SELECT schema_version, store_id FROM pullwire_store";
constexpr const char* kProbeTables = "SELECT 1 FROM pullwire_rows WHERE 1 = 0";

struct StoreRow {
  UniqueId id;
  bool has_legacy_tables = false;
};

/// Runs `statements`, then reads pullwire_store.
Result<StoreRow> read_store_row(Connection& connection, std::vector<Statement> statements) {
  statements.push_back({kSelectStore});
  const auto rows = connection.run_statements(statements, {});
  if (!rows) {
    return rows.error();
  }
  const auto* version = rows->empty() ? nullptr : std::get_if<std::int64_t>(&rows->front().at(0));
  if (version != nullptr && *version != kSchemaVersion && *version != kLegacySchemaVersion) {
    return Error{ErrorCode::corrupt_storage,
                 "pullwire_store has schema_version " + std::to_string(*version) +
                     "; this build reads up to " + std::to_string(kSchemaVersion)};
  }
  const auto id = version != nullptr ? decode_id(rows->front().at(1)) : std::nullopt;
  if (!id) {
    return Error{ErrorCode::corrupt_storage, "pullwire_store has no valid store_id"};
  }
  return StoreRow{*id, *version == kLegacySchemaVersion};
}

/// Creates whatever is missing.
Result<StoreRow> create_tables(const Dialect& dialect, Connection& connection) {
  UniqueId new_id;
  if (::getentropy(new_id.bytes.data(), new_id.bytes.size()) != 0) {
    return Error{ErrorCode::storage, "cannot draw a store_id: getentropy failed"};
  }
  auto store = read_store_row(connection, {{dialect.begin_write},
                                           {dialect.lock_schema},
                                           {kCreateStoreTable},
                                           {kInsertStore, {kSchemaVersion, encode_id(new_id)}}});
  if (!store) {
    return store;
  }
  std::vector<Statement> statements;
  for (const char* text : dialect.create_tables) {
    statements.push_back({text});
  }
  for (const char* text : dialect.guard_legacy_tables) {
    if (store->has_legacy_tables) {
      statements.push_back({text});
    }
  }
  statements.push_back({"COMMIT"});
  return read_store_row(connection, std::move(statements));
}

struct PooledConnection {
  std::unique_ptr<Connection> connection;
  /// As the server knows it. A connection pooler shows its clients another one.
  Value process_id;
  bool has_legacy_tables = false;
  Clock::time_point use_time;
};

class SqlReceiptStore final : public ReceiptStore {
 public:
  SqlReceiptStore(Database database, const UniqueId& id)
      : database_(std::move(database)), id_(id) {}

  UniqueId get_id() const override { return id_; }
  bool is_durable() const override { return true; }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override;

  /// Checks that a new connection leads to this store.
  Result<PooledConnection> adopt_connection(std::unique_ptr<Connection> connection) const {
    const Result<StoreRow> store = read_store_row(*connection, {});
    if (store && store->id != id_) {
      return Error{ErrorCode::store_mismatch, "the database now holds receipt store " +
                                                  to_string(store->id) + ", not " + to_string(id_)};
    }
    const char* query = database_.dialect.get_process_id;
    const auto rows =
        store ? connection->run_statement({query != nullptr ? query : "SELECT 0"}) : store.error();
    if (!rows) {
      return rows.error();
    }
    return PooledConnection{std::move(connection), rows->at(0).at(0), store->has_legacy_tables};
  }

  void return_connection(PooledConnection connection) {
    const std::scoped_lock lock(mutex_);
    connection.use_time = Clock::now();
    std::erase_if(idle_connections_, [&](const PooledConnection& idle) {
      return connection.use_time > idle.use_time + kIdleConnectionTimeout;
    });
    idle_connections_.push_back(std::move(connection));
  }

 private:
  class Transaction;

  Result<PooledConnection> take_connection() {
    if (const std::scoped_lock lock(mutex_); !idle_connections_.empty()) {
      PooledConnection connection = std::move(idle_connections_.back());
      idle_connections_.pop_back();
      return connection;
    }
    auto connection = database_.open_connection(ConnectionPurpose::receipts);
    return connection ? adopt_connection(std::move(*connection)) : connection.error();
  }

  /// After a server restart, all are broken.
  void close_idle_connections() {
    const std::scoped_lock lock(mutex_);
    idle_connections_.clear();
  }

  Database database_;
  UniqueId id_;
  std::mutex mutex_;
  std::vector<PooledConnection> idle_connections_;
};

class SqlReceiptStore::Transaction final : public RowTransaction {
 public:
  Transaction(SqlReceiptStore& store, PooledConnection connection, TransactionKind kind)
      : RowTransaction(store.database_.dialect, *connection.connection, {}),
        store_(store),
        pooled_(std::move(connection)),
        kind_(kind),
        is_open_(kind != TransactionKind::read) {
    if (is_open_) {
      queue_statement({store.database_.dialect.begin_write});
    }
  }
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  ~Transaction() override {
    if (has_failed()) {
      store_.close_idle_connections();
    } else if (!is_open_) {
      store_.return_connection(std::move(pooled_));
    }
  }

  Status lock_rows(std::span<const std::string> keys) override {
    if (kind_ == TransactionKind::takeover) {
      locked_keys_.insert(locked_keys_.end(), keys.begin(), keys.end());
    }
    return RowTransaction::lock_rows(keys);
  }

  Status commit() override {
    Status status = RowTransaction::commit();
    is_open_ = false;
    return status;
  }

  Result<std::vector<LegacyReceipt>> take_legacy_receipts(
      std::span<const std::string> sender_names, std::span<const StreamId> stream_ids) override {
    return pooled_.has_legacy_tables
               ? RowTransaction::take_legacy_receipts(sender_names, stream_ids)
               : std::vector<LegacyReceipt>();
  }

 private:
  /// A paused or unreachable former owner would hold its row locks indefinitely.
  Status handle_wait(Duration wait_time) override {
    const Database& database = store_.database_;
    if (kind_ != TransactionKind::takeover) {
      return {};
    }
    // The age of another role's transaction is hidden, but it is at least the time of this wait.
    const bool has_timed_out = wait_time >= database.takeover_timeout;
    const auto min_age_ms = database.takeover_timeout / std::chrono::milliseconds(1);
    auto other = store_.take_connection();
    const auto rows = other ? other->connection->run_statement(
                                  {database.dialect.terminate_blockers,
                                   {pooled_.process_id, min_age_ms, make_value(has_timed_out)},
                                   make_key_batch(locked_keys_)})
                            : other.error();
    if (rows) {
      store_.return_connection(std::move(*other));
    }
    return rows || !has_timed_out ? Status() : rows.error();
  }

  SqlReceiptStore& store_;
  PooledConnection pooled_;
  TransactionKind kind_;
  bool is_open_;
  /// Starts with a key that no row has, because a batch cannot be empty.
  std::vector<std::string> locked_keys_{""};
};

Result<std::unique_ptr<ReceiptTransaction>> SqlReceiptStore::begin_transaction(
    TransactionKind kind) {
  auto connection = take_connection();
  if (!connection) {
    return connection.error();
  }
  return std::unique_ptr<ReceiptTransaction>(
      std::make_unique<Transaction>(*this, std::move(*connection), kind));
}

}  // namespace

Result<std::shared_ptr<ReceiptStore>> open_receipt_store(Database database) {
  // Opening an existing store needs neither the write lock nor the privilege to create tables.
  auto connection = database.open_connection(ConnectionPurpose::setup);
  Result<StoreRow> row =
      connection ? read_store_row(**connection, {{kProbeTables}}) : connection.error();
  if (connection && !row) {
    // A connection is not used again after an error.
    connection = database.open_connection(ConnectionPurpose::setup);
    row = connection ? create_tables(database.dialect, **connection) : connection.error();
  }
  if (!row) {
    return row.error();
  }
  auto store = std::make_shared<SqlReceiptStore>(std::move(database), row->id);
  auto pooled = store->adopt_connection(std::move(*connection));
  if (!pooled) {
    return pooled.error();
  }
  store->return_connection(std::move(*pooled));
  return std::shared_ptr<ReceiptStore>(std::move(store));
}

}  // namespace pullwire::sql
