// The decoded rows of one transaction, which are read and written in batches.
#pragma once

#include <functional>
#include <map>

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

/// References to rows stay valid until `write_changes`.
class RowCache {
 public:
  explicit RowCache(ReceiptTransaction& transaction) : transaction_(transaction) {}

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

 private:
  ReceiptTransaction& transaction_;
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
