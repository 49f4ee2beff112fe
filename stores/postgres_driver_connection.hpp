// Runs statements on a connection of the application's driver. See journal/sql-driver.md.
#pragma once

#include "postgres_driver_session.hpp"
#include "postgres_server_connection.hpp"

namespace pullwire::postgres {

/// Sends the statements of a call as one script, and only the one whose rows are needed as a query.
/// The transaction of `apply` also begins and ends through the driver's own calls.
class DriverConnection final : public ServerConnection {
 public:
  DriverConnection(const pullwire_sql_driver& driver, const sql::Dialect& dialect,
                   DriverSession session)
      : driver_(driver), dialect_(dialect), session_(std::move(session)) {}

  /// Fails unless the session is writable and in auto-commit mode.
  Status verify_session();
  /// Makes the next `run_statements` fail with the error of `apply`. For one without a SQLSTATE,
  /// the statements run, and so show whether the connection or the transaction has failed.
  void set_application_error(std::optional<ErrorReport> report) {
    application_error_ = std::move(report);
  }
  /// The driver's number for the connection, after `get_native_handle`.
  std::uint64_t get_lent_connection() const { return lent_connection_; }

  Result<std::vector<sql::Row>> run_statements(std::span<const sql::Statement> statements,
                                               const sql::WaitCallback& handle_wait) override;
  /// Returns this object. The application may use the connection until the next statement.
  void* get_native_handle() override;
  bool is_closed_by_server() const override { return !session_.get_status(); }

 private:
  using Statements = std::span<const sql::Statement>;
  using TransactionCallback = decltype(pullwire_sql_driver::begin);

  std::optional<std::int64_t> get_startup_process_id() const override {
    return session_.get_description().process_id;
  }
  bool has_transaction() const override { return has_transaction_block_; }

  bool has_durable_commit(Statements statements) const;
  Result<std::vector<sql::Row>> run_in_order(Statements statements);
  /// Returns once the synchronous replicas have all earlier commits. A commit whose own wait was
  /// cancelled succeeds with only a warning, so a driver without warnings needs this proof.
  Status wait_for_replicas();
  /// `statements` have the COMMIT, and the driver's transaction is open.
  Status commit_apply(Statements statements);
  /// `statements` begin with ROLLBACK, and the driver's transaction is open.
  Status roll_back_apply(Statements statements);
  Status append_transaction_settings(std::string& script) const;
  /// Ends a script after each statement whose success must be known if a later one fails.
  Status run_scripts(Statements statements);
  Result<std::vector<sql::Row>> run_query(const sql::Statement& statement);
  /// Gives `statements` and `query` one transaction, as a pipeline of libpq has.
  Result<std::vector<sql::Row>> run_implicit_transaction(Statements statements,
                                                         const sql::Statement& query);
  Status run_callback(TransactionCallback callback);
  Result<pullwire_sql_call> run_call(DriverSession::Request request);

  const pullwire_sql_driver driver_;
  const sql::Dialect& dialect_;
  DriverSession session_;
  /// These two are those of the running `run_statements`.
  sql::WaitCallback handle_wait_;
  std::optional<Error> commit_warning_;
  std::optional<ErrorReport> application_error_;
  std::uint64_t lent_connection_ = 0;
  /// The statements that follow the driver's `begin`, until the next script.
  std::string script_prefix_;
  /// Identifies the server that has answered `verify_session` or the latest `wait_for_replicas`.
  sql::Value server_start_time_;
  /// Whether the driver's `begin` was called, and neither its `commit` nor its `rollback`.
  bool has_driver_transaction_ = false;
  /// Whether the server is in a transaction block, unless a statement has failed.
  bool has_transaction_block_ = false;
};

}  // namespace pullwire::postgres
