#include <sqlite3.h>

#include <map>
#include <thread>

#include "pullwire/sqlite.hpp"
#include "sql_receipt_store.hpp"

namespace pullwire::sqlite {
namespace {

using Clock = std::chrono::steady_clock;
using DatabaseHandle = std::unique_ptr<sqlite3, decltype(&sqlite3_close_v2)>;
using StatementHandle = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

/// The one write lock of the database serialises everything.
constexpr sql::Dialect kDialect{
    .begin_write = "BEGIN IMMEDIATE",
    .lock_schema = "SELECT 1",
    .lock_epoch = "SELECT epoch FROM pullwire_senders WHERE sender_name = $1"};

/// SQLite's own busy handler backs off to 100 ms, and so rarely finds the gap between the
/// transactions of a busy application.
constexpr std::chrono::microseconds kBusyPollInterval{50};

int bind_value(sqlite3_stmt* statement, int index, const sql::Value& value) {
  if (const auto* integer = std::get_if<std::int64_t>(&value)) {
    return sqlite3_bind_int64(statement, index, *integer);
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
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement, index));
  std::string bytes(data, data + sqlite3_column_bytes(statement, index));
  return type == SQLITE_BLOB ? sql::Value(sql::Blob{std::move(bytes)}) : std::move(bytes);
}

class SqliteConnection final : public sql::Connection {
 public:
  SqliteConnection(DatabaseHandle database, Duration busy_timeout)
      : database_(std::move(database)), busy_timeout_(busy_timeout) {}

  Result<std::vector<sql::StatementResult>> execute_statements(
      std::span<const sql::Statement> statements) override {
    std::vector<sql::StatementResult> results;
    for (const sql::Statement& statement : statements) {
      const Clock::time_point start = Clock::now();
      int code = run_statement(statement, results.emplace_back());
      // Outside a transaction, a statement that got SQLITE_BUSY had no effect.
      while (code == SQLITE_BUSY && sqlite3_get_autocommit(database_.get()) != 0 &&
             Clock::now() - start < busy_timeout_) {
        std::this_thread::sleep_for(kBusyPollInterval);
        code = run_statement(statement, results.back());
      }
      if (code != SQLITE_DONE) {
        const bool is_damaged = code == SQLITE_CORRUPT || code == SQLITE_NOTADB;
        return Error{is_damaged ? ErrorCode::corrupt_storage : ErrorCode::storage,
                     std::string("SQLite database ") +
                         sqlite3_db_filename(database_.get(), "main") + ": " +
                         sqlite3_errmsg(database_.get())};
      }
    }
    return results;
  }

 private:
  /// Returns a primary result code.
  int run_statement(const sql::Statement& statement, sql::StatementResult& result) {
    constexpr int kPrimaryCodeMask = 0xff;
    StatementHandle& prepared =
        prepared_.try_emplace(statement.text, nullptr, sqlite3_finalize).first->second;
    int code = SQLITE_OK;
    if (!prepared) {
      sqlite3_stmt* handle = nullptr;
      code = sqlite3_prepare_v2(database_.get(), statement.text, -1, &handle, nullptr);
      prepared.reset(handle);
    }
    for (std::size_t index = 0; code == SQLITE_OK && index < statement.parameters.size(); ++index) {
      const std::string name = '$' + std::to_string(index + 1);
      code = bind_value(prepared.get(), sqlite3_bind_parameter_index(prepared.get(), name.c_str()),
                        statement.parameters[index]);
    }
    if (code != SQLITE_OK) {
      return code & kPrimaryCodeMask;
    }
    result = {};
    while ((code = sqlite3_step(prepared.get())) == SQLITE_ROW) {
      sql::Row& row = result.rows.emplace_back();
      for (int column = 0; column < sqlite3_column_count(prepared.get()); ++column) {
        row.push_back(read_column(prepared.get(), column));
      }
    }
    result.changed_row_count = sqlite3_changes(database_.get());
    sqlite3_reset(prepared.get());
    return code & kPrimaryCodeMask;
  }

  DatabaseHandle database_;
  Duration busy_timeout_;
  /// By the address of the statement's text.
  std::map<const char*, StatementHandle> prepared_;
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
  const auto results = connection->execute_statements(
      std::vector<sql::Statement>{{"PRAGMA journal_mode = WAL"}, {"PRAGMA synchronous = FULL"}});
  if (!results) {
    return results.error();
  }
  if (std::get<std::string>(results->front().rows.at(0).at(0)) != "wal") {
    return Error{ErrorCode::invalid_argument,
                 "SQLite database '" + path.string() + "' is not a file that supports WAL mode"};
  }
  return connection;
}

}  // namespace

Result<std::shared_ptr<ReceiptStore>> open_receipt_store(const std::filesystem::path& path,
                                                         Duration busy_timeout) {
  return sql::open_receipt_store(kDialect, [=] { return open_connection(path, busy_timeout); });
}

Result<std::vector<ClaimResult>> claim_receipts(sqlite3* database,
                                                std::span<const ReceiptClaim> claims) {
  if (database == nullptr || sqlite3_txn_state(database, "main") != SQLITE_TXN_WRITE) {
    return Error{ErrorCode::invalid_argument, "claim_receipts must follow BEGIN IMMEDIATE"};
  }
  const auto keep_open = [](sqlite3* /*database*/) { return SQLITE_OK; };
  SqliteConnection connection(DatabaseHandle(database, keep_open), Duration::zero());
  const auto setting =
      connection.execute_statements(std::vector<sql::Statement>{{"PRAGMA synchronous"}});
  if (!setting) {
    return setting.error();
  }
  constexpr std::int64_t kSynchronousFull = 2;
  if (std::get<std::int64_t>(setting->front().rows.at(0).at(0)) < kSynchronousFull) {
    return Error{
        ErrorCode::invalid_argument,
        "claim_receipts needs PRAGMA synchronous = FULL, or a power loss can undo a commit"};
  }
  return sql::claim_receipts(kDialect, connection, {}, claims);
}

}  // namespace pullwire::sqlite
