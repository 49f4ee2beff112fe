// Each receipt store behind one interface, for the typed tests.
#pragma once

#include <libpq-fe.h>
#include <sqlite3.h>

#include "pullwire/postgres.hpp"
#include "pullwire/sqlite.hpp"
#include "tests/store/postgres_server.hpp"
#include "tests/store/receipt_helpers.hpp"
#include "tests/store/test_driver.hpp"

namespace pullwire {

inline ReceiptClaim make_claim(const TestConnection& connection, std::uint64_t sequence) {
  return {connection.make_receipt(sequence), connection.ownership.epoch};
}

struct MemoryBackend {
  static constexpr bool kIsDurable = false;
  static Result<std::shared_ptr<ReceiptStore>> open_store() { return ReceiptStore::in_memory(); }
};

struct DirectoryBackend {
  static constexpr bool kIsDurable = true;
  Result<std::shared_ptr<ReceiptStore>> open_store() const {
    return ReceiptStore::in_directory(directory.get_path());
  }

  TemporaryDirectory directory;
};

/// Opens a copy of a SQLite store as another host would, where `original_path` has no file.
/// A store that is open on the original may close its idle connections meanwhile.
inline Result<std::shared_ptr<ReceiptStore>> open_copy_without_original(
    const std::filesystem::path& copy_path, const std::filesystem::path& original_path) {
  const std::string hidden_path = original_path.string() + ".hidden";
  std::filesystem::rename(original_path, hidden_path);
  auto store = sqlite::open_receipt_store(copy_path);
  std::filesystem::rename(hidden_path, original_path);
  return store;
}

/// Has one connection in the role of the application's.
class SqliteBackend {
 public:
  static constexpr bool kIsDurable = true;

  SqliteBackend() {
    sqlite3* handle = nullptr;
    sqlite3_open(get_path().c_str(), &handle);
    database_.reset(handle);
    // A store or a consumer takes the file's locks in the background, also between messages.
    sqlite3_busy_timeout(handle, /*ms=*/60000);
  }

  sqlite3* get_handle() const { return database_.get(); }
  std::filesystem::path get_path() const { return directory_.get_path() / "ledger.db"; }
  Result<std::shared_ptr<ReceiptStore>> open_store() const {
    return sqlite::open_receipt_store(get_path(), std::chrono::seconds(60));
  }
  Result<Consumer> open_consumer(ConsumerOptions options) const {
    return sqlite::open_consumer(get_path(), std::move(options), std::chrono::seconds(60));
  }
  bool execute_sql(const char* text) const {
    return sqlite3_exec(database_.get(), text, nullptr, nullptr, nullptr) == SQLITE_OK;
  }
  /// Returns the first column of the last row.
  std::string query_value(const char* text) const {
    std::string value;
    const auto keep_value = [](void* output, int /*count*/, char** values, char** /*names*/) {
      *static_cast<std::string*>(output) = values[0];
      return 0;
    };
    sqlite3_exec(database_.get(), text, keep_value, &value, nullptr);
    return value;
  }
  bool begin_transaction() const { return execute_sql("BEGIN IMMEDIATE"); }
  Result<std::vector<ClaimResult>> claim_receipts(const std::vector<ReceiptClaim>& claims) const {
    return sqlite::claim_receipts(database_.get(), claims);
  }

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
};

/// Has one connection in the role of the application's.
struct PostgresBackend {
  static constexpr bool kIsDurable = true;

  Result<std::shared_ptr<ReceiptStore>> open_store(
      Duration takeover_timeout = std::chrono::seconds(60)) const {
    return postgres::open_receipt_store({.connection_string = server.get_connection_string(),
                                         .statement_timeout = std::chrono::seconds(60),
                                         .takeover_timeout = takeover_timeout});
  }
  Result<Consumer> open_consumer(ConsumerOptions options) const {
    return postgres::open_consumer({server.get_connection_string()}, std::move(options));
  }
  std::unique_ptr<PGresult, decltype(&PQclear)> run_query(const char* text) const {
    return {PQexec(connection.get(), text), PQclear};
  }
  bool execute_sql(const char* text) const {
    return PQresultStatus(run_query(text).get()) == PGRES_COMMAND_OK;
  }
  /// Returns the first column of the first row.
  std::string query_value(const char* text) const {
    const auto result = run_query(text);
    return PQntuples(result.get()) > 0 ? PQgetvalue(result.get(), 0, 0) : "";
  }
  bool begin_transaction() const { return execute_sql("BEGIN"); }
  Result<std::vector<ClaimResult>> claim_receipts(const std::vector<ReceiptClaim>& claims) const {
    return postgres::claim_receipts(connection.get(), claims);
  }

  PostgresServer server;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection{
      PQconnectdb(server.get_connection_string().c_str()), PQfinish};
};

/// Its stores and consumers use a TestDriver.
template <DriverStyle Style>
struct DriverBackend : PostgresBackend {
  Result<std::shared_ptr<ReceiptStore>> open_store() const { return driver.open_store(); }
  Result<Consumer> open_consumer(ConsumerOptions options) {
    return driver.open_consumer(std::move(options));
  }

  mutable TestDriver driver{server.get_connection_string(), Style};
};
struct DatabaseSqlBackend : DriverBackend<DriverStyle::database_sql> {};
struct JdbcBackend : DriverBackend<DriverStyle::jdbc> {};

/// Its consumers use libpq, or else `driver`.
struct OptionalDriverBackend : PostgresBackend {
  Result<Consumer> open_consumer(ConsumerOptions options) {
    if (!driver_style) {
      return postgres::open_consumer(store_options, std::move(options));
    }
    driver.emplace("", *driver_style).options = store_options;
    return driver->open_consumer(std::move(options));
  }

  postgres::StoreOptions store_options{server.get_connection_string()};
  std::optional<DriverStyle> driver_style;
  std::optional<TestDriver> driver;
};

template <typename Backend>
class StoreTest : public ::testing::Test {
 protected:
  Backend backend_;
  std::shared_ptr<ReceiptStore> store_ = require_value(backend_.open_store());
};

}  // namespace pullwire
