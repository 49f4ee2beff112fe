#include "sqlite_statement_monitor.hpp"

#include <string_view>

namespace pullwire::sqlite {

bool is_attached_file(sqlite3* database, const char* schema_name) {
  const char* path = sqlite3_db_filename(database, schema_name);
  return path != nullptr && *path != 0 && path != sqlite3_db_filename(database, "main");
}

void StatementMonitor::install_hooks(sqlite3* database) {
  const auto authorize = [](void* context, int action, const char* /*table_name*/,
                            const char* /*column_name*/, const char* schema_name,
                            const char* /*trigger_name*/) {
    StatementMonitor& monitor = *static_cast<StatementMonitor*>(context);
    const bool is_write =
        action == SQLITE_INSERT || action == SQLITE_UPDATE || action == SQLITE_DELETE;
    monitor.is_compiling_ =
        monitor.is_compiling_ || action == SQLITE_SELECT || action == SQLITE_PRAGMA;
    monitor.has_data_access_ = monitor.has_data_access_ || is_write || action == SQLITE_SELECT;
    return is_write && is_attached_file(monitor.database_, schema_name) ? SQLITE_DENY : SQLITE_OK;
  };
  const auto handle_start = [](unsigned /*kind*/, void* context, void* /*statement*/,
                               void* /*text*/) {
    static_cast<StatementMonitor*>(context)->is_compiling_ = false;
    return 0;
  };
  database_ = database;
  sqlite3_set_authorizer(database, authorize, this);
  sqlite3_trace_v2(database, SQLITE_TRACE_STMT, handle_start, this);
}

void StatementMonitor::track_progress(std::shared_ptr<sql::ProgressTime> progress_time) {
  constexpr int kInstructionsPerCall = 1000;
  progress_time_ = std::move(progress_time);
  const auto handle_progress = [](void* context) {
    static_cast<StatementMonitor*>(context)->record_progress();
    return 0;
  };
  sqlite3_progress_handler(database_, kInstructionsPerCall, handle_progress, this);
}

int StatementMonitor::step_statement(sqlite3_stmt* statement) {
  is_compiling_ = false;
  is_stepping_ = true;
  record_progress();
  const int code = sqlite3_step(statement);
  is_stepping_ = false;
  record_progress();
  return code;
}

void StatementMonitor::record_progress() {
  using Clock = std::chrono::steady_clock;
  if (progress_time_) {
    progress_time_->store(is_stepping_ ? Clock::now() : Clock::time_point::max(),
                          std::memory_order_relaxed);
  }
}

bool StatementMonitor::is_value_error(const char* text) {
  // A virtual table that cannot write to its own tables gives no reason.
  if (database_ == nullptr || is_compiling_ ||
      std::string_view(sqlite3_errmsg(database_)) == sqlite3_errstr(SQLITE_ERROR)) {
    return false;
  }
  has_data_access_ = false;
  sqlite3_stmt* statement = nullptr;
  const int code = sqlite3_prepare_v2(database_, text, -1, &statement, nullptr);
  sqlite3_finalize(statement);
  return code == SQLITE_OK && has_data_access_;
}

}  // namespace pullwire::sqlite
