// The queries that verify what `apply` has written, and fail its transaction otherwise. They need
// no object in the database and no privilege. See journal/write-checks.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace pullwire::postgres {

/// Plain SQL cannot raise an error, so a check reads a setting whose name is this and the reason.
#define PULLWIRE_CHECK_PREFIX "pullwire refuses: "

/// Fails if the transaction has locked a foreign or an unlogged table for writing. The snapshot may
/// be older than a table's definition, so it uses only functions that read the catalog's cache. A
/// logged table is publishable, and a partitioned one has no file.
#define PULLWIRE_VERIFY_WRITES                                                                    \
  "SELECT current_setting(format('" PULLWIRE_CHECK_PREFIX                                         \
  "%s %s', relation::regclass, reason)) FROM (SELECT relation,"                                   \
  "   CASE WHEN NOT pg_relation_is_publishable(relation) THEN"                                    \
  "   (SELECT CASE WHEN type = 'foreign table' THEN 'is a foreign table, which does not commit"   \
  " atomically with the receipts; write to a local table'"                                        \
  "                WHEN type = 'table' AND left(schema, 7) <> 'pg_temp'"                          \
  "                 AND pg_relation_filenode(relation) IS NOT NULL THEN 'is unlogged, so a crash" \
  " would delete confirmed rows; run ALTER TABLE ... SET LOGGED, or use a temporary table' END"   \
  "    FROM pg_identify_object('pg_class'::regclass, relation, 0)) END AS reason"                 \
  " FROM pg_lock_status() WHERE pid = pg_backend_pid() AND locktype = 'relation'"                 \
  "   AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation >= 16384"              \
  " OFFSET 0) AS written WHERE reason <> ''"

inline constexpr const char* kVerifyWrites = PULLWIRE_VERIFY_WRITES;
/// A commit runs the query of a held cursor after the deferred triggers, and before the commits of
/// foreign servers.
inline constexpr const char* kVerifyWritesAtCommit =
    "DECLARE pullwire_written_tables CURSOR WITH HOLD FOR " PULLWIRE_VERIFY_WRITES;
inline constexpr const char* kEndWriteVerification = "CLOSE pullwire_written_tables";

inline constexpr std::string_view kCheckPrefix = PULLWIRE_CHECK_PREFIX;

#undef PULLWIRE_VERIFY_WRITES
#undef PULLWIRE_CHECK_PREFIX

/// Returns a query that fails unless the table is *plain*: it is local and not unlogged, and an
/// insert runs no code that can see other rows or write elsewhere. Run it after the insert, which
/// has locked the table. `table_name` is SQL text without a backslash.
std::string format_plain_table_check(std::string_view table_name);

/// Returns the reason if `message` is the error of one of these checks.
std::optional<std::string_view> find_check_reason(std::string_view message);

}  // namespace pullwire::postgres
