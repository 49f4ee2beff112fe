#include "sqlite_foreign_keys.hpp"

#include <algorithm>
#include <array>

#include "sqlite_file.hpp"

namespace pullwire::sqlite {
namespace {

constexpr const char* kListTables =
    "SELECT name FROM main.sqlite_master WHERE type = 'table' AND rootpage <> 0";
constexpr const char* kCountViolations =
    "SELECT count(*) FROM pragma_foreign_key_check($1, 'main')";
/// Returns, for each foreign key of table $1, a query that counts its violations. As in SQLite's
/// own check, the comparison has the parent's affinity and collation. Unlike IS NOT NULL, `typeof`
/// needs no collation or index of the child's column.
constexpr const char* kListKeyQueries = R"(
  SELECT printf('SELECT count(*) FROM main."%w" AS child WHERE ', $1) ||
         group_concat(printf('typeof(child."%w") <> ''null''', "from"), ' AND ') ||
         iif(EXISTS (SELECT 1 FROM pragma_table_info("table", 'main')),
             printf(' AND NOT EXISTS (SELECT 1 FROM main."%w" AS parent WHERE %s)', "table",
                    group_concat(printf('parent."%w" = +child."%w"', parent_column, "from"),
                                 ' AND ')),
             '')
  FROM (SELECT *, coalesce("to", (SELECT name FROM pragma_table_info("table", 'main')
                                  WHERE pk = seq + 1)) AS parent_column
        FROM pragma_foreign_key_list($1, 'main'))
  GROUP BY id)";
constexpr const char* kFindDeleteAction = R"(
  SELECT 1 FROM pragma_foreign_key_list($2)
  WHERE "table" = $1 COLLATE NOCASE AND on_delete NOT IN ('NO ACTION', 'RESTRICT'))";

/// For a table that kCountViolations cannot check as a whole. Skips only the uncheckable keys.
Result<std::int64_t> count_violations_by_key(const StatementRunner& run_statement,
                                             const sql::Row& table) {
  const auto queries = run_statement({kListKeyQueries, table});
  if (!queries) {
    return queries.error();
  }
  std::int64_t violation_count = 0;
  for (const sql::Row& query : *queries) {
    const auto rows = run_statement({std::get<std::string>(query.at(0))});
    if (!rows && !is_uncheckable_key(rows.error())) {
      return rows.error();
    }
    violation_count += rows ? get_integer(rows->at(0), 0) : 0;
  }
  return violation_count;
}

/// Reads each table that has a foreign key.
Result<std::int64_t> count_violations(const StatementRunner& run_statement) {
  const auto tables = run_statement({kListTables});
  if (!tables) {
    return tables.error();
  }
  std::int64_t violation_count = 0;
  for (const sql::Row& table : *tables) {
    const auto rows = run_statement({kCountViolations, table});
    if (!rows && !is_uncheckable_key(rows.error())) {
      return rows.error();
    }
    const Result<std::int64_t> count =
        rows ? Result(get_integer(rows->at(0), 0)) : count_violations_by_key(run_statement, table);
    if (!count) {
      return count;
    }
    violation_count += *count;
  }
  return violation_count;
}

/// Returns the number of violations after `schema`, or 0 if it has changed nothing.
Result<std::int64_t> run_schema(sqlite3* database, const StatementRunner& run_statement,
                                std::span<const std::string> schema) {
  const sql::Statement read_version{"PRAGMA main.schema_version"};
  const int change_count = sqlite3_total_changes(database);
  const auto former_version = run_statement(read_version);
  auto rows = former_version;
  for (const std::string& text : schema) {
    rows = rows ? run_statement({text}) : rows;
  }
  rows = rows ? run_statement(read_version) : rows;
  if (!rows) {
    return rows.error();
  }
  const bool has_changed = sqlite3_total_changes(database) != change_count ||
                           get_integer(rows->at(0), 0) != get_integer(former_version->at(0), 0);
  return has_changed ? count_violations(run_statement) : Result(std::int64_t{0});
}

}  // namespace

bool is_uncheckable_key(const Error& error) {
  constexpr std::array kMessages{"foreign key mismatch", "no such collation", "unknown function",
                                 "no such column", "no query solution"};
  return std::ranges::any_of(
      kMessages, [&](const char* text) { return error.message.find(text) != std::string::npos; });
}

Status run_checked_schema(sqlite3* database, const StatementRunner& run_statement,
                          std::span<const std::string> schema) {
  auto rows = run_statement({"SAVEPOINT pullwire_schema"});
  Result<std::int64_t> count = rows ? run_schema(database, run_statement, schema) : rows.error();
  if (!count || *count == 0) {
    return count ? Status() : count.error();
  }
  // Earlier releases did not enforce foreign keys, so the violations may be older than `schema`.
  rows = run_statement({"ROLLBACK TO pullwire_schema"});
  const Result<std::int64_t> former_count = rows ? count_violations(run_statement) : rows.error();
  count = former_count ? run_schema(database, run_statement, schema) : former_count;
  if (!count || *count <= *former_count) {
    return count ? Status() : count.error();
  }
  return make_sqlite_error(database,
                           "FOREIGN KEY constraint failed: schema would raise the number of "
                           "violations from " +
                               std::to_string(*former_count) + " to " + std::to_string(*count) +
                               "; it runs no ON DELETE or ON UPDATE action",
                           ErrorCode::invalid_argument);
}

void ReplaceMonitor::record_change(int operation, const char* table_name, int depth) {
  bool may_be_action = false;
  for (auto& [deletion, changed_tables] : deletions_) {
    if (operation != SQLITE_INSERT && deletion.first == depth - 1) {
      changed_tables.emplace(table_name);
      may_be_action = true;
    }
  }
  if (operation == SQLITE_DELETE) {
    deletions_.try_emplace({depth, table_name});
  } else if (!may_be_action) {
    // One table may have both a CASCADE and a SET NULL, whose update replaces no row.
    if (const auto deletion = deletions_.extract({depth, table_name})) {
      for (const std::string& changed_table : deletion.mapped()) {
        replacements_.emplace(table_name, changed_table);
      }
    }
  }
}

Status ReplaceMonitor::check_replacements(sqlite3* database, const StatementRunner& run_statement) {
  if (sqlite3_get_autocommit(database) != 0) {
    replacements_.clear();
  }
  while (!replacements_.empty()) {
    const auto& [parent, child] = *replacements_.begin();
    const auto actions = run_statement({kFindDeleteAction, {parent, child}});
    if (!actions) {
      return actions.error();
    }
    if (!actions->empty()) {
      return make_sqlite_error(database, "replacing a row of " + parent +
                                             " would change the rows of " + child +
                                             " through an ON DELETE action; use INSERT ... ON "
                                             "CONFLICT DO UPDATE");
    }
    replacements_.erase(replacements_.begin());
  }
  return {};
}

}  // namespace pullwire::sqlite
