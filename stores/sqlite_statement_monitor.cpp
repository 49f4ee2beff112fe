// sqlite3.h declares the pre-update hook only with this macro.
#define SQLITE_ENABLE_PREUPDATE_HOOK

#include "sqlite_statement_monitor.hpp"

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

namespace pullwire::sqlite {
namespace {

constexpr std::array kTrueValues{"1", "on", "true", "yes"};
/// SQLite ignores these once the file has a table.
constexpr std::array kFileFormatPragmas{"auto_vacuum", "encoding", "page_size"};
/// These end with the connection that runs the consumer's `schema`.
constexpr std::array kConnectionPragmas{"automatic_index",
                                        "busy_timeout",
                                        "cache_size",
                                        "cache_spill",
                                        "case_sensitive_like",
                                        "cell_size_check",
                                        "checkpoint_fullfsync",
                                        "fullfsync",
                                        "ignore_check_constraints",
                                        "journal_size_limit",
                                        "locking_mode",
                                        "max_page_count",
                                        "mmap_size",
                                        "query_only",
                                        "read_uncommitted",
                                        "recursive_triggers",
                                        "reverse_unordered_selects",
                                        "secure_delete",
                                        "temp_store",
                                        "threads",
                                        "trusted_schema",
                                        "wal_autocheckpoint"};

/// Ignores the case.
bool contains_keyword(std::span<const char* const> keywords, const char* word) {
  return std::ranges::any_of(
      keywords, [&](const char* keyword) { return sqlite3_stricmp(keyword, word) == 0; });
}

/// Turning defer_foreign_keys off resets SQLite's count of the violations that it has postponed.
/// `value` may be null.
bool would_forget_violations(sqlite3* database, const char* pragma_name, const char* value) {
  return sqlite3_stricmp(pragma_name, "defer_foreign_keys") == 0 && value != nullptr &&
         !contains_keyword(kTrueValues, value) && has_deferred_violations(database);
}

}  // namespace

bool has_deferred_violations(sqlite3* database) {
  int violation_count = 0;
  int unused_maximum = 0;
  sqlite3_db_status(database, SQLITE_DBSTATUS_DEFERRED_FKS, &violation_count, &unused_maximum, 0);
  return violation_count != 0;
}

bool is_attached_file(sqlite3* database, const char* schema_name) {
  const char* path = sqlite3_db_filename(database, schema_name);
  return path != nullptr && *path != 0 && path != sqlite3_db_filename(database, "main");
}

void StatementMonitor::install_hooks(sqlite3* database) {
  const auto authorize = [](void* context, int action, const char* name, const char* argument,
                            const char* schema_name, const char* /*trigger_name*/) {
    StatementMonitor& monitor = *static_cast<StatementMonitor*>(context);
    const bool is_write =
        action == SQLITE_INSERT || action == SQLITE_UPDATE || action == SQLITE_DELETE;
    monitor.is_compiling_ =
        monitor.is_compiling_ || action == SQLITE_SELECT || action == SQLITE_PRAGMA;
    monitor.has_data_access_ = monitor.has_data_access_ || is_write || action == SQLITE_SELECT;
    std::string reason;
    if (action == SQLITE_DROP_TABLE) {
      monitor.dropped_table_name_ = name;
    } else if (action == SQLITE_PRAGMA) {
      if (would_forget_violations(monitor.database_, name, argument)) {
        return SQLITE_IGNORE;
      }
      reason = monitor.check_pragma(name, argument);
    } else if (is_write) {
      reason = monitor.check_write(name, schema_name);
    }
    if (reason.empty()) {
      return SQLITE_OK;
    }
    monitor.refusal_reason_ = std::move(reason);
    return SQLITE_DENY;
  };
  const auto handle_trace = [](unsigned kind, void* context, void* statement, void* text) {
    StatementMonitor& monitor = *static_cast<StatementMonitor*>(context);
    if (kind == SQLITE_TRACE_STMT) {
      monitor.is_compiling_ = false;
      monitor.dropped_table_name_.clear();
      // For a statement that a virtual table runs, `text` is a comment.
      if (text == sqlite3_sql(static_cast<sqlite3_stmt*>(statement))) {
        monitor.outermost_statement_ = statement;
      }
    } else if (statement == monitor.outermost_statement_) {
      monitor.replace_monitor_.end_statement();
      monitor.violation_monitor_.end_statement(monitor.database_);
    }
    return 0;
  };
  const auto add_name = [](void* names, int /*count*/, char** values, char** /*column_names*/) {
    static_cast<std::vector<std::string>*>(names)->emplace_back(values[0]);
    return 0;
  };
  database_ = database;
  sqlite3_exec(database, "PRAGMA pragma_list", add_name, &pragma_names_, nullptr);
  sqlite3_set_authorizer(database, authorize, this);
  sqlite3_trace_v2(database, SQLITE_TRACE_STMT | SQLITE_TRACE_PROFILE, handle_trace, this);
}

std::string StatementMonitor::check_write(std::string_view table_name,
                                          const char* schema_name) const {
  if (is_attached_file(database_, schema_name)) {
    return kAttachedWriteMessage;
  }
  // A migration that rebuilds a table would silently run the ON DELETE actions of all its rows.
  if (!dropped_table_name_.empty() && table_name != dropped_table_name_ &&
      !table_name.starts_with("sqlite_")) {
    return "DROP TABLE " + dropped_table_name_ + " would change the rows of " +
           std::string(table_name) +
           " through a foreign key; drop that table first, or do it in schema";
  }
  return {};
}

std::string StatementMonitor::check_pragma(const char* name, const char* value) const {
  // The application's statements always run in a transaction.
  if (sqlite3_get_autocommit(database_) != 0) {
    return {};
  }
  const std::string pragma = std::string("PRAGMA ") + name;
  const auto has_name = [&](const std::string& other) {
    return sqlite3_stricmp(name, other.c_str()) == 0;
  };
  if (!pragma_names_.empty() && std::ranges::none_of(pragma_names_, has_name)) {
    return pragma + " is unknown to SQLite " + sqlite3_libversion();
  }
  if (value == nullptr) {
    return {};
  }
  if (progress_time_ && has_name("foreign_keys") && !contains_keyword(kTrueValues, value)) {
    return pragma + " is always ON in apply; PRAGMA defer_foreign_keys postpones the checks";
  }
  if (has_name("journal_mode") && sqlite3_stricmp(value, "wal") != 0) {
    return pragma + " is always WAL in a receipt store";
  }
  if (contains_keyword(kFileFormatPragmas, name)) {
    return pragma + " has no effect here; create the file with it before you open the consumer";
  }
  if (!progress_time_ && contains_keyword(kConnectionPragmas, name)) {
    return pragma +
           " has no lasting effect in schema, which has its own connection; run it in apply";
  }
  return {};
}

void StatementMonitor::track_progress(std::shared_ptr<sql::ProgressTime> progress_time) {
  constexpr int kInstructionsPerCall = 1000;
  progress_time_ = std::move(progress_time);
  const auto handle_change = [](void* context, sqlite3* database, int operation,
                                const char* schema_name, const char* table_name,
                                sqlite3_int64 /*old_rowid*/, sqlite3_int64 /*new_rowid*/) {
    StatementMonitor& monitor = *static_cast<StatementMonitor*>(context);
    monitor.replace_monitor_.record_change(operation, table_name,
                                           sqlite3_preupdate_depth(database));
    monitor.violation_monitor_.record_change(database, operation, schema_name, table_name);
  };
  if (progress_time_) {
    sqlite3_preupdate_hook(database_, handle_change, this);
  }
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
