// The application's table `ledger`, in the database that also holds the receipts.
#pragma once

#include <libpq-fe.h>
#include <sqlite3.h>

#include <pullwire/postgres.hpp>
#include <pullwire/sqlite.hpp>

#include "node.hpp"

namespace audit {

/// One connection. Destroying it rolls back an open transaction.
class LedgerConnection {
 public:
  virtual ~LedgerConnection() = default;
  virtual bool begin_transaction() = 0;
  virtual Result<std::vector<ClaimResult>> claim_receipts(std::span<const ReceiptClaim> claims) = 0;
  virtual bool execute_sql(const std::string& text) = 0;
};

class PostgresConnection final : public LedgerConnection {
 public:
  explicit PostgresConnection(const std::string& connection_string)
      : connection_(PQconnectdb(connection_string.c_str()), PQfinish) {
    PQsetNoticeProcessor(
        connection_.get(), [](void* /*context*/, const char* /*notice*/) {}, nullptr);
  }

  bool begin_transaction() override { return execute_sql("BEGIN"); }

  Result<std::vector<ClaimResult>> claim_receipts(std::span<const ReceiptClaim> claims) override {
    return postgres::claim_receipts(connection_.get(), claims);
  }

  bool execute_sql(const std::string& text) override {
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(
        PQexec(connection_.get(), text.c_str()), PQclear);
    return PQresultStatus(result.get()) == PGRES_COMMAND_OK;
  }

 private:
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

class SqliteConnection final : public LedgerConnection {
 public:
  explicit SqliteConnection(const std::string& path) {
    sqlite3* database = nullptr;
    sqlite3_open(path.c_str(), &database);
    database_.reset(database);
    sqlite3_busy_timeout(database, /*ms=*/500);
  }

  bool begin_transaction() override {
    return execute_sql("PRAGMA synchronous = FULL; BEGIN IMMEDIATE");
  }

  Result<std::vector<ClaimResult>> claim_receipts(std::span<const ReceiptClaim> claims) override {
    return sqlite::claim_receipts(database_.get(), claims);
  }

  bool execute_sql(const std::string& text) override {
    return sqlite3_exec(database_.get(), text.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK;
  }

 private:
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
};

}  // namespace audit
