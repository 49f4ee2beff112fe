#include "postgres_driver_connection.hpp"

#include <algorithm>

#include "postgres_driver_text.hpp"
#include "postgres_values.hpp"
#include "sql_transaction.hpp"

namespace pullwire::postgres {
namespace {

constexpr std::string_view kInFailedTransaction = "25P02";
/// Only a warning shows that a commit's wait for a synchronous replica was cancelled. For a driver
/// without warnings, a second commit waits again. It needs a write, such as this lock.
constexpr const char* kWriteIfReplicated = R"(
  SELECT FROM pullwire_store WHERE current_setting('synchronous_standby_names') <> '' FOR KEY SHARE)";

bool begins_transaction(const sql::Statement& statement) {
  return statement.text.starts_with("BEGIN");
}

bool ends_transaction(const sql::Statement& statement) {
  return statement.text == "COMMIT" || statement.text == "ROLLBACK";
}

}  // namespace

Status DriverConnection::verify_session() {
  // The drivers that use the database's encoding by default do not convert any text.
  auto rows = run_statement({R"(SELECT set_config('pullwire.in_transaction', 'yes', true),
                                       set_config('client_encoding', 'UTF8', false))"});
  rows = rows ? run_statement({R"(SELECT current_setting('pullwire.in_transaction', true),
                                         current_setting('transaction_read_only'))"})
              : rows;
  if (!rows) {
    return rows.error();
  }
  if (rows->size() != 1 || rows->front().size() != 2) {
    return make_postgres_error("the driver has changed the result of a query");
  }
  if (rows->front()[0] == sql::make_value("yes")) {
    return make_postgres_error("a connection of the driver is not in auto-commit mode");
  }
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
  const auto is_prepare_commit = [&](const sql::Statement& statement) {
    return statement.text == dialect_.prepare_commit;
  };
  if (rows && driver_.reports_warnings == 0 && std::ranges::any_of(statements, is_prepare_commit)) {
    std::vector<sql::Statement> confirmation{{dialect_.begin_write}, {kWriteIfReplicated}};
    sql::append_commit(dialect_, confirmation);
    if (const Status status = run_scripts(confirmation); !status) {
      rows = Error{ErrorCode::storage, status.error().message};
    }
  }
  handle_wait_ = {};
  if (!rows && application_error_) {
    return Error{rows.error().code, application_error_->message + "; " + rows.error().message};
  }
  return rows;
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
    statements = {begin + 1, statements.end()};
  }
  if (statements.empty()) {
    return make_result({});
  }
  const sql::Statement& last = statements.back();
  const Statements others = statements.first(statements.size() - 1);
  if (has_driver_transaction_ && last.text == "COMMIT") {
    if (const Status status = run_scripts(others); !status) {
      return status.error();
    }
    has_driver_transaction_ = has_transaction_block_ = false;
    return make_result(run_callback(driver_.commit));
  }
  if (last.has_unused_rows || !returns_rows(last.text)) {
    return make_result(run_scripts(statements));
  }
  if (!has_transaction_block_ && !others.empty() &&
      std::ranges::none_of(others, begins_transaction)) {
    return run_implicit_transaction(others, last);
  }
  const Status status = run_scripts(others);
  return status ? run_query(last) : status.error();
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

Status DriverConnection::run_scripts(Statements statements) {
  while (!statements.empty()) {
    auto end = std::ranges::find_if(statements, [](const sql::Statement& statement) {
      return statement.success_flag != nullptr;
    });
    end = end == statements.end() ? end
                                  : std::find_if_not(end + 1, statements.end(),
                                                     std::mem_fn(&sql::Statement::is_instant));
    const Statements part(statements.begin(), end);
    std::string script;
    for (const sql::Statement& statement : part) {
      if (Status status = append_to_script(statement, script); !status) {
        return status;
      }
      has_transaction_block_ =
          begins_transaction(statement) || (has_transaction_block_ && !ends_transaction(statement));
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
