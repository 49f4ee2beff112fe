// The receipt store behind ReceiptStore::in_directory.
#pragma once

#include <map>
#include <memory>

#include "base/random.hpp"
#include "store/log/file_system.hpp"
#include "store/log/log_types.hpp"
#include "store/receipts/stream_receipts.hpp"

namespace pullwire {

/// Above the number of streams that a receiver with the default `max_connections` writes at a time.
inline constexpr std::size_t kMaxLoggedRowCount = 24576;

/// Opens or creates the receipt store in `directory`. `file_system` must outlive the store.
/// Rows beyond `max_logged_row_count` leave the log and the memory.
/// Errors: `storage`, `storage_locked`, `corrupt_storage`.
Result<std::shared_ptr<ReceiptStore>> open_directory_receipts(
    FileSystem& file_system, RandomSource& random, const std::filesystem::path& directory,
    const LogOptions& options = {}, std::size_t max_logged_row_count = kMaxLoggedRowCount);

struct ReceiptInspection {
  /// `log.log_id` is the store's identifier.
  LogDescription log;
  /// By sender name, as they are after a migration.
  std::map<std::string, std::map<StreamId, StreamReceipts>> senders;
};

/// Reads a receipt store, even one in use, and changes nothing.
/// Returns `invalid_argument` if `directory` holds no receipt store.
Result<ReceiptInspection> inspect_receipts(FileSystem& file_system,
                                           const std::filesystem::path& directory);

}  // namespace pullwire
