// An aggregator that applies each message exactly once, to any SQL database.
#pragma once

#include <pullwire/pullwire.hpp>
#include <pullwire/transaction.hpp>

/// The application's own connection to the database that holds the receipts.
class Ledger {
 public:
  virtual ~Ledger() = default;
  virtual pullwire::Result<std::shared_ptr<pullwire::ReceiptStore>> open_receipt_store() = 0;
  /// Connects and creates the ledger table first, if needed.
  virtual pullwire::Status begin_transaction() = 0;
  virtual pullwire::Result<std::vector<pullwire::ClaimResult>> claim_receipts(
      std::span<const pullwire::ReceiptClaim> claims) = 0;
  virtual pullwire::Status insert_rows(std::span<const pullwire::Message* const> messages) = 0;
  virtual pullwire::Status commit_transaction() = 0;
  /// Closes the connection, which rolls back its transaction.
  virtual void close_connection() = 0;
};

using LedgerFactory = std::unique_ptr<Ledger> (*)(const std::string& database);

/// Runs until SIGINT or SIGTERM, and returns the exit status.
int run_aggregator(std::span<char*> arguments, LedgerFactory make_ledger);
