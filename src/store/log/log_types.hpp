// Settings and description of the log that both directory stores use.
#pragma once

#include <cstdint>

#include "pullwire/types.hpp"

namespace pullwire {

struct LogOptions {
  /// No checkpoint is written before the active file holds this many bytes. Opening extends
  /// both files to a quarter more.
  std::uint64_t min_checkpoint_offset = 1_MiB;
  /// A retired file is truncated to this size, or to that of `Log::reserve_space`. Overwriting its
  /// blocks is faster than growing it.
  std::uint64_t retained_file_size = 16_MiB;
};

/// What recovery found.
struct LogDescription {
  /// Of the active file.
  std::uint32_t format_version = 0;
  /// Drawn when the log was created.
  UniqueId log_id;
  /// Counts checkpoints, from 1.
  std::uint64_t generation = 0;
  /// The checkpoint and the commits after it.
  std::uint64_t frame_count = 0;
  /// The size of both files.
  std::uint64_t disk_bytes = 0;
  /// Whether an incomplete commit, which was never confirmed, follows the last frame.
  bool has_torn_tail = false;
  /// Whether a log of an earlier format lacks its seal, so that a truncation would look the same as
  /// a crash. Only set for a store that salvages.
  bool may_be_cut = false;
  /// Describes each damaged part. Only a store that salvages them opens with any.
  std::vector<std::string> damage;
};

}  // namespace pullwire
