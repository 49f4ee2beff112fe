// Receipts in a transaction that may be SERIALIZABLE.
#pragma once

#include <map>

#include "sql_receipt_store.hpp"
#include "sql_transaction.hpp"

namespace pullwire::sql {

/// At that level a lookup takes a predicate lock on a whole index page, so that the receipts of
/// different connections conflict. This class then reads through another connection, and locks and
/// updates each row by its version, which takes no predicate lock.
class SerializableTransaction : public RowTransaction {
 public:
  /// `reader` is null at any other level.
  SerializableTransaction(const Dialect& dialect, Connection& connection, ConsumerStore* reader)
      : RowTransaction(dialect, connection, {}),
        statements_(dialect.serializable),
        reader_(reader) {}

  Status lock_rows(std::span<const std::string> keys) override;
  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override;
  Status write_rows(std::vector<StoredRow> rows) override;
  std::uint64_t get_incarnation() const override {
    return reader_incarnation_.value_or(RowTransaction::get_incarnation());
  }

 private:
  /// Fails if an earlier call had another `incarnation`.
  Status check_incarnation(std::uint64_t incarnation);

  const SerializableStatements& statements_;
  ConsumerStore* reader_;
  std::optional<std::uint64_t> reader_incarnation_;
  /// By key.
  std::map<std::string, StoredRow> written_rows_;
};

}  // namespace pullwire::sql
