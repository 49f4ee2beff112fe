#include "postgres_server_connection.hpp"

#include <algorithm>

namespace pullwire::postgres {
namespace {

/// Also returns whether the server can end a running statement whose client has died. Servers
/// before version 14 lack that setting, and some systems refuse it.
constexpr const char* kDescribeSession = R"(
  SELECT pg_backend_pid(), (current_setting('client_connection_check_interval', true) IS NOT NULL
                            AND version() ~ 'linux')::int)";

}  // namespace

Status ServerConnection::configure_session(Duration statement_timeout,
                                           sql::ConnectionPurpose purpose) {
  const auto session = run_statement({kDescribeSession});
  if (!session) {
    return session.error();
  }
  // A pooler gives its client another process id, as it must receive the cancellations.
  const std::optional<std::int64_t> process_id = get_startup_process_id();
  const bool has_pooler = process_id && session->at(0).at(0) != sql::make_value(*process_id);
  const auto format_setting = [&](const std::string& name, const std::string& value) {
    return "set_config('" + name + "', '" + value + (has_pooler ? "', true)" : "', false)");
  };
  const std::int64_t timeout_ms =
      std::min<std::int64_t>(statement_timeout / std::chrono::milliseconds(1), INT32_MAX);
  sql::Statement settings{.text = "SELECT " +
                                  format_setting("statement_timeout", std::to_string(timeout_ms)) +
                                  ", " + format_setting("client_min_messages", "warning"),
                          .is_instant = true,
                          .has_unused_rows = true};
  if (purpose == sql::ConnectionPurpose::apply && session->at(0).at(1) == sql::make_value(1)) {
    settings.text += ", " + format_setting("client_connection_check_interval", "100");
  }
  if (has_pooler) {
    transaction_settings_ = std::move(settings);
    return {};
  }
  const auto rows =
      run_statements(std::array{sql::Statement{kSetTcpTimeouts, {std::int64_t{0}}}, settings}, {});
  return rows ? Status() : rows.error();
}

void ServerConnection::set_statement_error(ErrorReport report) {
  if (report.state != kInFailedTransaction) {
    statement_error_ = std::move(report);
  }
}

std::optional<Error> ServerConnection::take_statement_error() {
  const std::optional<ErrorReport> report = std::exchange(statement_error_, std::nullopt);
  // The loss of the connection is a later error.
  return report && !is_closed_by_server() ? std::optional(record_error(*report)) : std::nullopt;
}

Status ServerConnection::check_deferred_constraints() {
  const auto rows = run_statement({"SET CONSTRAINTS ALL IMMEDIATE"});
  return rows ? Status() : rows.error();
}

sql::SequenceFault ServerConnection::find_sequence_fault(const MessageId& id) {
  const std::optional<SequenceCheck> check = std::exchange(sequence_check_, std::nullopt);
  if (!check) {
    return sql::SequenceFault::none;
  }
  if (check->key_hash) {
    constexpr std::size_t kMaxKeyHashCount = 65536;
    if (key_hashes_.size() >= kMaxKeyHashCount) {
      key_hashes_.clear();
    }
    // A sequence gives each attempt another value, so the same key twice is the message's own.
    const auto [entry, is_new] = key_hashes_.try_emplace(id);
    if (std::exchange(entry->second, *check->key_hash) == *check->key_hash && !is_new) {
      return sql::SequenceFault::none;
    }
  }
  // The values that a session has drawn outlast its transaction, but a pooler keeps the session
  // only while one is open. A failed COMMIT has ended it.
  const bool has_session = has_transaction() || !is_pooled();
  if (has_transaction() && !run_statement({"ROLLBACK AND CHAIN"})) {
    return sql::SequenceFault::likely;
  }
  error_state_.clear();
  const auto rows = run_statement(check->statement);
  if (has_session) {
    return check->interpret_result(rows, error_state_);
  }
  // Only the catalog counts then, which shows whether a sequence fills the repeated key.
  if (check->is_any_value_at_fault && rows && rows->empty()) {
    return sql::SequenceFault::none;
  }
  return check->key_hash ? sql::SequenceFault::likely : sql::SequenceFault::possible;
}

Error ServerConnection::record_error(const ErrorReport& report) {
  has_disk_failed_ = has_disk_failed_ || is_disk_error(report);
  constexpr std::string_view kLockNotAvailable = "55P03";
  has_lock_timeout_ = report.state == kLockNotAvailable;
  constexpr std::string_view kUniqueViolation = "23505";
  has_duplicate_key_ = report.state == kUniqueViolation;
  error_state_ = report.state;
  has_ambiguous_error_ = is_ambiguous_error(report);
  sequence_check_ = make_sequence_check(report);
  return convert_error(report);
}

}  // namespace pullwire::postgres
