#include "postgres_driver_connection.hpp"

#include <algorithm>
#include <thread>

#include "postgres_driver_text.hpp"
#include "postgres_lexer.hpp"
#include "postgres_values.hpp"
#include "sql_transaction.hpp"

namespace pullwire::postgres {
namespace {

constexpr std::chrono::microseconds kMinReplicaPollInterval{500};
/// Has no row if the server has the start time $2 and no synchronous replicas. Otherwise it has the
/// WAL position $1 (0 selects the current one), whether the role sees the replicas' positions,
/// whether enough have reached it, and the start time.
constexpr const char* kCheckReplicas = R"sql(
  SELECT target, pg_has_role('pg_read_all_stats', 'USAGE')::int::int8,
         (SELECT count(*) >= coalesce(required_count::int, 1) FROM pg_stat_get_wal_senders()
          WHERE sync_state IN ('sync', 'quorum')
            AND CASE current_setting('synchronous_commit') WHEN 'remote_write' THEN write_lsn
                     ELSE flush_lsn END - '0/0' >= target)::int::int8,
         start_time
  FROM (SELECT coalesce(nullif($1, 0), (pg_current_wal_flush_lsn() - '0/0')::int8) AS target,
               substring(current_setting('synchronous_standby_names'),
                         '^[[:alpha:][:space:]]*([0-9]+)[[:space:]]*[(]') AS required_count,
               start_time
        FROM CAST(extract(epoch FROM pg_postmaster_start_time()) * 1e6 AS int8) AS start_time
        WHERE start_time <> $2 OR (current_setting('synchronous_standby_names') <> ''
                                   AND current_setting('max_wal_senders') <> '0')
        OFFSET 0) AS settings)sql";

/// A failed COMMIT would return the session to a pooler while its guard has it read-only. This is
/// equivalent to the commit's checks only without the application's deferrable triggers: their
/// writes would be checked after each statement instead of at the end.
constexpr const char* kCheckBuiltInConstraints = R"(
  DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgdeferrable AND NOT tgisinternal) THEN
      SET CONSTRAINTS ALL IMMEDIATE;
    END IF;
  END $$)";

bool ends_transaction(const sql::Statement& statement) {
  return statement.text == "COMMIT" || statement.text == "ROLLBACK";
}

}  // namespace

Status DriverConnection::verify_session() {
  // The drivers that use the database's encoding by default do not convert any text.
  auto rows = run_statement({R"(SELECT set_config('pullwire.in_transaction', 'yes', true),
                                       set_config('client_encoding', 'UTF8', false))"});
  rows = rows ? run_statement({R"(SELECT current_setting('pullwire.in_transaction', true),
                                         current_setting('transaction_read_only'),
                               (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::int8)"})
              : rows;
  if (!rows) {
    return rows.error();
  }
  if (rows->size() != 1 || rows->front().size() != 3) {
    return make_postgres_error("the driver has changed the result of a query");
  }
  if (rows->front()[0] == sql::make_value("yes")) {
    return make_postgres_error("a connection of the driver is not in auto-commit mode");
  }
  server_start_time_ = rows->front()[2];
  return rows->front()[1] == sql::make_value("off")
             ? Status()
             : make_postgres_error("a connection of the driver is read-only");
}

void* DriverConnection::get_native_handle() {
  lent_connection_ = session_.lend_connection();
  return this;
}

Result<std::vector<sql::Row>> DriverConnection::run_statements(
    Statements statements, const sql::WaitCallback& handle_wait) {
  clear_ambiguous_error();
  // An abort makes the application's statement fail with any error.
  if (const Status status = session_.get_status(); !status) {
    return status.error();
  }
  if (application_error_ && !application_error_->state.empty()) {
    return record_error(*application_error_);
  }
  handle_wait_ = handle_wait;
  commit_warning_.reset();
  auto rows = run_in_order(statements);
  if (rows && commit_warning_ && has_commit(statements)) {
    rows = *commit_warning_;
  }
  if (rows && driver_.reports_warnings == 0 && has_durable_commit(statements)) {
    if (const Status status = wait_for_replicas(); !status) {
      rows = Error{ErrorCode::storage, status.error().message};
    }
  }
  handle_wait_ = {};
  if (!rows && application_error_) {
    return Error{rows.error().code, application_error_->message + "; " + rows.error().message};
  }
  return rows;
}

bool DriverConnection::has_durable_commit(Statements statements) const {
  return std::ranges::count(statements, dialect_.prepare_commit, &sql::Statement::text) != 0;
}

Result<std::vector<sql::Row>> DriverConnection::run_in_order(Statements statements) {
  const auto make_result = [](const Status& status) -> Result<std::vector<sql::Row>> {
    return status ? Result(std::vector<sql::Row>()) : status.error();
  };
  if (has_driver_transaction_ && !statements.empty() && statements.front().text == "ROLLBACK") {
    return make_result(roll_back_apply(statements));
  }
  const auto begin = std::ranges::find_if(statements, &sql::Statement::begins_apply);
  if (begin != statements.end()) {
    Status status = run_scripts({statements.begin(), begin});
    status = status ? run_callback(driver_.begin) : status;
    if (!status) {
      return status.error();
    }
    has_driver_transaction_ = has_transaction_block_ = true;
    script_prefix_ = session_.get_description().needs_deallocation ? "DEALLOCATE ALL" : "";
    if (status = append_transaction_settings(script_prefix_); !status) {
      return status.error();
    }
    statements = {begin + 1, statements.end()};
  }
  if (statements.empty()) {
    return make_result({});
  }
  const sql::Statement& last = statements.back();
  const Statements others = statements.first(statements.size() - 1);
  if (has_driver_transaction_ && has_durable_commit(statements)) {
    return make_result(commit_apply(statements));
  }
  if (last.has_unused_rows || !returns_rows(last.text)) {
    return make_result(run_scripts(statements));
  }
  if (!has_transaction_block_ && (!others.empty() || is_pooled()) &&
      std::ranges::none_of(others, begins_transaction)) {
    return run_implicit_transaction(others, last);
  }
  const Status status = run_scripts(others);
  return status ? run_query(last) : status.error();
}

Status DriverConnection::wait_for_replicas() {
  using Clock = DriverSession::Clock;
  const Clock::time_point start = Clock::now();
  for (sql::Value position = std::int64_t{0};;) {
    const auto rows = run_query({kCheckReplicas, {position, server_start_time_}});
    if (!rows || rows->empty()) {
      return rows ? Status() : rows.error();
    }
    const sql::Row& row = rows->front();
    // Behind a pooler, the connection outlasts a failover to a replica that may lack the commit.
    if (std::exchange(server_start_time_, row.at(3)) != row.at(3)) {
      return make_postgres_error("the server has changed, so it may lack the latest commit");
    }
    if (row.at(1) == sql::make_value(0)) {
      return make_postgres_error(
          "the driver reports no warnings, so with synchronous_standby_names its role needs "
          "pg_read_all_stats to verify that a commit is replicated");
    }
    if (row.at(2) == sql::make_value(1)) {
      return {};
    }
    position = row.at(0);
    const Duration wait_time = Clock::now() - start;
    if (wait_time > Duration(driver_.statement_timeout)) {
      return make_postgres_error("a commit is not replicated within statement_timeout");
    }
    // The commit has ended and holds no lock, so `handle_wait_` has nothing to do.
    std::this_thread::sleep_for(
        std::clamp<Duration>(wait_time / 8, kMinReplicaPollInterval, sql::kMaxWaitInterval));
  }
}

Status DriverConnection::commit_apply(Statements statements) {
  // Behind a pooler, only this script is sure to reach the session of the COMMIT afterwards. The
  // driver's `commit` needs a transaction.
  std::vector<sql::Statement> script(statements.begin(), statements.end());
  if (is_pooled() && needs_session_guard()) {
    script.insert(std::ranges::find(script, "COMMIT", &sql::Statement::text),
                  {kCheckBuiltInConstraints});
  }
  script.push_back({"BEGIN"});
  const Status status = run_scripts(script);
  has_transaction_block_ = false;
  has_driver_transaction_ = !status;
  return status ? run_callback(driver_.commit) : status;
}

Status DriverConnection::roll_back_apply(Statements statements) {
  // Behind a pooler, only one script is sure to reach one session. The driver's `rollback` needs a
  // transaction, which without the COMMIT would include the statements before its BEGIN.
  std::vector<sql::Statement> script{{"ROLLBACK"}, {"BEGIN"}};
  script.insert(script.end(), statements.begin() + 1, statements.end());
  script.insert(script.end(), {{"COMMIT"}, {"BEGIN"}});
  const Status status = run_scripts(script);
  has_driver_transaction_ = has_transaction_block_ = false;
  return status ? run_callback(driver_.rollback) : status;
}

Status DriverConnection::append_transaction_settings(std::string& script) const {
  const sql::Statement* settings = get_transaction_settings();
  return settings != nullptr ? append_to_script(*settings, script) : Status();
}

Status DriverConnection::run_scripts(Statements statements) {
  while (!statements.empty()) {
    auto end = std::ranges::find_if(statements, [](const sql::Statement& statement) {
      return statement.success_flag != nullptr;
    });
    end = end == statements.end() ? end
                                  : std::find_if_not(end + 1, statements.end(),
                                                     std::mem_fn(&sql::Statement::is_instant));
    const Statements part(statements.begin(), end);
    std::string script = std::exchange(script_prefix_, {});
    // A script without BEGIN is one transaction.
    Status status = has_transaction_block_ || std::ranges::any_of(part, begins_transaction)
                        ? Status()
                        : append_transaction_settings(script);
    for (const sql::Statement& statement : part) {
      status = status ? append_to_script(statement, script) : status;
      if (status && begins_transaction(statement)) {
        status = append_transaction_settings(script);
      }
      has_transaction_block_ =
          begins_transaction(statement) || (has_transaction_block_ && !ends_transaction(statement));
    }
    if (!status) {
      return status;
    }
    const auto call =
        run_call([script = std::move(script)](const pullwire_sql_driver& driver,
                                              std::uint64_t connection, pullwire_sql_call* output) {
          return driver.execute(driver.context, connection, script.c_str(), output);
        });
    if (!call) {
      return call.error();
    }
    for (const sql::Statement& statement : part) {
      if (statement.success_flag != nullptr) {
        *statement.success_flag = true;
      }
    }
    statements = statements.subspan(part.size());
  }
  return {};
}

Result<std::vector<sql::Row>> DriverConnection::run_query(const sql::Statement& statement) {
  Result<DriverQuery> query = format_query(statement, driver_.placeholder_style);
  if (!query) {
    return query.error();
  }
  const auto call =
      run_call([query = std::move(*query)](const pullwire_sql_driver& driver,
                                           std::uint64_t connection, pullwire_sql_call* output) {
        std::vector<const char*> parameters;
        for (const std::string& parameter : query.parameters) {
          parameters.push_back(parameter.c_str());
        }
        return driver.query(driver.context, connection, query.text.c_str(), parameters.data(),
                            parameters.size(), output);
      });
  if (!call) {
    return call.error();
  }
  return call->result ? decode_records(*call->result)
                      : make_postgres_error("the driver has set no result for a query");
}

Result<std::vector<sql::Row>> DriverConnection::run_implicit_transaction(
    Statements statements, const sql::Statement& query) {
  std::vector<sql::Statement> script{{"BEGIN"}};
  script.insert(script.end(), statements.begin(), statements.end());
  const Status status = run_scripts(script);
  auto rows = status ? run_query(query) : status.error();
  const Status ended = run_scripts(std::array{sql::Statement{rows ? "COMMIT" : "ROLLBACK"}});
  return rows && !ended ? ended.error() : std::move(rows);
}

Status DriverConnection::run_callback(TransactionCallback callback) {
  const auto call = run_call([callback](const pullwire_sql_driver& driver, std::uint64_t connection,
                                        pullwire_sql_call* output) {
    return callback(driver.context, connection, output);
  });
  return call ? Status() : call.error();
}

Result<pullwire_sql_call> DriverConnection::run_call(DriverSession::Request request) {
  pullwire_sql_call call = session_.run_call(std::move(request), handle_wait_);
  if (call.error) {
    if (call.error->state == kInFailedTransaction) {
      call.error->message = "a statement has failed, and apply has not returned the driver's error";
    }
    const Status status = session_.get_status();
    return status ? record_error(*call.error) : status.error();
  }
  const auto warning = std::ranges::find_if(call.warnings, is_commit_warning);
  if (warning != call.warnings.end()) {
    commit_warning_ = convert_error(*warning);
  }
  return call;
}

}  // namespace pullwire::postgres
