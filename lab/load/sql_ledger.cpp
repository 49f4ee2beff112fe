#include "lab/load/sql_ledger.hpp"

#include <fmt/core.h>
#include <libpq-fe.h>
#include <sqlite3.h>

#include "lab/record/record_file.hpp"

namespace pullwire::lab {
namespace {

constexpr const char* kCountRows =
    "SELECT gateway, aggregator, message_index, COUNT(*) FROM ledger GROUP BY 1, 2, 3";

using RowCallback = std::function<void(const std::array<std::uint32_t, 4>&)>;

Status count_postgres_rows(const std::string& connection_string, const RowCallback& callback) {
  const std::array<const char*, 3> keywords{"dbname", "target_session_attrs"};
  const std::array<const char*, 3> values{connection_string.c_str(), "read-write"};
  const std::shared_ptr<PGconn> connection(PQconnectdbParams(keywords.data(), values.data(), 1),
                                           PQfinish);
  const std::shared_ptr<PGresult> rows(PQexec(connection.get(), kCountRows), PQclear);
  if (PQresultStatus(rows.get()) != PGRES_TUPLES_OK) {
    return Error{ErrorCode::storage, PQerrorMessage(connection.get())};
  }
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    const auto get_value = [&](int column) {
      return static_cast<std::uint32_t>(std::stoul(PQgetvalue(rows.get(), row, column)));
    };
    callback({get_value(0), get_value(1), get_value(2), get_value(3)});
  }
  return {};
}

Status count_sqlite_rows(const std::string& path, const RowCallback& callback) {
  sqlite3* handle = nullptr;
  sqlite3_open_v2(path.c_str(), &handle, SQLITE_OPEN_READWRITE, nullptr);
  const std::shared_ptr<sqlite3> database(handle, sqlite3_close);
  sqlite3_busy_timeout(handle, 10'000);
  sqlite3_stmt* rows = nullptr;
  sqlite3_prepare_v2(handle, kCountRows, -1, &rows, nullptr);
  while (sqlite3_step(rows) == SQLITE_ROW) {
    const auto get_value = [&](int column) {
      return static_cast<std::uint32_t>(sqlite3_column_int64(rows, column));
    };
    callback({get_value(0), get_value(1), get_value(2), get_value(3)});
  }
  if (rows == nullptr || sqlite3_finalize(rows) != SQLITE_OK) {
    return Error{ErrorCode::storage, fmt::format("{}: {}", path, sqlite3_errmsg(handle))};
  }
  return {};
}

/// The file gets its name last, so that a killed process leaves no partial read.
Status write_ledger_counts(const std::filesystem::path& path, std::span<const LedgerCount> counts) {
  const std::filesystem::path partial_path = path.string() + ".partial";
  const auto file = RecordFile<LedgerCount>::open(partial_path, counts.size());
  if (!file) {
    return file.error();
  }
  std::ranges::copy(counts, file->get_records().begin());
  std::error_code error;
  std::filesystem::rename(partial_path, path, error);
  return error ? Error{ErrorCode::storage, fmt::format("{}: {}", path.native(), error.message())}
               : Status();
}

}  // namespace

std::filesystem::path get_sqlite_path(const RunContext& context, std::uint32_t aggregator) {
  return get_aggregator_state_directory(context.get_launch().state_directory,
                                        context.get_scenario().aggregators.group ? 0 : aggregator) /
         "ledger.sqlite";
}

Status record_ledger_rows(const RunContext& context, std::uint32_t aggregator) {
  const AggregatorSpec& spec = context.get_scenario().aggregators;
  const std::uint32_t ledger = spec.group ? 0 : aggregator;
  const std::int64_t read_ns = context.get_time().count();
  std::vector<LedgerCount> counts{{.ledger = ledger, .read_ns = read_ns}};
  const RowCallback record_row = [&](const std::array<std::uint32_t, 4>& row) {
    const MessageKey key{row[0], row[1], row[2]};
    // Aggregators that are no group may still share a PostgreSQL table.
    if (spec.group || context.get_scenario().get_flow_connection(key.aggregator) == aggregator ||
        key.aggregator >= context.get_scenario().count_flows()) {
      counts.push_back({ledger, key, read_ns, static_cast<std::uint16_t>(row[3])});
    }
  };
  const Status status = spec.store == StoreKind::postgres
                            ? count_postgres_rows(context.get_launch().database, record_row)
                            : count_sqlite_rows(get_sqlite_path(context, aggregator), record_row);
  const std::string name = fmt::format("rows-{}-{}", aggregator, read_ns);
  return status ? write_ledger_counts(context.get_record_path(name), counts) : status;
}

Status record_all_ledger_rows(const CommonLaunch& launch) {
  const auto context = RunContext::open(launch);
  if (!context) {
    return context.error();
  }
  const AggregatorSpec& spec = (*context)->get_scenario().aggregators;
  Status status;
  for (std::uint32_t index = 0; status && index < (spec.group ? 1 : spec.count); ++index) {
    status = record_ledger_rows(**context, index);
  }
  return status;
}

}  // namespace pullwire::lab
