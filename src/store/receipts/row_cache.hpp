// The decoded rows of one transaction, which are read and written in batches.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "store/receipt_log/log_table.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {

struct CachedRow {
  template <typename Row>
  Row* find_content() {
    return std::get_if<Row>(&content);
  }
  /// Creates the row if it does not exist, and marks it to be written.
  template <typename Row>
  Row& change_content() {
    is_changed = true;
    return std::holds_alternative<Row>(content) ? std::get<Row>(content) : content.emplace<Row>();
  }
  void delete_content() {
    content = {};
    is_changed = version != 0;
  }

  RowContent content;
  /// As read.
  std::uint64_t version = 0;
  /// The row exists, but has no content.
  bool is_damaged = false;
  bool is_changed = false;
};

enum class LogAccess : std::uint8_t {
  /// `load_rows` adds the logged claims to each stream row, and recalls the streams of each locked
  /// connection. The first call that locks a row may commit what the transaction has done so far.
  resolve_checkouts,
  /// A stream row with a checkout may lack claims.
  none,
};

/// References to rows stay valid until `write_changes`.
class RowCache {
 public:
  RowCache(ReceiptTransaction& transaction, LogAccess log_access)
      : transaction_(transaction),
        resolves_checkouts_(log_access == LogAccess::resolve_checkouts &&
                            transaction.get_log_table() != nullptr) {}

  /// A row that was not requested before is filled by the next `load_rows`.
  CachedRow& request_row(std::string key);
  /// Like `request_row`, and locks the row before it is read.
  CachedRow& request_locked_row(std::string key);
  Status load_rows();
  /// Writes a row that is known not to exist, without reading it.
  void create_row(std::string key, RowContent content);
  /// Deletes a row that exists and was written only once, without reading it.
  void delete_immutable_row(std::string key) {
    rows_[std::move(key)] = {.version = 1, .is_changed = true};
  }
  /// Takes a row from `ReceiptTransaction::list_rows`.
  CachedRow& add_row(const StoredRow& row);
  /// Writes the changed rows and empties the cache.
  Status write_changes();

  // The rest is for the receipt log.

  ReceiptTransaction& get_transaction() const { return transaction_; }
  /// Locks the sorted `keys` at once, without a recall.
  Status lock_rows(std::span<const std::string> keys);
  /// Reads the distinct `keys` at once, as they are stored. A changed row keeps its content.
  Status read_rows(std::span<const std::string> keys);
  /// Call it before the connection row `key` is locked. Unless the row has one of the ownerships of
  /// these calls, it is neither locked nor recalled, so a former owner cannot delay the next one.
  void require_ownership(const std::string& key, const Ownership& ownership);
  /// A row with a required ownership counts as locked only once it has been read.
  bool is_locked(const std::string& key) const;
  /// Records that the recall of connection row `key` has failed with `would_block`.
  void mark_blocked(std::string key) { blocked_keys_.insert(std::move(key)); }
  /// Call it once `load_rows` has failed with `would_block`. Returns the keys of the rows at fault,
  /// and of all that it has tried to lock if that is no longer known.
  Result<std::set<std::string>> find_blocked_keys();
  /// Returns the keys of the cached stream rows whose checkouts a lock of this cache ends.
  std::vector<std::string> list_recallable_streams() const;
  /// The transaction holds the next index of this log, which therefore needs no recall.
  void set_own_log(const UniqueId& log_id) { own_log_id_ = log_id; }
  const std::optional<UniqueId>& get_own_log() const { return own_log_id_; }

 private:
  std::vector<RowCondition> make_conditions(const auto& keys) const;

  ReceiptTransaction& transaction_;
  const bool resolves_checkouts_;
  std::optional<UniqueId> own_log_id_;
  /// The locked keys, if it resolves checkouts.
  std::set<std::string> held_keys_;
  std::map<std::string, std::vector<Ownership>> required_ownerships_;
  std::set<std::string> blocked_keys_;
  std::map<std::string, CachedRow> rows_;
  std::vector<std::string> locked_keys_;
  std::vector<std::string> requested_keys_;
};

/// Calls `transaction.list_rows`, and checks the number of results.
Result<std::vector<std::vector<StoredRow>>> list_ranges(ReceiptTransaction& transaction,
                                                        std::span<const RowRange> ranges);

/// Runs `function` in a transaction. If it succeeds, writes its changes and commits.
Status run_transaction(ReceiptStore& store, TransactionKind kind,
                       const std::function<Status(ReceiptTransaction&, RowCache&)>& function);

}  // namespace pullwire
