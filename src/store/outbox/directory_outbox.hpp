// The durable outbox: a journal that all connections share, and segment files for their backlogs.
// journal/outbox-segments.md gives the reasons.
#pragma once

#include <memory>

#include "base/random.hpp"
#include "store/log/file_system.hpp"
#include "store/log/log_types.hpp"
#include "store/outbox/outbox_store.hpp"

namespace pullwire {

inline constexpr std::uint64_t kMaxSegmentCharge = 8_MiB;

/// Returns the charge at which a connection's messages move from the journal to a segment. A
/// message that is held keeps its whole segment, which must be a small part of `Outbox::max_size`.
constexpr std::uint64_t choose_segment_charge(std::uint64_t max_outbox_size) {
  return std::min(kMaxSegmentCharge, max_outbox_size / 8);
}

struct OpenedOutbox {
  /// Holds the directory's lock, and a reference to each payload that is in the journal.
  std::unique_ptr<OutboxStore> store;
  /// All of it is durable.
  RecoveredOutbox recovered;
  OutboxIdentity identity;
};

/// Opens or creates the outbox in `directory`. `file_system` must outlive the store.
/// Errors: `storage`, `storage_locked`, `corrupt_storage`.
Result<OpenedOutbox> open_directory_outbox(FileSystem& file_system, RandomSource& random,
                                           const std::filesystem::path& directory,
                                           const LogOptions& options = {},
                                           std::uint64_t segment_charge = kMaxSegmentCharge);

/// Refuses `outbox` with `invalid_argument` if it has other names than `names`, and stores those
/// that it lacks. An empty `names.outbox_name` keeps the stored one. An outbox that was used
/// without a sender name keeps none: only a receiver can tell whose it is.
Status bind_outbox_names(OpenedOutbox& outbox, const OutboxNames& names);

class OutboxReader;

struct OutboxInspection {
  LogDescription log;
  RecoveredOutbox recovered;
  OutboxNames names;
  /// Reads the messages; see outbox_reader.hpp. Those that a running sender has deleted since the
  /// inspection read as lost.
  std::shared_ptr<OutboxReader> reader;
};

/// Reads an outbox, even one that is in use or damaged, and changes nothing.
/// Returns `invalid_argument` if `directory` holds no outbox.
Result<OutboxInspection> inspect_outbox(FileSystem& file_system,
                                        const std::filesystem::path& directory);

}  // namespace pullwire
