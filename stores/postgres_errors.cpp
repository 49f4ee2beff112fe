#include "postgres_errors.hpp"

#include <algorithm>
#include <array>

#include "postgres_location.hpp"
#include "postgres_write_checks.hpp"

namespace pullwire::postgres {
namespace {

constexpr std::string_view kNumberOutOfRange = "22003";
constexpr std::string_view kSequenceExhausted = "2200H";
constexpr std::string_view kUniqueViolation = "23505";
constexpr std::string_view kCheckViolation = "23514";
constexpr std::string_view kInsufficientPrivilege = "42501";
constexpr std::string_view kLimitExceeded = "54000";
constexpr std::string_view kStackDepthExceeded = "54001";
constexpr std::string_view kNoSequenceValue = "55000";

/// PostgreSQL's SQLSTATE classes, except those of bad values, violated constraints and exceptions
/// that routines raise. A class that it does not define is an application's own exception.
constexpr auto kDatabaseErrorClasses = std::to_array<std::string_view>(
    {"",   "00", "01", "02", "03", "08", "09", "0A", "0B", "0F", "0L", "0P",
     "0Z", "24", "25", "26", "28", "2B", "2D", "34", "39", "3B", "3D", "3F",
     "40", "42", "53", "54", "55", "57", "58", "72", "F0", "HV", "XX"});
/// These parsers report a malformed value with the SQLSTATE of a malformed statement.
constexpr auto kValueParserFiles = std::to_array<std::string_view>(
    {"tsquery.c", "tsvector_parser.c", "jsonpath_scan.l", "jsonpath_gram.y", "hstore_io.c",
     "ltree_io.c", "ltxtquery_io.c"});
/// In these files, kLimitExceeded is about the size of one value, row or index entry. Elsewhere it
/// may be about a resource of the server, such as its transaction ids.
constexpr auto kValueSizeFiles = std::to_array<std::string_view>(
    {"array_userfuncs.c", "arrayfuncs.c",  "arrayutils.c", "brin_pageops.c", "encode.c",
     "ginentrypage.c",    "gist.c",        "gistutil.c",   "hashinsert.c",   "hio.c",
     "indextuple.c",      "jsonb.c",       "jsonb_util.c", "nbtutils.c",     "oracle_compat.c",
     "spgdoinsert.c",     "spgutils.c",    "stringinfo.c", "to_tsany.c",     "ts_parse.c",
     "tsvector.c",        "tsvector_op.c", "varbit.c",     "varlena.c"});

/// $1 and $2 are the schema and the name of a unique index. Reads the value that the session has
/// drawn for one of its columns, or without the privilege for that, for any column.
constexpr const char* kReadDrawnKey = R"(
  SELECT CASE WHEN has_sequence_privilege(s, 'USAGE, SELECT') THEN currval(s) ELSE lastval() END
  FROM pg_index JOIN pg_attribute
    ON attrelid = indrelid AND attnum = ANY((indkey::int2[])[0:indnkeyatts - 1]),
  LATERAL (
    SELECT pg_get_serial_sequence(coalesce(pg_partition_root(indrelid), indrelid::regclass)::text,
                                  attname)::regclass::oid
    UNION
    SELECT seqrelid FROM pg_attrdef AS d
      JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
      JOIN pg_sequence ON refclassid = 'pg_class'::regclass AND seqrelid = refobjid
    WHERE adrelid = attrelid AND adnum = attnum) AS sequences(s)
  WHERE indexrelid = to_regclass(format('%I.%I', $1, $2)) AND s IS NOT NULL LIMIT 1)";

/// $1 is the maximum of the type that has overflowed. The value is NULL if each sequence beyond it
/// fills only BIGINT columns, to which only BIGINT columns refer.
constexpr const char* kReadOverflowingValue = R"(
  SELECT (
    SELECT 1 FROM pg_sequence JOIN pg_class AS s ON s.oid = seqrelid
    WHERE CASE WHEN relpersistence <> 't' AND has_sequence_privilege(seqrelid, 'USAGE, SELECT')
               THEN pg_sequence_last_value(seqrelid) NOT BETWEEN -$1 - 1 AND $1 END
      AND (WITH filled(table_id, number) AS (
             SELECT refobjid, refobjsubid FROM pg_depend
             WHERE classid = 'pg_class'::regclass AND objid = seqrelid AND deptype = 'i'
             UNION
             SELECT adrelid, adnum FROM pg_attrdef AS d
               JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
             WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid)
           SELECT bool_and(atttypid = 'int8'::regtype) FROM pg_attribute
           WHERE (attrelid, attnum) IN (
             TABLE filled
             UNION
             SELECT conrelid, conkey[array_position(confkey, number::int2)]
             FROM filled JOIN pg_constraint ON confrelid = table_id)) IS NOT TRUE
    LIMIT 1)
  WHERE lastval() NOT BETWEEN -$1 - 1 AND $1)";

/// Returns whether the error's class is one of the database's faults, but this error is about a
/// value.
bool is_value_error_in_database_class(const ErrorReport& report) {
  const std::string_view state = report.state;
  const std::string_view file = report.source_file;
  // Such as NaN for an integer.
  const bool is_unsupported_number = state == "0A000" && file == "numeric.c";
  const bool is_refused_by_policy =
      state == kInsufficientPrivilege && report.source_function == "ExecWithCheckOptions";
  const bool is_too_large =
      state == kStackDepthExceeded ||
      (state == kLimitExceeded && std::ranges::count(kValueSizeFiles, file) != 0);
  // A driver that puts values into the query's text has ended it with a NUL character.
  const bool has_nul = state == "08P01" && report.source_function == "pq_getmsgend";
  return is_unsupported_number || has_nul || is_refused_by_policy || is_too_large ||
         std::ranges::count(kValueParserFiles, file) != 0;
}

bool is_data_error(const ErrorReport& report) {
  const std::string_view state = report.state;
  const std::string_view table_name = report.table_name;
  const bool is_partition_missing =
      state == kCheckViolation && !table_name.empty() && report.constraint_name.empty();
  const bool is_about_data = std::ranges::count(kDatabaseErrorClasses, state.substr(0, 2)) == 0 ||
                             is_value_error_in_database_class(report);
  return is_about_data && !is_partition_missing && state != kSequenceExhausted &&
         table_name != "pullwire_rows" && table_name != "pullwire_keys";
}

}  // namespace

Error make_postgres_error(std::string_view message, ErrorCode code) {
  return {code, "PostgreSQL: " + std::string(message.substr(0, message.find('\n')))};
}

bool is_commit_warning(const ErrorReport& warning) {
  constexpr std::string_view kNoActiveTransaction = "25P01";
  return warning.source_function == "SyncRepWaitForLSN" || warning.state == kNoActiveTransaction;
}

bool has_commit(std::span<const sql::Statement> statements) {
  return std::ranges::count(statements, "COMMIT", &sql::Statement::text) != 0;
}

bool is_disk_error(const ErrorReport& report) {
  constexpr std::string_view kDiskFull = "53100";
  constexpr std::string_view kIoError = "58030";
  const std::string_view state = report.state;
  return state == kDiskFull || state == kIoError;
}

bool is_ambiguous_error(const ErrorReport& report) {
  // Extensions such as pgcrypto and PostGIS report a malformed value with the first two.
  constexpr std::string_view kExternalRoutineError = "39000";
  constexpr std::string_view kInternalError = "XX000";
  constexpr std::string_view kFeatureNotSupported = "0A000";
  const std::string_view state = report.state;
  return state == kExternalRoutineError || state == kInternalError ||
         (state == kFeatureNotSupported && report.source_file != "plancache.c");
}

bool is_failed_check(const ErrorReport& report) {
  constexpr std::string_view kUndefinedObject = "42704";
  return report.state == kUndefinedObject && find_check_reason(report.message);
}

Error convert_error(const ErrorReport& report) {
  if (is_failed_check(report)) {
    return make_postgres_error(find_check_reason(report.message).value_or(""));
  }
  if (report.state == kStoreIsCopyState) {
    return make_postgres_error(report.message, ErrorCode::store_mismatch);
  }
  return make_postgres_error(
      report.message, is_data_error(report) ? ErrorCode::invalid_argument : ErrorCode::storage);
}

sql::SequenceFault SequenceCheck::interpret_result(const Result<std::vector<sql::Row>>& rows,
                                                   std::string_view state) const {
  using enum sql::SequenceFault;
  if (!rows) {
    const bool is_at_fault =
        state != kNoSequenceValue && (is_any_value_at_fault || state != kInsufficientPrivilege);
    return is_at_fault ? likely : none;
  }
  if (rows->empty()) {
    return none;
  }
  return std::holds_alternative<std::int64_t>(rows->front().at(0)) ? likely : possible;
}

std::optional<SequenceCheck> make_sequence_check(const ErrorReport& report) {
  const std::string_view state = report.state;
  if (state == kUniqueViolation) {
    const std::string_view detail = report.detail;
    return SequenceCheck{
        {kReadDrawnKey, {report.schema_name, report.constraint_name}},
        true,
        detail.empty() ? std::nullopt : std::optional(std::hash<std::string_view>()(detail))};
  }
  // These two functions cast BIGINT, the type of `nextval`, to INTEGER and to SMALLINT.
  const std::string_view function = report.source_function;
  if (state == kNumberOutOfRange && (function == "int84" || function == "int82")) {
    const std::int64_t max_value = function == "int84" ? INT32_MAX : INT16_MAX;
    return SequenceCheck{{kReadOverflowingValue, {max_value}}};
  }
  return std::nullopt;
}

}  // namespace pullwire::postgres
