#include "lab/load/claim_database.hpp"

#include <fmt/format.h>
#include <sqlite3.h>

namespace pullwire::lab {

Result<ClaimDatabase> ClaimDatabase::open(const std::filesystem::path& path) {
  sqlite3* handle = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &handle, SQLITE_OPEN_READWRITE, nullptr);
  ClaimDatabase database;
  database.database_.reset(handle, sqlite3_close);
  if (code != SQLITE_OK) {
    return Error{ErrorCode::storage,
                 fmt::format("cannot open {}: {}", path.string(), sqlite3_errstr(code))};
  }
  const Status status =
      database.execute_statement("PRAGMA busy_timeout = 5000; PRAGMA synchronous = FULL");
  if (!status) {
    return status.error();
  }
  return database;
}

Result<std::vector<ClaimResult>> ClaimDatabase::commit_claims(
    std::span<const ReceiptClaim> claims, const std::function<void(std::size_t)>& apply_claim) {
  if (const Status begun = execute_statement("BEGIN IMMEDIATE"); !begun) {
    return begun.error();
  }
  auto results = sqlite::claim_receipts(database_.get(), claims);
  for (std::size_t index = 0; results && index < claims.size(); ++index) {
    if ((*results)[index] == ClaimResult::granted) {
      apply_claim(index);
    }
  }
  const Status status = results ? execute_statement("COMMIT") : results.error();
  if (!status) {
    // Fails only if SQLite has already rolled back.
    static_cast<void>(execute_statement("ROLLBACK"));
    return status.error();
  }
  return results;
}

Status ClaimDatabase::execute_statement(const char* statement) {
  if (sqlite3_exec(database_.get(), statement, nullptr, nullptr, nullptr) != SQLITE_OK) {
    return Error{ErrorCode::storage,
                 fmt::format("{} failed: {}", statement, sqlite3_errmsg(database_.get()))};
  }
  return {};
}

}  // namespace pullwire::lab
