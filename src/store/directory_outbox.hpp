// The durable outbox.
#pragma once

#include <memory>

#include "base/random.hpp"
#include "store/file_system.hpp"
#include "store/log_types.hpp"
#include "store/outbox_store.hpp"

namespace pullwire {

struct OpenedOutbox {
  /// Holds the directory's lock, and a reference to each payload that has no outcome yet.
  std::unique_ptr<OutboxStore> store;
  /// All of it is durable.
  RecoveredOutbox recovered;
  OutboxIdentity identity;
};

/// Opens or creates the outbox in `directory`. `file_system` must outlive the store.
/// Errors: `storage`, `storage_locked`, `corrupt_storage`.
Result<OpenedOutbox> open_directory_outbox(FileSystem& file_system, RandomSource& random,
                                           const std::filesystem::path& directory,
                                           const LogOptions& options = {});

/// Refuses `outbox` with `invalid_argument` if it has other names than `names`, and stores those
/// that it lacks. An empty `names.outbox_name` keeps the stored one. An outbox that was used
/// without a sender name keeps none: only a receiver can tell whose it is.
Status bind_outbox_names(OpenedOutbox& outbox, const OutboxNames& names);

struct OutboxInspection {
  LogDescription log;
  RecoveredOutbox connections;
};

/// Reads an outbox, even one in use, and changes nothing.
/// Returns `invalid_argument` if `directory` holds no outbox.
Result<OutboxInspection> inspect_outbox(FileSystem& file_system,
                                        const std::filesystem::path& directory);

}  // namespace pullwire
