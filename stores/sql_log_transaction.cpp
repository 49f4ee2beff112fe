#include "sql_log_transaction.hpp"

namespace pullwire::sql {
namespace {

/// Returns the key of all entries of a log. No row of another kind has its first byte.
Value make_entry_key(const LogId& log_id) {
  return Blob{"\xffl" + std::get<Blob>(encode_id(log_id)).bytes};
}

std::vector<Row> make_condition_batch(std::span<const RowCondition> conditions) {
  std::vector<Row> batch;
  for (const auto& [key, token] : conditions) {
    batch.push_back({Blob{key}, Blob{token}});
  }
  return batch;
}

}  // namespace

Status LogTransaction::lock_selected_rows(std::span<const RowCondition> conditions) {
  queue_statement({.text = get_dialect().log.lock_selected_rows,
                   .parameters = {std::int64_t{timeouts_.row_timeout.count()}},
                   .batch = make_condition_batch(conditions),
                   .has_unused_rows = true});
  return {};
}

Result<std::vector<std::string>> LogTransaction::list_locked_rows(
    std::span<const RowCondition> conditions) {
  queue_begin();
  auto rows = run_query(
      {.text = get_dialect().log.list_locked_rows, .batch = make_condition_batch(conditions)});
  if (const Status status = rows ? roll_back() : rows.error(); !status) {
    return status.error();
  }
  std::vector<std::string> keys;
  for (Row& row : *rows) {
    keys.push_back(std::move(std::get<Blob>(row.at(0)).bytes));
  }
  return keys;
}

Status LogTransaction::append_entry(const LogId& log_id, LogEntry entry,
                                    std::uint64_t incarnation) {
  queue_statement({get_dialect().log.append_entry,
                   {make_entry_key(log_id), make_value(entry.index), Blob{std::move(entry.bytes)},
                    make_value(incarnation), marker_}});
  return {};
}

void LogTransaction::queue_append_at_end(const LogId& log_id, std::string bytes) {
  const auto limit_lock_wait = [this](std::int64_t timeout_ms) {
    if (has_lock_timeouts()) {
      queue_statement({.text = get_dialect().limit_lock_wait,
                       .parameters = {timeout_ms},
                       .is_instant = true,
                       .has_unused_rows = true});
    }
  };
  limit_lock_wait(timeouts_.append_timeout.count());
  queue_statement(
      {get_dialect().log.append_at_end, {make_entry_key(log_id), Blob{std::move(bytes)}}});
  limit_lock_wait(0);
}

Status LogTransaction::append_at_end(const LogId& log_id, std::string bytes) {
  queue_append_at_end(log_id, std::move(bytes));
  return finish_append();
}

Status LogTransaction::commit_at_end(const LogId& log_id, std::string bytes) {
  queue_lazy_commit();
  queue_begin();
  queue_append_at_end(log_id, std::move(bytes));
  queue_lazy_commit();
  queue_begin();
  return finish_append();
}

Status LogTransaction::finish_append() {
  const auto rows = has_lock_timeouts() ? run_own_statements() : std::vector<Row>();
  return rows ? Status() : rows.error();
}

Result<std::vector<std::vector<LogEntry>>> LogTransaction::read_entries(
    std::span<const LogRange> ranges) {
  Statement statement{get_dialect().log.read_entries};
  for (const LogRange& range : ranges) {
    statement.batch.push_back(
        {make_entry_key(range.log_id), make_value(range.begin), make_value(range.end)});
  }
  auto rows = ranges.empty() ? std::vector<Row>() : run_query(std::move(statement));
  if (!rows) {
    return rows.error();
  }
  std::vector<std::vector<LogEntry>> entries(ranges.size());
  for (Row& row : *rows) {
    entries.at(std::get<std::int64_t>(row.at(0)) - 1)
        .push_back({static_cast<std::uint64_t>(std::get<std::int64_t>(row.at(1))),
                    std::move(std::get<Blob>(row.at(2)).bytes)});
  }
  return entries;
}

Status LogTransaction::delete_entries(const LogRange& range) {
  queue_statement({get_dialect().log.delete_entries,
                   {make_entry_key(range.log_id), make_value(range.begin), make_value(range.end)}});
  return {};
}

void LogTransaction::queue_begin() {
  queue_statement({.text = get_dialect().begin_write, .is_instant = true});
  if (get_dialect().mark_transaction != nullptr) {
    queue_statement({.text = get_dialect().mark_transaction,
                     .parameters = {marker_},
                     .is_instant = true,
                     .has_unused_rows = true});
  }
}

void LogTransaction::queue_lazy_commit() {
  queue_statement({get_dialect().log.prepare_lazy_commit});
  queue_statement({"COMMIT"});
}

}  // namespace pullwire::sql
