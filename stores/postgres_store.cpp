#include <endian.h>
#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <cstring>

#include "pullwire/postgres.hpp"
#include "sql_receipt_store.hpp"

namespace pullwire::postgres {
namespace {

using Clock = std::chrono::steady_clock;
using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;
using ResultHandle = std::unique_ptr<PGresult, decltype(&PQclear)>;

constexpr Oid kByteaType = 17;
constexpr Oid kBigintType = 20;
constexpr Oid kTextType = 25;
constexpr int kBinaryFormat = 1;

constexpr sql::Dialect kDialect{
    .begin_write = "BEGIN ISOLATION LEVEL READ COMMITTED",
    .lock_schema = "SELECT pg_advisory_xact_lock(hashtext('pullwire_store'))",
    .lock_epoch = "SELECT epoch FROM pullwire_senders WHERE sender_name = $1 FOR SHARE"};

/// $1 is 1 to limit the setting to the transaction. Stricter settings stay.
constexpr const char* kRequireSynchronousCommit = R"(
  SELECT set_config('synchronous_commit', 'on', $1 = 1)
  WHERE current_setting('synchronous_commit') = 'off')";
/// The server then frees the locks of a client that has vanished within seconds, not two hours.
/// $1 is as above.
constexpr const char* kDetectDeadClient = R"(
  SELECT set_config('tcp_keepalives_idle', '2', $1 = 1),
         set_config('tcp_keepalives_interval', '1', $1 = 1),
         set_config('tcp_user_timeout', '10000', $1 = 1))";
constexpr const char* kSetStatementTimeout =
    "SELECT set_config('statement_timeout', $1::text, false)";
/// Only row locks count: a backend that holds a table lock is an administrator's.
constexpr const char* kTerminateBlockers = R"(
  SELECT pg_terminate_backend(blocker)
  FROM pg_stat_activity, unnest(pg_blocking_pids(pid)) AS blocker
  WHERE pid = $1 AND wait_event IN ('transactionid', 'tuple'))";

Error make_postgres_error(std::string_view message) {
  return {ErrorCode::storage, "PostgreSQL: " + std::string(message.substr(0, message.find('\n')))};
}

/// A statement's parameters in binary format. They refer to the statement's strings.
class Parameters {
 public:
  explicit Parameters(std::span<const sql::Value> parameters)
      : integers_(parameters.size()), formats_(parameters.size(), kBinaryFormat) {
    for (const sql::Value& value : parameters) {
      if (const auto* text = std::get_if<std::string>(&value)) {
        add_parameter(kTextType, text->data(), text->size());
      } else if (const auto* blob = std::get_if<sql::Blob>(&value)) {
        add_parameter(kByteaType, blob->bytes.data(), blob->bytes.size());
      } else if (const auto* integer = std::get_if<std::int64_t>(&value)) {
        std::uint64_t& encoded = integers_[types_.size()];
        encoded = htobe64(static_cast<std::uint64_t>(*integer));
        add_parameter(kBigintType, &encoded, sizeof(encoded));
      } else {
        add_parameter(kBigintType, nullptr, 0);
      }
    }
  }

  /// Replaces the unnamed prepared statement.
  bool send_prepare(PGconn* connection, const char* text) const {
    return PQsendPrepare(connection, "", text, static_cast<int>(types_.size()), types_.data()) == 1;
  }

  bool send_execute(PGconn* connection) const {
    return PQsendQueryPrepared(connection, "", static_cast<int>(types_.size()), values_.data(),
                               sizes_.data(), formats_.data(), kBinaryFormat) == 1;
  }

 private:
  void add_parameter(Oid type, const void* data, std::size_t size) {
    types_.push_back(type);
    values_.push_back(static_cast<const char*>(data));
    sizes_.push_back(static_cast<int>(size));
  }

  std::vector<std::uint64_t> integers_;
  std::vector<int> formats_;
  std::vector<Oid> types_;
  std::vector<const char*> values_;
  std::vector<int> sizes_;
};

sql::Value read_column(const PGresult* result, int row, int column) {
  if (PQgetisnull(result, row, column) == 1) {
    return {};
  }
  const char* data = PQgetvalue(result, row, column);
  if (PQftype(result, column) == kBigintType) {
    std::uint64_t encoded = 0;
    std::memcpy(&encoded, data, sizeof(encoded));
    return static_cast<std::int64_t>(be64toh(encoded));
  }
  std::string bytes(data, data + PQgetlength(result, row, column));
  return PQftype(result, column) == kByteaType ? sql::Value(sql::Blob{std::move(bytes)})
                                               : std::move(bytes);
}

sql::StatementResult convert_result(PGresult* result) {
  sql::StatementResult converted{.changed_row_count =
                                     std::strtol(PQcmdTuples(result), nullptr, 10)};
  for (int row = 0; row < PQntuples(result); ++row) {
    sql::Row& values = converted.rows.emplace_back();
    for (int column = 0; column < PQnfields(result); ++column) {
      values.push_back(read_column(result, row, column));
    }
  }
  return converted;
}

Result<std::unique_ptr<sql::Connection>> open_connection(const StoreOptions& options);

/// Sends all statements of a call in one pipeline, and never waits without a timeout.
class PostgresConnection final : public sql::Connection {
 public:
  PostgresConnection(ConnectionHandle connection, StoreOptions options)
      : connection_(std::move(connection)), options_(std::move(options)) {}

  Result<std::vector<sql::StatementResult>> execute_statements(
      std::span<const sql::Statement> statements) override {
    PGconn* connection = connection_.get();
    const int was_nonblocking = PQisnonblocking(connection);
    if (PQsetnonblocking(connection, 1) != 0 || PQenterPipelineMode(connection) != 1) {
      return make_postgres_error(PQerrorMessage(connection));
    }
    const bool was_sent = send_statements(statements);
    auto results =
        was_sent ? read_results(statements) : make_postgres_error(PQerrorMessage(connection));
    PQexitPipelineMode(connection);
    PQsetnonblocking(connection, was_nonblocking);
    return results;
  }

 private:
  static bool needs_prepare(std::span<const sql::Statement> statements, std::size_t index) {
    return index == 0 || statements[index].text != statements[index - 1].text;
  }

  bool send_statements(std::span<const sql::Statement> statements) {
    for (std::size_t index = 0; index < statements.size(); ++index) {
      const Parameters parameters(statements[index].parameters);
      if ((needs_prepare(statements, index) &&
           !parameters.send_prepare(connection_.get(), statements[index].text)) ||
          !parameters.send_execute(connection_.get())) {
        return false;
      }
    }
    return PQpipelineSync(connection_.get()) == 1;
  }

  /// Reads up to the synchronisation point even after an error, to leave the connection usable.
  Result<std::vector<sql::StatementResult>> read_results(
      std::span<const sql::Statement> statements) {
    const bool preempts_blockers =
        std::ranges::any_of(statements, &sql::Statement::preempts_blockers);
    std::vector<sql::StatementResult> results;
    std::optional<Error> error;
    bool expects_prepare = true;
    while (true) {
      if (const Status status = wait_for_result(preempts_blockers); !status) {
        return error.value_or(status.error());
      }
      const ResultHandle result(PQgetResult(connection_.get()), PQclear);
      if (!result) {
        continue;  // Separates the results of two statements.
      }
      const ExecStatusType status = PQresultStatus(result.get());
      if (status == PGRES_PIPELINE_SYNC) {
        return error ? Result<std::vector<sql::StatementResult>>(*error) : std::move(results);
      }
      if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) {
        error = error.value_or(make_postgres_error(PQresultErrorMessage(result.get())));
      } else if (expects_prepare) {
        expects_prepare = false;
      } else {
        results.push_back(convert_result(result.get()));
        expects_prepare =
            results.size() < statements.size() && needs_prepare(statements, results.size());
      }
    }
  }

  Status wait_for_result(bool preempts_blockers) {
    PGconn* connection = connection_.get();
    const Clock::time_point start = Clock::now();
    while (PQisBusy(connection) == 1) {
      const Duration remaining = options_.statement_timeout - (Clock::now() - start);
      if (remaining <= Duration::zero()) {
        return make_postgres_error("no reply within statement_timeout");
      }
      const Duration wait =
          std::min({remaining, options_.takeover_timeout, Duration(std::chrono::hours(1))});
      const auto events = static_cast<short>(PQflush(connection) == 1 ? POLLIN | POLLOUT : POLLIN);
      if (PQisBusy(connection) == 0) {
        break;  // PQflush also reads.
      }
      pollfd request{.fd = PQsocket(connection), .events = events};
      const auto wait_ms = std::chrono::ceil<std::chrono::milliseconds>(wait).count();
      if (::poll(&request, 1, static_cast<int>(wait_ms)) == 0 && preempts_blockers) {
        if (Status status = terminate_blockers(); !status) {
          return status;
        }
      }
      if (PQconsumeInput(connection) != 1) {
        return make_postgres_error(PQerrorMessage(connection));
      }
    }
    return PQstatus(connection) == CONNECTION_OK ? Status()
                                                 : make_postgres_error(PQerrorMessage(connection));
  }

  /// A paused or unreachable former owner would hold its row locks indefinitely.
  Status terminate_blockers() {
    const auto other = open_connection(options_);
    if (!other) {
      return other.error();
    }
    const auto results = (*other)->execute_statements(std::vector<sql::Statement>{
        {kTerminateBlockers, {static_cast<std::int64_t>(PQbackendPID(connection_.get()))}}});
    return results ? Status() : results.error();
  }

  ConnectionHandle connection_;
  StoreOptions options_;
};

Result<std::unique_ptr<sql::Connection>> open_connection(const StoreOptions& options) {
  // The connection string overrides the keywords before "dbname". A read-only replica would answer
  // with outdated epochs and receipts.
  const std::array<const char*, 5> keywords{"connect_timeout", "application_name",
                                            "target_session_attrs", "dbname"};
  const std::array<const char*, 5> values{"5", "pullwire", "read-write",
                                          options.connection_string.c_str()};
  ConnectionHandle handle(PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish);
  if (PQstatus(handle.get()) != CONNECTION_OK) {
    return make_postgres_error(PQerrorMessage(handle.get()));
  }
  // By default libpq prints notices, such as "relation already exists", to standard error.
  PQsetNoticeProcessor(
      handle.get(), [](void* /*context*/, const char* /*notice*/) {}, nullptr);
  std::unique_ptr<sql::Connection> connection =
      std::make_unique<PostgresConnection>(std::move(handle), options);
  const std::int64_t timeout_ms =
      std::min<std::int64_t>(options.statement_timeout / std::chrono::milliseconds(1), INT32_MAX);
  const auto results = connection->execute_statements(
      std::vector<sql::Statement>{{kRequireSynchronousCommit, {std::int64_t{0}}},
                                  {kDetectDeadClient, {std::int64_t{0}}},
                                  {kSetStatementTimeout, {timeout_ms}}});
  if (!results) {
    return results.error();
  }
  return connection;
}

}  // namespace

Result<std::shared_ptr<ReceiptStore>> open_receipt_store(StoreOptions options) {
  if (std::min(options.statement_timeout, options.takeover_timeout) <= Duration::zero()) {
    return Error{ErrorCode::invalid_argument,
                 "statement_timeout and takeover_timeout must be positive"};
  }
  return sql::open_receipt_store(
      kDialect, [options = std::move(options)] { return open_connection(options); });
}

Result<std::vector<ClaimResult>> claim_receipts(pg_conn* connection,
                                                std::span<const ReceiptClaim> claims,
                                                Duration timeout) {
  if (PQstatus(connection) != CONNECTION_OK) {
    return make_postgres_error("the connection is closed");
  }
  if (PQtransactionStatus(connection) != PQTRANS_INTRANS) {
    return Error{ErrorCode::invalid_argument, "claim_receipts needs an open transaction"};
  }
  const auto keep_open = [](PGconn* /*connection*/) {};
  PostgresConnection borrowed(ConnectionHandle(connection, keep_open),
                              {.statement_timeout = timeout});
  return sql::claim_receipts(
      kDialect, borrowed,
      {{kRequireSynchronousCommit, {std::int64_t{1}}}, {kDetectDeadClient, {std::int64_t{1}}}},
      claims);
}

}  // namespace pullwire::postgres
