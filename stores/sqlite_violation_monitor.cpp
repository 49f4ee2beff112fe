// sqlite3.h declares the pre-update hook only with this macro.
#define SQLITE_ENABLE_PREUPDATE_HOOK

#include "sqlite_violation_monitor.hpp"

#include <algorithm>
#include <sstream>
#include <utility>

#include "sqlite_file.hpp"
#include "sqlite_statement_monitor.hpp"

namespace pullwire::sqlite {
namespace {

/// Has a row for each foreign key from or to table $1: whether that table is the child, the indexes
/// of its key columns, and a query that takes their values. The query returns 1 if no parent has
/// them, and a child with them has no parent. The compound SELECT gives the values the
/// affinity and the collation of the parent's columns, as in SQLite's own search for children.
constexpr const char* kListKeys = R"(
  SELECT is_child,
         group_concat((SELECT cid FROM pragma_table_xinfo($1, 'main')
                       WHERE name = iif(is_child, "from", parent_column) COLLATE NOCASE), ' '),
         printf('SELECT CASE WHEN EXISTS (SELECT 1 FROM main."%w" WHERE %s) THEN 0 '
                || 'ELSE EXISTS (SELECT 1 FROM '
                || '(SELECT %s FROM main."%w" WHERE 0 UNION ALL SELECT %s LIMIT 1) AS removed '
                || 'CROSS JOIN main."%w" AS child WHERE %s AND NOT EXISTS '
                || '(SELECT 1 FROM main."%w" AS parent WHERE %s)) END',
                "table", group_concat(printf('"%w" = $%d', parent_column, seq + 1), ' AND '),
                group_concat(printf('"%w" AS key%d', parent_column, seq)), "table",
                group_concat(printf('$%d', seq + 1)),
                child, group_concat(printf('removed.key%d = child."%w"', seq, "from"), ' AND '),
                "table",
                group_concat(printf('parent."%w" = +child."%w"', parent_column, "from"), ' AND '))
  FROM (SELECT m.name AS child, k.*, is_child,
               coalesce("to", (SELECT name FROM pragma_table_info("table", 'main')
                               WHERE pk = k.seq + 1)) AS parent_column
        FROM main.sqlite_master AS m, pragma_foreign_key_list(m.name, 'main') AS k,
             (SELECT 0 AS is_child UNION SELECT 1)
        WHERE m.type = 'table' AND iif(is_child, m.name, k."table") = $1 COLLATE NOCASE
          AND EXISTS (SELECT 1 FROM pragma_table_info(k."table", 'main'))
        ORDER BY k.seq LIMIT -1)
  GROUP BY child, id, is_child)";

sql::Value copy_value(sqlite3_value* value) {
  const int type = value != nullptr ? sqlite3_value_type(value) : SQLITE_NULL;
  if (type == SQLITE_INTEGER) {
    return static_cast<std::int64_t>(sqlite3_value_int64(value));
  }
  if (type == SQLITE_FLOAT) {
    return sqlite3_value_double(value);
  }
  if (type == SQLITE_NULL) {
    return {};
  }
  const auto* data = static_cast<const char*>(type == SQLITE_BLOB ? sqlite3_value_blob(value)
                                                                  : sqlite3_value_text(value));
  std::string bytes(data, data + sqlite3_value_bytes(value));
  return type == SQLITE_BLOB ? sql::Value(sql::Blob{std::move(bytes)}) : std::move(bytes);
}

sql::Row copy_row(sqlite3* database, decltype(&sqlite3_preupdate_old) read_value) {
  sql::Row row;
  for (int index = 0; index < sqlite3_preupdate_count(database); ++index) {
    sqlite3_value* value = nullptr;
    read_value(database, index, &value);
    row.push_back(copy_value(value));
  }
  return row;
}

/// `column_indexes` are separated by spaces. A column that `row` lacks is NULL, which matches no
/// row.
sql::Row select_columns(const sql::Row& row, const std::string& column_indexes) {
  sql::Row key;
  std::istringstream stream(column_indexes);
  for (std::size_t index = 0; stream >> index;) {
    key.push_back(index < row.size() ? row[index] : sql::Value());
  }
  return key;
}

}  // namespace

void ViolationMonitor::record_change(sqlite3* database, int operation, const char* schema_name,
                                     const char* table_name) {
  has_counted_violation_ = has_counted_violation_ || has_deferred_violations(database);
  // Only for an UPDATE does SQLite count a violation after this hook.
  if ((has_counted_violation_ || operation == SQLITE_UPDATE) &&
      std::string_view(schema_name) == "main") {
    changes_[table_name].push_back(
        {operation != SQLITE_INSERT ? copy_row(database, sqlite3_preupdate_old) : sql::Row(),
         operation != SQLITE_DELETE ? copy_row(database, sqlite3_preupdate_new) : sql::Row()});
  }
}

void ViolationMonitor::end_statement(sqlite3* database) {
  has_counted_violation_ = has_counted_violation_ || has_deferred_violations(database);
  if (!has_counted_violation_) {
    changes_.clear();
  }
}

Status ViolationMonitor::check_changes(sqlite3* database, const StatementRunner& run_statement) {
  for (const auto& [table_name, changes] : std::exchange(changes_, {})) {
    const auto keys = run_statement({kListKeys, {table_name}});
    if (!keys) {
      return keys.error();
    }
    for (const sql::Row& key : *keys) {
      const auto* columns = std::get_if<std::string>(&key.at(1));
      if (columns == nullptr) {
        continue;
      }
      const bool is_child = get_integer(key, 0) != 0;
      for (const Change& change : changes) {
        // A violation needs a new key in the child, or a removed one in the parent.
        sql::Row values = select_columns(is_child ? change.new_row : change.old_row, *columns);
        if (std::ranges::count(values, sql::Value()) != 0 ||
            values == select_columns(is_child ? change.old_row : change.new_row, *columns)) {
          continue;
        }
        const auto rows = run_statement({std::get<std::string>(key.at(2)), std::move(values)});
        if (!rows && !is_uncheckable_key(rows.error())) {
          return rows.error();
        }
        if (rows && get_integer(rows->at(0), 0) != 0) {
          return make_sqlite_error(database, "FOREIGN KEY constraint failed",
                                   ErrorCode::invalid_argument);
        }
      }
    }
  }
  return {};
}

}  // namespace pullwire::sqlite
