#include "serializable_transaction.hpp"

#include <algorithm>

namespace pullwire::sql {
namespace {

Row encode_columns(const StoredRow& row) {
  return {Blob{row.key}, make_value(row.version), Blob{row.value}};
}

}  // namespace

Status SerializableTransaction::lock_rows(std::span<const std::string> keys) {
  if (reader_ == nullptr) {
    return RowTransaction::lock_rows(keys);
  }
  auto stored = SerializableTransaction::read_rows(keys);
  if (!stored) {
    return stored.error();
  }
  std::ranges::sort(*stored, {}, &StoredRow::key);
  Statement lock{statements_.lock_rows};
  std::ranges::transform(*stored, std::back_inserter(lock.batch), encode_columns);
  if (!lock.batch.empty()) {
    queue_statement(std::move(lock));
  }
  queue_statement({statements_.read_incarnation});
  const auto rows = run_statements();
  return rows ? check_incarnation(
                    static_cast<std::uint64_t>(std::get<std::int64_t>(rows->at(0).at(0))))
              : Error{ErrorCode::storage, rows.error().message};
}

Result<std::vector<StoredRow>> SerializableTransaction::read_rows(
    std::span<const std::string> keys) {
  if (reader_ == nullptr || keys.empty()) {
    return RowTransaction::read_rows(keys);
  }
  const std::scoped_lock lock(reader_->get_activity().get_worker_read_mutex());
  const auto other = reader_->begin_transaction(TransactionKind::read);
  auto rows = other ? (*other)->read_rows(keys) : other.error();
  if (const Status status = rows ? check_incarnation((*other)->get_incarnation()) : rows.error();
      !status) {
    return status.error();
  }
  std::erase_if(*rows, [&](const StoredRow& row) { return written_rows_.contains(row.key); });
  for (const std::string& key : keys) {
    const auto written = written_rows_.find(key);
    if (written != written_rows_.end() && !written->second.value.empty()) {
      rows->push_back(written->second);
    }
  }
  return rows;
}

Status SerializableTransaction::write_rows(std::vector<StoredRow> rows) {
  if (reader_ != nullptr) {
    Statement update{statements_.update_rows};
    std::erase_if(rows, [&](const StoredRow& row) {
      written_rows_[row.key] = row;
      const bool is_update = row.version != 1 && !row.value.empty();
      if (is_update) {
        update.batch.push_back(encode_columns(row));
      }
      return is_update;
    });
    if (!update.batch.empty()) {
      queue_statement(std::move(update));
    }
  }
  return RowTransaction::write_rows(std::move(rows));
}

Status SerializableTransaction::check_incarnation(std::uint64_t incarnation) {
  if (reader_incarnation_.value_or(incarnation) != incarnation) {
    return Error{ErrorCode::storage, "two connections of the store reach different servers"};
  }
  reader_incarnation_ = incarnation;
  return {};
}

}  // namespace pullwire::sql
