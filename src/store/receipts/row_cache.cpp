#include "store/receipts/row_cache.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "store/receipt_log/log_replay.hpp"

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
  std::vector<std::string> locked_keys = std::exchange(locked_keys_, {});
  std::ranges::sort(locked_keys);
  locked_keys.erase(std::ranges::unique(locked_keys).begin(), locked_keys.end());
  const std::vector<std::string> keys = std::exchange(requested_keys_, {});
  const bool may_commit = held_keys_.empty() && !locked_keys.empty();
  Status status = lock_rows(locked_keys);
  status = status ? read_rows(keys) : status;
  return status && resolves_checkouts_ ? resolve_checkouts(*this, locked_keys, keys, may_commit)
                                       : status;
}

std::vector<RowCondition> RowCache::make_conditions(const auto& keys) const {
  std::vector<RowCondition> conditions;
  for (const std::string& key : keys) {
    const auto required = required_ownerships_.find(key);
    if (required == required_ownerships_.end()) {
      conditions.push_back({key});
      continue;
    }
    // The value of a connection row contains the bytes of its owner token.
    for (const Ownership& ownership : required->second) {
      const auto& token = ownership.owner_token.bytes;
      conditions.push_back({key, {token.begin(), token.end()}});
    }
  }
  return conditions;
}

Status RowCache::lock_rows(std::span<const std::string> keys) {
  if (resolves_checkouts_) {
    held_keys_.insert(keys.begin(), keys.end());
  }
  if (keys.empty() || required_ownerships_.empty()) {
    return keys.empty() ? Status() : transaction_.lock_rows(keys);
  }
  return transaction_.get_log_table()->lock_selected_rows(make_conditions(keys));
}

Result<std::set<std::string>> RowCache::find_blocked_keys() {
  if (!blocked_keys_.empty() || held_keys_.empty()) {
    return blocked_keys_;
  }
  const auto keys = transaction_.get_log_table()->list_locked_rows(make_conditions(held_keys_));
  if (!keys) {
    return keys.error();
  }
  return keys->empty() ? held_keys_ : std::set(keys->begin(), keys->end());
}

void RowCache::require_ownership(const std::string& key, const Ownership& ownership) {
  if (!resolves_checkouts_) {
    return;
  }
  if (auto& ownerships = required_ownerships_[key];
      std::ranges::count(ownerships, ownership) == 0) {
    ownerships.push_back(ownership);
  }
}

bool RowCache::is_locked(const std::string& key) const {
  const auto required = required_ownerships_.find(key);
  if (required == required_ownerships_.end()) {
    return held_keys_.contains(key);
  }
  const auto cached = rows_.find(key);
  const auto* row =
      cached != rows_.end() ? std::get_if<ConnectionRow>(&cached->second.content) : nullptr;
  return held_keys_.contains(key) && row != nullptr &&
         std::ranges::count(required->second, row->ownership) != 0;
}

Status RowCache::read_rows(std::span<const std::string> keys) {
  const auto stored = keys.empty() ? std::vector<StoredRow>() : transaction_.read_rows(keys);
  if (!stored) {
    return stored.error();
  }
  for (const std::string& key : keys) {
    if (CachedRow& row = rows_[key]; !row.is_changed) {
      row = {};
    }
  }
  for (const StoredRow& row : *stored) {
    const auto found = rows_.find(row.key);
    if (found == rows_.end()) {
      return Error{ErrorCode::storage, "the receipt store's read_rows returned another key"};
    }
    if (!found->second.is_changed) {
      fill_row(row, found->second);
    }
  }
  return {};
}

std::vector<std::string> RowCache::list_recallable_streams() const {
  std::vector<std::string> keys;
  for (const auto& [key, cached] : rows_) {
    const auto* row = std::get_if<StreamRow>(&cached.content);
    if (row != nullptr && row->checkout &&
        is_locked(make_row_key(RowKind::connection, row->checkout->connection))) {
      keys.push_back(key);
    }
  }
  return keys;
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
  RowCache cache(**transaction, LogAccess::resolve_checkouts);
  Status status = function(**transaction, cache);
  if (!status || kind == TransactionKind::read) {
    return status;
  }
  status = cache.write_changes();
  return status ? (*transaction)->commit() : status;
}

}  // namespace pullwire
