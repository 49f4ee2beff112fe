// The receipt store behind ReceiptStore::in_memory.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/random.hpp"
#include "pullwire/receipts.hpp"

namespace pullwire {

struct VersionedValue {
  std::uint64_t version = 0;
  std::string value;
  bool operator==(const VersionedValue&) const = default;
};
/// By key.
using RowMap = std::map<std::string, VersionedValue, std::less<>>;

/// Returns the error of a write that does not replace the version before its own.
Error make_version_conflict(const StoredRow& row, std::uint64_t stored_version);

/// Runs one transaction at a time: a thread must end its transaction before it calls any method.
class MemoryReceiptStore : public ReceiptStore {
 public:
  /// A simulation sets `is_durable` and `is_shared` to model a disk or a database.
  explicit MemoryReceiptStore(const UniqueId& id, bool is_durable = false, bool is_shared = false)
      : id_(id), is_durable_(is_durable), is_shared_(is_shared) {}

  UniqueId get_id() const override { return id_; }
  bool is_durable() const override { return is_durable_; }
  bool is_shared() const override { return is_shared_; }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override;

  RowMap copy_rows() const;
  void restore_rows(RowMap rows);
  void set_incarnation(std::uint64_t incarnation);

 private:
  class Transaction;

  UniqueId id_;
  bool is_durable_;
  bool is_shared_;
  mutable std::mutex mutex_;
  RowMap rows_;
  std::uint64_t incarnation_ = 0;
};

/// Returns an empty store whose identifier is drawn from `random`.
std::shared_ptr<ReceiptStore> make_memory_receipts(RandomSource& random);

}  // namespace pullwire
