// Receipts in a transaction that may be SERIALIZABLE.
#pragma once

#include <map>

#include "sql_transaction.hpp"

namespace pullwire::sql {

/// Runs `Dialect::begin_apply`. At that level a lookup takes a predicate lock on a whole index
/// page, so that the receipts of different connections conflict. The first `lock_rows` and
/// `read_rows` then run in a READ COMMITTED transaction before it. The serializable one locks and
/// updates each row by its version, which takes no predicate lock.
class SerializableTransaction : public RowTransaction {
 public:
  SerializableTransaction(const Dialect& dialect, Connection& connection, bool is_serializable);

  Status lock_rows(std::span<const std::string> keys) override;
  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override;
  Status write_rows(std::vector<StoredRow> rows) override;

 private:
  void queue_begin();
  /// Replaces the READ COMMITTED transaction that has read `rows`. Fails if a locked one changed.
  Status begin_with_locks(std::span<const StoredRow> rows);

  const Dialect& dialect_;
  bool is_serializable_;
  bool has_begun_ = false;
  std::vector<std::string> locked_keys_;
  /// Those that were read or written, by key. A deleted one has an empty value.
  std::map<std::string, StoredRow> known_rows_;
};

}  // namespace pullwire::sql
