// Stores each message in a PostgreSQL ledger, exactly once. DATABASE is a connection string.
#include <libpq-fe.h>

#include <pullwire/postgres.hpp>

#include "aggregator_loop.hpp"

namespace {

using QueryResult = std::unique_ptr<PGresult, decltype(&PQclear)>;

class PostgresLedger final : public Ledger {
 public:
  explicit PostgresLedger(std::string connection_string)
      : connection_string_(std::move(connection_string)) {}

  pullwire::Result<std::shared_ptr<pullwire::ReceiptStore>> open_receipt_store() override {
    return pullwire::postgres::open_receipt_store({.connection_string = connection_string_});
  }

  pullwire::Status begin_transaction() override {
    if (connection_) {
      return execute_sql("BEGIN");
    }
    // Without these timeouts, a server that loses power blocks a query for many minutes.
    const std::array<const char*, 6> keywords{"connect_timeout", "tcp_user_timeout",
                                              "keepalives_idle", "keepalives_interval", "dbname"};
    const std::array<const char*, 6> values{"5", "5000", "2", "1", connection_string_.c_str()};
    connection_.reset(PQconnectdbParams(keywords.data(), values.data(), 1));
    return PQstatus(connection_.get()) != CONNECTION_OK ? get_error() : execute_sql(R"(
      SET client_min_messages = warning;
      BEGIN;
      CREATE TABLE IF NOT EXISTS ledger (sender_name TEXT, batch_number BIGINT, payload BYTEA);
      COMMIT;
      BEGIN)");
  }

  pullwire::Result<std::vector<pullwire::ClaimResult>> claim_receipts(
      std::span<const pullwire::ReceiptClaim> claims) override {
    return pullwire::postgres::claim_receipts(connection_.get(), claims);
  }

  /// One statement for all rows; `receive_batch` returns far fewer than the limit of 21,845.
  pullwire::Status insert_rows(std::span<const pullwire::Message* const> messages) override {
    if (messages.empty()) {
      return {};
    }
    std::string text = "INSERT INTO ledger VALUES";
    std::vector<std::string> tags;
    tags.reserve(messages.size());
    std::vector<const char*> values;
    std::vector<int> sizes;
    std::vector<int> is_binary;
    for (const pullwire::Message* message : messages) {
      const std::size_t count = values.size();
      text += (count == 0 ? " ($" : ", ($") + std::to_string(count + 1) + ", $" +
              std::to_string(count + 2) + ", $" + std::to_string(count + 3) + ")";
      tags.push_back(std::to_string(static_cast<std::int64_t>(message->tag())));
      const std::span<const std::byte> payload = message->payload();
      const char* bytes = payload.empty() ? "" : reinterpret_cast<const char*>(payload.data());
      values.insert(values.end(), {message->sender_name().c_str(), tags.back().c_str(), bytes});
      sizes.insert(sizes.end(), {0, 0, static_cast<int>(payload.size())});
      is_binary.insert(is_binary.end(), {0, 0, 1});
    }
    return check_result(
        {PQexecParams(connection_.get(), text.c_str(), static_cast<int>(values.size()), nullptr,
                      values.data(), sizes.data(), is_binary.data(), 0),
         PQclear});
  }

  /// Call it only if every statement succeeded: after a failure, COMMIT rolls back and succeeds.
  pullwire::Status commit_transaction() override { return execute_sql("COMMIT"); }
  void close_connection() override { connection_.reset(); }

 private:
  pullwire::Status execute_sql(const char* text) {
    return check_result({PQexec(connection_.get(), text), PQclear});
  }

  pullwire::Status check_result(const QueryResult& result) const {
    return PQresultStatus(result.get()) == PGRES_COMMAND_OK ? pullwire::Status() : get_error();
  }

  pullwire::Status get_error() const {
    return pullwire::Error{pullwire::ErrorCode::storage, PQerrorMessage(connection_.get())};
  }

  std::string connection_string_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
};

}  // namespace

int main(int argc, char** argv) {
  return run_aggregator(std::span(argv, argc), [](const std::string& connection_string) {
    return std::unique_ptr<Ledger>(std::make_unique<PostgresLedger>(connection_string));
  });
}
