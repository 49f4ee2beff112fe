#include "postgres_write_checks.hpp"

namespace pullwire::postgres {
namespace {

/// A format for the table's OID and the error's text. Of a table's partitions, it examines those
/// that the transaction has locked. The languages 12 and 13 are `internal` and C. Above READ
/// COMMITTED, the snapshot may lack a change of the table: a new trigger then leaves no trace, and
/// any other change has set an xmax.
constexpr std::string_view kFindSideEffects = R"(
  SELECT current_setting(%2$L)
  FROM (SELECT %1$s::oid
        UNION
        SELECT relation FROM pg_lock_status()
        WHERE pg_relation_filenode(%1$s) IS NULL AND pid = pg_backend_pid()
          AND mode = 'RowExclusiveLock' AND %1$s IN (SELECT pg_partition_ancestors(relation)::oid)
       ) AS tables(id)
  WHERE NOT EXISTS (
    SELECT FROM pg_class AS c
    WHERE oid = id AND relkind IN ('r', 'p') AND relpersistence <> 'u'
      AND NOT (relhasrules OR relrowsecurity)
      AND NOT EXISTS (
        SELECT FROM pg_trigger
        WHERE tgrelid = id AND tgtype & 4 <> 0 AND (NOT tgisinternal OR tgconstrrelid IN (id, %1$s)))
      AND NOT EXISTS (
        SELECT FROM pg_depend
        WHERE refclassid = 'pg_proc'::regclass
          AND (SELECT provolatile <> 'i' AND prolang > 13 FROM pg_proc WHERE oid = refobjid)
          AND CASE classid
              WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid = id FROM pg_attrdef WHERE oid = objid)
              WHEN 'pg_constraint'::regclass
                THEN (SELECT conrelid IN (0, id) FROM pg_constraint WHERE oid = objid)
              ELSE classid = ANY('{pg_type, pg_cast, pg_operator}'::regclass[]) END)
      AND (current_setting('transaction_isolation') LIKE 'read%%'
           OR NOT relhastriggers AND c.xmax = '0'
              AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND xmax <> '0')))
  OFFSET 0)";

std::string quote_literal(std::string_view text) {
  std::string quoted = "'";
  for (const char character : text) {
    quoted.append(character == '\'' ? 2 : 1, character);
  }
  return quoted + '\'';
}

}  // namespace

std::string format_plain_table_check(std::string_view table_name) {
  // The server evaluates 'now' when it parses a statement. It parses a kept one again after each
  // change of a table that is named in a constant, so the comparison is true only in the first
  // transaction after a change. A partitioned table has no file, and its partitions change without
  // it. `query_to_xml` plans its query only when it is called, and needs no XML support without
  // rows.
  const std::string table = quote_literal(table_name) + "::regclass";
  return "SELECT query_to_xml(format(" + quote_literal(kFindSideEffects) + ", " + table +
         "::oid, " +
         quote_literal(std::string(kCheckPrefix) +
                       "the rows of this table cannot be joined; "
                       "the worker repeats its batch") +
         "), false, false, '')::text WHERE 'now'::timestamptz = now() OR pg_relation_filenode(" +
         table + ") IS NULL";
}

std::optional<std::string_view> find_check_reason(std::string_view message) {
  const std::size_t start = message.find(kCheckPrefix);
  if (start == std::string_view::npos) {
    return std::nullopt;
  }
  const std::string_view line = message.substr(start, message.find('\n', start) - start);
  return line.substr(0, line.rfind('"')).substr(kCheckPrefix.size());
}

}  // namespace pullwire::postgres
