#include <fcntl.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <atomic>
#include <map>
#include <thread>

#include "pullwire/sqlite.hpp"
#include "sql_receipt_store.hpp"
#include "sql_transaction.hpp"

namespace pullwire::sqlite {
namespace {

using Clock = std::chrono::steady_clock;
using DatabaseHandle = std::unique_ptr<sqlite3, decltype(&sqlite3_close_v2)>;
using StatementHandle = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

constexpr std::array kCreateTables{R"(
  CREATE TABLE IF NOT EXISTS pullwire_rows (
    key BLOB PRIMARY KEY, version INTEGER NOT NULL, value BLOB NOT NULL) WITHOUT ROWID)"};

constexpr std::array kGuardLegacyTables{
    "CREATE INDEX IF NOT EXISTS pullwire_receipts_by_stream ON pullwire_receipts (stream_id)",
    R"(CREATE TRIGGER IF NOT EXISTS pullwire_sender_migration BEFORE UPDATE ON pullwire_senders
       WHEN OLD.owner_id = CAST('pullwire-schema2' AS BLOB) BEGIN
         SELECT RAISE(ABORT,
           'a newer release of pullwire has migrated this sender; upgrade this receiver');
       END)",
    R"(CREATE TRIGGER IF NOT EXISTS pullwire_receipt_migration BEFORE INSERT ON pullwire_receipts
       WHEN (SELECT owner_id FROM pullwire_senders WHERE sender_name = NEW.sender_name)
            = CAST('pullwire-schema2' AS BLOB) BEGIN
         SELECT RAISE(ABORT,
           'a newer release of pullwire has migrated this sender; upgrade this receiver');
       END)"};

/// The one write lock of the database serialises everything.
constexpr sql::Dialect kDialect{
    .begin_write = "BEGIN IMMEDIATE",
    .lock_schema = "SELECT 1",
    .create_tables = kCreateTables,
    .guard_legacy_tables = kGuardLegacyTables,
    .read_rows = "SELECT key, version, value FROM pullwire_rows WHERE key = $1",
    .list_rows = R"(
      SELECT key, version, value, $1 FROM pullwire_rows WHERE key >= $2 AND key < $3
      ORDER BY key LIMIT $4)",
    .insert_rows = "INSERT INTO pullwire_rows VALUES ($1, $2, $3)",
    .update_rows =
        "UPDATE pullwire_rows SET version = $2, value = $3 WHERE key = $1 AND version = $2 - 1",
    .delete_rows =
        "DELETE FROM pullwire_rows WHERE key = $1 AND version = $2 - 1 AND length($3) = 0",
    .take_legacy_senders = R"(
      INSERT INTO pullwire_senders VALUES ($2, 1, $1)
      ON CONFLICT (sender_name) DO UPDATE SET epoch = epoch + 1, owner_id = $1
      WHERE owner_id <> $1)",
    .select_legacy_receipts = "SELECT * FROM pullwire_receipts WHERE sender_name = $1",
    .delete_legacy_receipts = "DELETE FROM pullwire_receipts WHERE sender_name = $1",
    .find_legacy_streams = "SELECT * FROM pullwire_receipts WHERE stream_id = $1 LIMIT 1"};

constexpr std::size_t kMaxPreparedStatementCount = 256;

/// SQLite's own busy handler backs off to 100 ms, and so rarely finds the gap between the
/// transactions of a busy application.
constexpr std::chrono::microseconds kBusyPollInterval{50};

int bind_value(sqlite3_stmt* statement, int index, const sql::Value& value) {
  if (const auto* integer = std::get_if<std::int64_t>(&value)) {
    return sqlite3_bind_int64(statement, index, *integer);
  }
  if (const auto* number = std::get_if<double>(&value)) {
    return sqlite3_bind_double(statement, index, *number);
  }
  if (const auto* text = std::get_if<std::string>(&value)) {
    return sqlite3_bind_text64(statement, index, text->data(), text->size(), SQLITE_STATIC,
                               SQLITE_UTF8);
  }
  if (const auto* blob = std::get_if<sql::Blob>(&value)) {
    return sqlite3_bind_blob64(statement, index, blob->bytes.data(), blob->bytes.size(),
                               SQLITE_STATIC);
  }
  return sqlite3_bind_null(statement, index);
}

sql::Value read_column(sqlite3_stmt* statement, int index) {
  const int type = sqlite3_column_type(statement, index);
  if (type == SQLITE_NULL) {
    return {};
  }
  if (type == SQLITE_INTEGER) {
    return static_cast<std::int64_t>(sqlite3_column_int64(statement, index));
  }
  if (type == SQLITE_FLOAT) {
    return sqlite3_column_double(statement, index);
  }
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement, index));
  std::string bytes(data, data + sqlite3_column_bytes(statement, index));
  return type == SQLITE_BLOB ? sql::Value(sql::Blob{std::move(bytes)}) : std::move(bytes);
}

ErrorCode convert_code(int code) {
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB) {
    return ErrorCode::corrupt_storage;
  }
  return code == SQLITE_CONSTRAINT || code == SQLITE_TOOBIG || code == SQLITE_MISMATCH
             ? ErrorCode::invalid_argument
             : ErrorCode::storage;
}

/// A file that replaces the database has another inode or another time of birth.
std::uint64_t identify_file(const char* path) {
  struct statx attributes {};
  ::statx(AT_FDCWD, path, 0, STATX_INO | STATX_BTIME, &attributes);
  const auto birth_time = static_cast<std::uint64_t>(attributes.stx_btime.tv_sec * 1'000'000'000 +
                                                     attributes.stx_btime.tv_nsec);
  return birth_time ^ (attributes.stx_ino << 32U);
}

class SqliteConnection final : public sql::Connection {
 public:
  SqliteConnection(DatabaseHandle database, Duration busy_timeout)
      : database_(std::move(database)), busy_timeout_(busy_timeout) {}

  Result<std::vector<sql::Row>> run_statements(std::span<const sql::Statement> statements,
                                               const sql::WaitCallback& /*handle_wait*/) override {
    std::vector<sql::Row> rows;
    for (const sql::Statement& statement : statements) {
      rows.clear();
      const sql::Row no_columns;
      for (const sql::Row& columns :
           statement.batch.empty() ? std::span(&no_columns, 1) : std::span(statement.batch)) {
        if (const Status status = run_until_not_busy(statement, columns, rows); !status) {
          return status.error();
        }
      }
    }
    return rows;
  }

  void* get_native_handle() override { return database_.get(); }
  std::uint64_t get_incarnation() const override { return incarnation_; }

 private:
  Status run_until_not_busy(const sql::Statement& statement, const sql::Row& columns,
                            std::vector<sql::Row>& rows) {
    constexpr int kPrimaryCodeMask = 0xff;
    const Clock::time_point start = Clock::now();
    int code = run_once(statement, columns, rows) & kPrimaryCodeMask;
    // Outside a transaction, a statement that got SQLITE_BUSY had no effect.
    while (code == SQLITE_BUSY && sqlite3_get_autocommit(database_.get()) != 0 &&
           Clock::now() - start < busy_timeout_) {
      std::this_thread::sleep_for(kBusyPollInterval);
      code = run_once(statement, columns, rows) & kPrimaryCodeMask;
    }
    if (code == SQLITE_DONE &&
        (!statement.must_change_row || sqlite3_changes(database_.get()) == 1)) {
      return {};
    }
    const char* message = sqlite3_errmsg(database_.get());
    if (code == SQLITE_DONE) {
      message = "a row of pullwire_rows has another version";
    } else if (code == SQLITE_MISUSE) {
      message = "text must be exactly one statement";
    }
    return Error{convert_code(code), std::string("SQLite database ") +
                                         sqlite3_db_filename(database_.get(), "main") + ": " +
                                         message};
  }

  /// These two return a result code.
  int prepare_statement(const std::string& text, StatementHandle& prepared) {
    sqlite3_stmt* handle = nullptr;
    const char* tail = "";
    const int code = sqlite3_prepare_v2(database_.get(), text.c_str(), -1, &handle, &tail);
    prepared.reset(handle);
    if (code == SQLITE_OK &&
        (!prepared || std::string_view(tail).find_first_not_of(" \n;") != std::string_view::npos)) {
      prepared.reset();
      return SQLITE_MISUSE;
    }
    return code;
  }

  int run_once(const sql::Statement& statement, const sql::Row& columns,
               std::vector<sql::Row>& rows) {
    if (prepared_.size() > kMaxPreparedStatementCount) {
      prepared_.clear();
    }
    StatementHandle& prepared =
        prepared_.try_emplace(statement.text, nullptr, sqlite3_finalize).first->second;
    int code = prepared ? sqlite3_clear_bindings(prepared.get())
                        : prepare_statement(statement.text, prepared);
    std::size_t number = 0;
    for (const sql::Row* values : {&statement.parameters, &columns}) {
      for (std::size_t index = 0; code == SQLITE_OK && index < values->size(); ++index) {
        const std::string name = '$' + std::to_string(++number);
        code =
            bind_value(prepared.get(), sqlite3_bind_parameter_index(prepared.get(), name.c_str()),
                       (*values)[index]);
      }
    }
    if (code != SQLITE_OK) {
      return code;
    }
    while ((code = sqlite3_step(prepared.get())) == SQLITE_ROW) {
      sql::Row& row = rows.emplace_back();
      for (int column = 0; column < sqlite3_column_count(prepared.get()); ++column) {
        row.push_back(read_column(prepared.get(), column));
      }
    }
    sqlite3_reset(prepared.get());
    return code;
  }

  DatabaseHandle database_;
  Duration busy_timeout_;
  std::uint64_t incarnation_ = identify_file(sqlite3_db_filename(database_.get(), "main"));
  /// By text.
  std::map<std::string, StatementHandle> prepared_;
};

Result<std::unique_ptr<sql::Connection>> open_connection(const std::filesystem::path& path,
                                                         Duration busy_timeout) {
  sqlite3* handle = nullptr;
  const int code =
      sqlite3_open_v2(path.c_str(), &handle, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, nullptr);
  DatabaseHandle database(handle, sqlite3_close_v2);
  if (code != SQLITE_OK) {
    return Error{ErrorCode::storage,
                 "cannot open SQLite database " + path.string() + ": " + sqlite3_errstr(code)};
  }
  std::unique_ptr<sql::Connection> connection =
      std::make_unique<SqliteConnection>(std::move(database), busy_timeout);
  const auto rows = connection->run_statements(
      std::vector<sql::Statement>{{"PRAGMA synchronous = FULL"}, {"PRAGMA journal_mode = WAL"}},
      {});
  if (!rows) {
    return rows.error();
  }
  if (std::get<std::string>(rows->at(0).at(0)) != "wal") {
    return Error{ErrorCode::invalid_argument,
                 "SQLite database '" + path.string() + "' is not a file that supports WAL mode"};
  }
  return connection;
}

/// If an earlier process saw a sync fail, its commit is in the page cache but will never reach the
/// disk, and every commit appended to the WAL would be lost with it. A checkpoint writes it again
/// and starts a new WAL. While another connection prevents that, each new connection tries again.
sql::Database make_database(const std::filesystem::path& path, Duration busy_timeout) {
  return {kDialect, [=, is_checkpointed = std::make_shared<std::atomic<bool>>(false)] {
            auto connection = open_connection(path, busy_timeout);
            if (connection && !*is_checkpointed) {
              const auto rows = (*connection)->run_statement({"PRAGMA wal_checkpoint(TRUNCATE)"});
              if (!rows) {
                return decltype(connection)(rows.error());
              }
              *is_checkpointed = std::get<std::int64_t>(rows->at(0).at(0)) == 0;
            }
            return connection;
          }};
}

}  // namespace

Result<std::shared_ptr<ReceiptStore>> open_receipt_store(const std::filesystem::path& path,
                                                         Duration busy_timeout) {
  return sql::open_receipt_store(make_database(path, busy_timeout));
}

Result<Consumer> open_consumer(const std::filesystem::path& path, ConsumerOptions options,
                               Duration busy_timeout) {
  options.worker_count = std::min<std::uint32_t>(options.worker_count, 1);
  return sql::open_consumer(make_database(path, busy_timeout), std::move(options));
}

Result<std::vector<ClaimResult>> claim_receipts(sqlite3* database,
                                                std::span<const ReceiptClaim> claims) {
  if (database == nullptr || sqlite3_txn_state(database, "main") != SQLITE_TXN_WRITE) {
    return Error{ErrorCode::invalid_argument, "claim_receipts must follow BEGIN IMMEDIATE"};
  }
  const auto keep_open = [](sqlite3* /*database*/) { return SQLITE_OK; };
  SqliteConnection connection(DatabaseHandle(database, keep_open), Duration::zero());
  const auto setting = connection.run_statement({"PRAGMA synchronous"});
  if (!setting) {
    return setting.error();
  }
  constexpr std::int64_t kSynchronousFull = 2;
  if (std::get<std::int64_t>(setting->at(0).at(0)) < kSynchronousFull) {
    return Error{
        ErrorCode::invalid_argument,
        "claim_receipts needs PRAGMA synchronous = FULL, or a power loss can undo a commit"};
  }
  return sql::claim_receipts(kDialect, connection, {}, claims);
}

}  // namespace pullwire::sqlite
