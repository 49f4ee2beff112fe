// The receipt store behind ReceiptStore::in_memory.
#pragma once

#include <memory>

#include "base/random.hpp"
#include "store/backends/decoded_streams.hpp"

namespace pullwire {

/// Runs one transaction at a time: a thread must end its transaction before it calls any method.
class MemoryReceiptStore final : public ReceiptStore {
 public:
  /// A simulation sets `is_durable` and `is_shared` to model a disk or a database.
  explicit MemoryReceiptStore(const UniqueId& id, bool is_durable = false, bool is_shared = false)
      : id_(id), is_durable_(is_durable), is_shared_(is_shared) {}

  UniqueId get_id() const override { return id_; }
  bool is_durable() const override { return is_durable_; }
  bool is_shared() const override { return is_shared_; }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override;
  MemoryReceiptStore* get_memory_store() override { return this; }

  /// For a write to one stream, which needs no transaction and runs beside others of its kind.
  DecodedStreams& get_decoded_streams() { return streams_; }
  /// The caller holds a lock of `get_decoded_streams()`.
  std::uint64_t get_incarnation() const { return incarnation_; }

  RowMap copy_rows() const;
  void restore_rows(RowMap rows);
  void set_incarnation(std::uint64_t incarnation);

 private:
  class Transaction;

  UniqueId id_;
  bool is_durable_;
  bool is_shared_;
  RowMap rows_;
  std::uint64_t incarnation_ = 0;
  /// Also guards the two members above.
  mutable DecodedStreams streams_{rows_};
};

/// Returns an empty store whose identifier is drawn from `random`.
std::shared_ptr<ReceiptStore> make_memory_receipts(RandomSource& random);

}  // namespace pullwire
