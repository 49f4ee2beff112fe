#include "serializable_transaction.hpp"

#include <algorithm>

namespace pullwire::sql {
namespace {

Row encode_columns(const StoredRow& row) {
  return {Blob{row.key}, make_value(row.version), Blob{row.value}};
}

}  // namespace

SerializableTransaction::SerializableTransaction(const Dialect& dialect, Connection& connection,
                                                 bool is_serializable)
    : RowTransaction(dialect, connection, {}),
      dialect_(dialect),
      is_serializable_(is_serializable) {
  if (is_serializable) {
    queue_statement({dialect.begin_write});
  } else {
    queue_begin();
  }
}

Status SerializableTransaction::lock_rows(std::span<const std::string> keys) {
  if (is_serializable_) {
    locked_keys_.assign(keys.begin(), keys.end());
  }
  return RowTransaction::lock_rows(keys);
}

Result<std::vector<StoredRow>> SerializableTransaction::read_rows(
    std::span<const std::string> keys) {
  const auto is_known = [&](const std::string& key) { return known_rows_.contains(key); };
  if (is_serializable_ && has_begun_ && std::ranges::all_of(keys, is_known)) {
    std::vector<StoredRow> rows;
    for (const std::string& key : keys) {
      if (const StoredRow& row = known_rows_.at(key); !row.value.empty()) {
        rows.push_back(row);
      }
    }
    return rows;
  }
  auto rows = RowTransaction::read_rows(keys);
  const Status status = rows && !has_begun_ ? begin_with_locks(*rows) : Status();
  return status ? rows : status.error();
}

Status SerializableTransaction::write_rows(std::vector<StoredRow> rows) {
  if (is_serializable_) {
    Statement update{dialect_.serializable.update_rows};
    std::erase_if(rows, [&](const StoredRow& row) {
      known_rows_[row.key] = row;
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

void SerializableTransaction::queue_begin() {
  for (const char* text : dialect_.begin_apply) {
    queue_statement({text});
  }
  has_begun_ = true;
}

Status SerializableTransaction::begin_with_locks(std::span<const StoredRow> rows) {
  for (const StoredRow& row : rows) {
    known_rows_[row.key] = row;
  }
  Statement lock{dialect_.serializable.lock_rows};
  for (const std::string& key : locked_keys_) {
    if (const auto found = known_rows_.find(key); found != known_rows_.end()) {
      lock.batch.push_back(encode_columns(found->second));
    }
  }
  queue_statement({"ROLLBACK"});
  queue_begin();
  if (!lock.batch.empty()) {
    queue_statement(std::move(lock));
  }
  queue_statement({dialect_.serializable.read_incarnation});
  const auto incarnations = run_statements();
  if (!incarnations) {
    return Error{ErrorCode::storage, incarnations.error().message};
  }
  return incarnations->at(0).at(0) == make_value(get_incarnation())
             ? Status()
             : Error{ErrorCode::storage, "pullwire_rows was replaced during a claim"};
}

}  // namespace pullwire::sql
