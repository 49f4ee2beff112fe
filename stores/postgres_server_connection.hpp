// What a PostgreSQL connection does in the same way with libpq and with the application's driver.
#pragma once

#include <map>
#include <utility>

#include "postgres_errors.hpp"

namespace pullwire::postgres {

/// $1 is 1 to limit the settings to the transaction. With them, the server frees the locks of a
/// client that has vanished within seconds, not two hours.
inline constexpr const char* kSetTcpTimeouts = R"(
  SELECT set_config('tcp_keepalives_idle', '2', $1 = 1),
         set_config('tcp_keepalives_interval', '1', $1 = 1),
         set_config('tcp_user_timeout', '10000', $1 = 1))";

inline bool begins_transaction(const sql::Statement& statement) {
  return statement.text.starts_with("BEGIN");
}

class ServerConnection : public sql::Connection {
 public:
  /// For a connection of the library's own. Behind a pooler it changes nothing in the session, and
  /// each transaction gets the settings instead.
  Status configure_session(Duration statement_timeout, sql::ConnectionPurpose purpose);
  /// Call it when `apply` can send statements that the library does not see. Only the session's
  /// guard stops its writes after a ROLLBACK.
  void require_session_guard() { is_guard_required_ = true; }
  /// For `take_statement_error`.
  void set_statement_error(ErrorReport report);

  bool needs_session_guard() const final { return is_guard_required_ || !is_pooled(); }
  std::optional<Error> take_statement_error() final;
  bool has_ambiguous_error() const final { return has_ambiguous_error_; }
  bool take_disk_failure() final { return std::exchange(has_disk_failed_, false); }
  bool take_lock_timeout() final { return std::exchange(has_lock_timeout_, false); }
  bool take_duplicate_key() final { return std::exchange(has_duplicate_key_, false); }
  bool has_serialization_failure() const final { return error_state_ == "40001"; }
  Status check_deferred_constraints() final;
  sql::SequenceFault find_sequence_fault(const MessageId& id) final;

 protected:
  /// Returns the process id of the connection's startup, or nothing to assume no pooler.
  virtual std::optional<std::int64_t> get_startup_process_id() const = 0;
  /// Whether a transaction is open, even an aborted one.
  virtual bool has_transaction() const = 0;
  /// Whether its session may serve other clients between its transactions.
  bool is_pooled() const { return transaction_settings_.has_value(); }
  /// Returns the first statement of each transaction, or null.
  const sql::Statement* get_transaction_settings() const {
    return transaction_settings_ ? &*transaction_settings_ : nullptr;
  }
  /// Call it before statements run, which may fail without an error of the server.
  void clear_ambiguous_error() { has_ambiguous_error_ = false; }
  /// Call it for each failed statement.
  Error record_error(const ErrorReport& report);
  /// Returns the SQLSTATE of the last error.
  const std::string& get_error_state() const { return error_state_; }

 private:
  bool has_disk_failed_ = false;
  bool has_lock_timeout_ = false;
  bool has_duplicate_key_ = false;
  bool is_guard_required_ = false;
  std::optional<sql::Statement> transaction_settings_;
  std::optional<ErrorReport> statement_error_;
  /// These three are those of the server's last error.
  std::string error_state_;
  bool has_ambiguous_error_ = false;
  std::optional<SequenceCheck> sequence_check_;
  /// Each message's latest `SequenceCheck::key_hash`. It ends with the session, because a server
  /// that has crashed may issue a value again.
  std::map<MessageId, std::size_t> key_hashes_;
};

}  // namespace pullwire::postgres
