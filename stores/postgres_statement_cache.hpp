// The statements that a PostgreSQL session keeps prepared. See journal/joined-inserts.md.
#pragma once

#include <libpq-fe.h>

#include <chrono>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "sql_connection.hpp"

namespace pullwire::postgres {

/// Names each distinct statement, up to a limit, so that the server parses and plans it only once.
/// It starts disabled. Not thread-safe.
class StatementCache {
 public:
  using Clock = std::chrono::steady_clock;

  /// The session must belong to this connection for its whole life, which a pooler's may not.
  void enable() { is_enabled_ = true; }
  /// Call it inside a pipeline that has deallocated the statements. `apply` may do so every time.
  void disable() { is_enabled_ = false; }

  struct Lookup {
    /// Empty for the unnamed statement. It is valid until `finish_pipeline`.
    const char* name = "";
    bool needs_preparation = false;
  };
  /// Call it for each statement of a pipeline, in order. A
  /// preparation has a result of its own, ahead of the statement's.
  Lookup add_statement(const sql::Statement& statement, std::span<const Oid> types);
  /// The pipeline's first `success_count` results were successes. The server has skipped what
  /// follows the next one, whose SQLSTATE is `error_state`.
  void finish_pipeline(std::size_t success_count, std::string_view error_state);
  /// Returns the statements to run now, outside a transaction; usually none.
  std::vector<sql::Statement> take_maintenance(Clock::time_point now);

 private:
  using Names = std::unordered_map<std::string, std::string>;
  /// What a result of the open pipeline belongs to.
  struct PendingResult {
    /// Null for the unnamed statement.
    const Names::value_type* entry = nullptr;
    bool is_preparation = false;
  };

  bool is_enabled_ = false;
  /// By the statement's text, a NUL character and the bytes of its parameter types.
  Names names_;
  /// Those that the server still has, but that are no longer used.
  std::vector<std::string> retired_names_;
  std::uint64_t name_count_ = 0;
  std::vector<PendingResult> pending_results_;
  /// The key of the latest statement in the open pipeline, and that of the unnamed statement.
  std::string key_;
  std::string unnamed_key_;
  Clock::time_point maintenance_time_ = Clock::now();
};

}  // namespace pullwire::postgres
