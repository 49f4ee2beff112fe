#include "store/receipts/row_cache.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace pullwire {
namespace {

void fill_row(const StoredRow& stored, CachedRow& row) {
  std::optional<RowContent> content = decode_row(stored.key, stored);
  row.version = stored.version;
  row.is_damaged = !content;
  if (content) {
    row.content = std::move(*content);
  }
}

}  // namespace

CachedRow& RowCache::request_row(std::string key) {
  const auto [entry, is_new] = rows_.try_emplace(std::move(key));
  if (is_new) {
    requested_keys_.push_back(entry->first);
  }
  return entry->second;
}

CachedRow& RowCache::request_locked_row(std::string key) {
  locked_keys_.push_back(key);
  return request_row(std::move(key));
}

Status RowCache::load_rows() {
  if (!locked_keys_.empty()) {
    std::ranges::sort(locked_keys_);
    locked_keys_.erase(std::ranges::unique(locked_keys_).begin(), locked_keys_.end());
    if (Status status = transaction_.lock_rows(std::exchange(locked_keys_, {})); !status) {
      return status;
    }
  }
  if (requested_keys_.empty()) {
    return {};
  }
  const auto stored = transaction_.read_rows(requested_keys_);
  if (!stored) {
    return stored.error();
  }
  for (const StoredRow& row : *stored) {
    const auto found = rows_.find(row.key);
    if (found == rows_.end()) {
      return Error{ErrorCode::storage, "the receipt store's read_rows returned another key"};
    }
    fill_row(row, found->second);
  }
  requested_keys_.clear();
  return {};
}

void RowCache::create_row(std::string key, RowContent content) {
  rows_.try_emplace(std::move(key), CachedRow{.content = std::move(content), .is_changed = true});
}

CachedRow& RowCache::add_row(const StoredRow& row) {
  const auto [entry, is_new] = rows_.try_emplace(row.key);
  if (is_new) {
    fill_row(row, entry->second);
  }
  return entry->second;
}

Status RowCache::write_changes() {
  std::vector<StoredRow> changes;
  while (!rows_.empty()) {
    auto node = rows_.extract(rows_.begin());
    if (const CachedRow& row = node.mapped(); row.is_changed) {
      changes.push_back(encode_row(std::move(node.key()), row.version + 1, row.content));
    }
  }
  return changes.empty() ? Status() : transaction_.write_rows(std::move(changes));
}

Result<std::vector<std::vector<StoredRow>>> list_ranges(ReceiptTransaction& transaction,
                                                        std::span<const RowRange> ranges) {
  if (ranges.empty()) {
    return std::vector<std::vector<StoredRow>>();
  }
  auto rows = transaction.list_rows(ranges);
  if (rows && rows->size() != ranges.size()) {
    return Error{ErrorCode::storage,
                 fmt::format("the receipt store's list_rows returned {} results for {} ranges",
                             rows->size(), ranges.size())};
  }
  return rows;
}

Status run_transaction(ReceiptStore& store, TransactionKind kind,
                       const std::function<Status(ReceiptTransaction&, RowCache&)>& function) {
  const auto transaction = store.begin_transaction(kind);
  if (!transaction) {
    return transaction.error();
  }
  RowCache cache(**transaction);
  Status status = function(**transaction, cache);
  if (!status || kind == TransactionKind::read) {
    return status;
  }
  status = cache.write_changes();
  return status ? (*transaction)->commit() : status;
}

}  // namespace pullwire
