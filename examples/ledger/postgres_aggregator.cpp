// Stores each message in a PostgreSQL ledger, exactly once. DATABASE is a connection string.
#include <endian.h>
#include <libpq-fe.h>

#include <pullwire/postgres.hpp>

#include "aggregator_loop.hpp"

namespace {

using QueryResult = std::unique_ptr<PGresult, decltype(&PQclear)>;

/// The signature of COPY's binary format, then zeros for its flags and its extension size.
constexpr std::array<char, 19> kCopyHeader{"PGCOPY\n\377\r\n"};

template <std::integral T>
std::span<const std::byte> view_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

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
    const std::array<const char*, 7> keywords{"connect_timeout",      "tcp_user_timeout",
                                              "keepalives_idle",      "keepalives_interval",
                                              "target_session_attrs", "dbname"};
    const std::array<const char*, 7> values{"5", "5000",       "2",
                                            "1", "read-write", connection_string_.c_str()};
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

  /// With COPY, unlike one large INSERT, the server stores rows while later ones are in transit.
  pullwire::Status insert_rows(std::span<const pullwire::Message* const> messages) override {
    pullwire::Status status =
        execute_sql("COPY ledger (sender_name, batch_number, payload) FROM STDIN (FORMAT binary)",
                    PGRES_COPY_IN);
    if (!status) {
      return status;
    }
    bool is_sent = send_bytes(std::as_bytes(std::span(kCopyHeader)));
    for (const pullwire::Message* message : messages) {
      const std::uint16_t field_count = htobe16(3);
      const std::uint64_t batch_number = htobe64(message->tag());
      is_sent = is_sent && send_bytes(view_bytes(field_count)) &&
                send_field(std::as_bytes(std::span(message->sender_name()))) &&
                send_field(view_bytes(batch_number)) && send_field(message->payload());
    }
    if (!is_sent || PQputCopyEnd(connection_.get(), nullptr) != 1) {
      return get_error();
    }
    return check_result({PQgetResult(connection_.get()), PQclear}, PGRES_COMMAND_OK);
  }

  /// Call it only if every statement succeeded: after a failure, COMMIT rolls back and succeeds.
  pullwire::Status commit_transaction() override { return execute_sql("COMMIT"); }
  void close_connection() override { connection_.reset(); }

 private:
  bool send_bytes(std::span<const std::byte> bytes) {
    return PQputCopyData(connection_.get(), reinterpret_cast<const char*>(bytes.data()),
                         static_cast<int>(bytes.size())) == 1;
  }

  bool send_field(std::span<const std::byte> bytes) {
    const std::uint32_t size = htobe32(static_cast<std::uint32_t>(bytes.size()));
    return send_bytes(view_bytes(size)) && send_bytes(bytes);
  }

  pullwire::Status execute_sql(const char* text, ExecStatusType expected = PGRES_COMMAND_OK) {
    return check_result({PQexec(connection_.get(), text), PQclear}, expected);
  }

  pullwire::Status check_result(const QueryResult& result, ExecStatusType expected) const {
    return PQresultStatus(result.get()) == expected ? pullwire::Status() : get_error();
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
