#include "postgres_statement_cache.hpp"

#include <algorithm>
#include <utility>

#include "sql_transaction.hpp"

namespace pullwire::postgres {
namespace {

/// Further statements are prepared in each pipeline. This bounds the server's memory.
constexpr std::size_t kMaxStatementCount = 128;
/// A longer text probably has its values as literals, and never comes again.
constexpr std::size_t kMaxTextSize = 8_KiB;
/// A plan that suits a small table can be very slow once that table has grown.
constexpr std::chrono::seconds kMaxPlanAge{1};
constexpr std::string_view kUnknownStatementName = "26000";

/// The server converts a literal when it prepares the statement, with the time and the settings of
/// that moment. This also finds the quotes in names and comments.
bool may_have_literal(const std::string& text) {
  for (std::size_t index = text.find_first_of("'$"); index != std::string::npos;
       index = text.find_first_of("'$", index + 1)) {
    if (text[index] == '\'' || text[index + 1] < '0' || text[index + 1] > '9') {
      return true;
    }
  }
  return false;
}

/// Only a data statement has a plan. A ROLLBACK thus never depends on a name. The type that the
/// server infers for a NULL outlasts a change of its column, and converts the other operands.
bool can_keep(const sql::Statement& statement, std::span<const Oid> types) {
  return statement.text.size() <= kMaxTextSize && sql::is_data_statement(statement.text) &&
         std::ranges::count(types, InvalidOid) == 0 &&
         (statement.is_instant || statement.is_probe || !may_have_literal(statement.text));
}

}  // namespace

StatementCache::Lookup StatementCache::add_statement(const sql::Statement& statement,
                                                     std::span<const Oid> types) {
  key_.assign(statement.text).push_back('\0');
  key_.append(reinterpret_cast<const char*>(types.data()), types.size_bytes());
  auto entry = names_.find(key_);
  Lookup lookup{.needs_preparation = entry == names_.end() && key_ != unnamed_key_};
  if (lookup.needs_preparation && is_enabled_ && can_keep(statement, types) &&
      names_.size() + retired_names_.size() < kMaxStatementCount) {
    entry = names_.emplace(key_, "pullwire_" + std::to_string(++name_count_)).first;
  } else if (lookup.needs_preparation) {
    unnamed_key_ = key_;
  }
  const Names::value_type* named = entry != names_.end() ? &*entry : nullptr;
  if (lookup.needs_preparation) {
    pending_results_.push_back({named, true});
  }
  pending_results_.push_back({named, false});
  lookup.name = named != nullptr ? named->second.c_str() : "";
  return lookup;
}

void StatementCache::finish_pipeline(std::size_t success_count, std::string_view error_state) {
  unnamed_key_.clear();
  std::vector<std::string> erased_keys;
  for (std::size_t index = success_count; index < pending_results_.size(); ++index) {
    const auto [entry, is_preparation] = pending_results_[index];
    // A statement can fail because a table has changed since its preparation.
    if (entry != nullptr && (is_preparation || index == success_count)) {
      erased_keys.push_back(entry->first);
      if (!is_preparation) {
        retired_names_.push_back(entry->second);
      }
    }
  }
  pending_results_.clear();
  for (const std::string& key : erased_keys) {
    names_.erase(key);
  }
  // The application may also have deallocated them through the native handle.
  if (!is_enabled_ || error_state == kUnknownStatementName) {
    is_enabled_ = false;
    names_.clear();
    retired_names_.clear();
  }
}

std::vector<sql::Statement> StatementCache::take_maintenance(Clock::time_point now) {
  if (!is_enabled_ || now < maintenance_time_ + kMaxPlanAge) {
    return {};
  }
  maintenance_time_ = now;
  std::vector<sql::Statement> statements{{"DISCARD PLANS"}};
  for (const std::string& name : std::exchange(retired_names_, {})) {
    statements.push_back({"DEALLOCATE " + name});
  }
  return statements;
}

}  // namespace pullwire::postgres
