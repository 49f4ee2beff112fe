// Stores each message in a SQLite ledger, exactly once. DATABASE is the path of the file.
#include <sqlite3.h>

#include <pullwire/sqlite.hpp>

#include "aggregator_loop.hpp"

namespace {

class SqliteLedger final : public Ledger {
 public:
  explicit SqliteLedger(std::string path) : path_(std::move(path)) {}

  pullwire::Result<std::shared_ptr<pullwire::ReceiptStore>> open_receipt_store() override {
    return pullwire::sqlite::open_receipt_store(path_);
  }

  pullwire::Status begin_transaction() override {
    if (database_) {
      return execute_sql("BEGIN IMMEDIATE");
    }
    sqlite3* handle = nullptr;
    const int code = sqlite3_open_v2(path_.c_str(), &handle, SQLITE_OPEN_READWRITE, nullptr);
    database_.reset(handle);
    return code != SQLITE_OK ? get_error() : execute_sql(R"(
      PRAGMA busy_timeout = 5000;
      PRAGMA synchronous = FULL;
      CREATE TABLE IF NOT EXISTS ledger (sender_name TEXT, batch_number INTEGER, payload BLOB);
      BEGIN IMMEDIATE)");
  }

  pullwire::Result<std::vector<pullwire::ClaimResult>> claim_receipts(
      std::span<const pullwire::ReceiptClaim> claims) override {
    return pullwire::sqlite::claim_receipts(database_.get(), claims);
  }

  pullwire::Status insert_rows(std::span<const pullwire::Message* const> messages) override {
    sqlite3_stmt* insertion = nullptr;
    const char* text = "INSERT INTO ledger (sender_name, batch_number, payload) VALUES (?, ?, ?)";
    if (sqlite3_prepare_v2(database_.get(), text, -1, &insertion, nullptr) != SQLITE_OK) {
      return get_error();
    }
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> owner(insertion,
                                                                           sqlite3_finalize);
    for (const pullwire::Message* message : messages) {
      const std::span<const std::byte> payload = message->payload();
      const void* bytes = payload.empty() ? static_cast<const void*>("") : payload.data();
      sqlite3_reset(insertion);
      sqlite3_bind_text(insertion, 1, message->sender_name().c_str(), -1, SQLITE_STATIC);
      sqlite3_bind_int64(insertion, 2, static_cast<sqlite3_int64>(message->tag()));
      if (sqlite3_bind_blob64(insertion, 3, bytes, payload.size(), SQLITE_STATIC) != SQLITE_OK ||
          sqlite3_step(insertion) != SQLITE_DONE) {
        return get_error();
      }
    }
    return {};
  }

  pullwire::Status commit_transaction() override { return execute_sql("COMMIT"); }
  void close_connection() override { database_.reset(); }

 private:
  pullwire::Status execute_sql(const char* text) {
    const int code = sqlite3_exec(database_.get(), text, nullptr, nullptr, nullptr);
    return code == SQLITE_OK ? pullwire::Status() : get_error();
  }

  pullwire::Status get_error() const {
    return pullwire::Error{pullwire::ErrorCode::storage, sqlite3_errmsg(database_.get())};
  }

  std::string path_;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
};

}  // namespace

int main(int argc, char** argv) {
  return run_aggregator(std::span(argv, argc), [](const std::string& path) {
    return std::unique_ptr<Ledger>(std::make_unique<SqliteLedger>(path));
  });
}
