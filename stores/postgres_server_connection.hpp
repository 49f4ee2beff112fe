// What a PostgreSQL connection does in the same way with libpq and with the application's driver.
#pragma once

#include <map>
#include <utility>

#include "postgres_errors.hpp"

namespace pullwire::postgres {

class ServerConnection : public sql::Connection {
 public:
  bool take_disk_failure() final { return std::exchange(has_disk_failed_, false); }
  bool has_lock_timeout() const final { return error_state_ == "55P03"; }
  Status check_deferred_constraints() final;
  sql::SequenceFault find_sequence_fault(const MessageId& id) final;

 protected:
  /// Call it for each failed statement.
  Error record_error(const ErrorReport& report);
  /// Returns the SQLSTATE of the last error.
  const std::string& get_error_state() const { return error_state_; }

 private:
  bool has_disk_failed_ = false;
  /// These two are those of the server's last error.
  std::string error_state_;
  std::optional<SequenceCheck> sequence_check_;
  /// Each message's latest `SequenceCheck::key_hash`. It ends with the session, because a server
  /// that has crashed may issue a value again.
  std::map<MessageId, std::size_t> key_hashes_;
};

}  // namespace pullwire::postgres
