// Counts what a store request would ask of a PostgreSQL server.
#pragma once

#include <set>

#include "pullwire/receipts.hpp"

namespace pullwire::sim {

struct StoreUsage {
  std::uint32_t round_trip_count = 0;
  std::uint32_t statement_count = 0;
  std::uint32_t locked_row_count = 0;
  std::uint32_t read_row_count = 0;
  std::uint32_t read_entry_count = 0;
  /// It includes log entries.
  std::uint32_t written_row_count = 0;
  /// The keys of the rows and logs whose locks it waits for, and of those that it then holds.
  std::set<std::string> awaited_keys;
  std::set<std::string> held_keys;
};

class MeteredStore final : public ReceiptStore {
 public:
  /// `inner` must have a LogTable. Adds to `usage`.
  MeteredStore(ReceiptStore& inner, StoreUsage& usage) : inner_(inner), usage_(usage) {}

  UniqueId get_id() const override { return inner_.get_id(); }
  bool is_durable() const override { return inner_.is_durable(); }
  bool is_shared() const override { return inner_.is_shared(); }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override;

 private:
  ReceiptStore& inner_;
  StoreUsage& usage_;
};

}  // namespace pullwire::sim
