#include "postgres_server_connection.hpp"

namespace pullwire::postgres {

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
  error_state_.clear();
  const auto rows = run_statement(check->statement);
  return check->interpret_result(rows, error_state_);
}

Error ServerConnection::record_error(const ErrorReport& report) {
  has_disk_failed_ = has_disk_failed_ || is_disk_error(report);
  error_state_ = report.state;
  sequence_check_ = make_sequence_check(report);
  return convert_error(report);
}

}  // namespace pullwire::postgres
