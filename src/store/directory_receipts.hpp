// The receipt store behind ReceiptStore::in_directory.
#pragma once

#include <map>
#include <memory>

#include "base/random.hpp"
#include "pullwire/receipts.hpp"
#include "store/file_system.hpp"
#include "store/log_types.hpp"

namespace pullwire {

/// Opens or creates the receipt store in `directory`. `file_system` must outlive the store.
/// Errors: `storage`, `storage_locked`, `corrupt_storage`.
Result<std::shared_ptr<ReceiptStore>> open_directory_receipts(
    FileSystem& file_system, RandomSource& random, const std::filesystem::path& directory,
    const LogOptions& options = {});

struct ReceiptInspection {
  /// `log.log_id` is the store's identifier.
  LogDescription log;
  /// By sender name, each sorted by stream identifier and sequence.
  std::map<std::string, std::vector<Receipt>> senders;
};

/// Reads a receipt store, even one in use, and changes nothing.
/// Returns `invalid_argument` if `directory` holds no receipt store.
Result<ReceiptInspection> inspect_receipts(FileSystem& file_system,
                                           const std::filesystem::path& directory);

}  // namespace pullwire
