// The application's connection to the SQLite database that an aggregator shares with its standby.
#pragma once

#include <functional>
#include <memory>

#include "pullwire/sqlite.hpp"

namespace pullwire::lab {

class ClaimDatabase {
 public:
  /// `path` must have been opened with sqlite::open_receipt_store().
  static Result<ClaimDatabase> open(const std::filesystem::path& path);

  /// Writes `claims` in one transaction, in which it calls `apply_claim` with the index of each
  /// granted one. After an error nothing is known to be committed.
  Result<std::vector<ClaimResult>> commit_claims(
      std::span<const ReceiptClaim> claims, const std::function<void(std::size_t)>& apply_claim);

 private:
  Status execute_statement(const char* statement);

  std::shared_ptr<sqlite3> database_;
};

}  // namespace pullwire::lab
