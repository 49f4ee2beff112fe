// Gives a store that runs one transaction at a time the LogTable that PostgreSQL has.
#pragma once

#include "pullwire/receipts.hpp"

namespace pullwire::sim {

/// Each entry is a row of the inner store, so that a backup has it too.
class LogStore final : public ReceiptStore {
 public:
  explicit LogStore(std::shared_ptr<ReceiptStore> inner) : inner_(std::move(inner)) {}

  UniqueId get_id() const override { return inner_->get_id(); }
  bool is_durable() const override { return inner_->is_durable(); }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override;

 private:
  std::shared_ptr<ReceiptStore> inner_;
};

/// If `store` is a LogStore, replaces each stream row of `rows` with the one that a reader gets.
void add_logged_claims(ReceiptStore& store, std::span<StoredRow> rows);

}  // namespace pullwire::sim
