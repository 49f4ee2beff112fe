// A durable log in two files that take turns. journal/log-format.md gives the reasons.
#pragma once

#include "base/random.hpp"
#include "store/log_recovery.hpp"

namespace pullwire {

/// The active file holds a checkpoint and later commits. When most of it is obsolete, a new
/// checkpoint goes to the start of the other file. Not thread-safe.
class Log {
 public:
  /// Locks the directory, creates the log if there is none, replays it and makes it durable.
  static Result<Log> open(FileSystem& file_system, RandomSource& random,
                          const std::filesystem::path& path, const LogFormat& format,
                          const LogOptions& options, const ReplayCallback& replay);

  const UniqueId& get_id() const { return last_header_.log_id; }
  /// Returns the format version of the active file.
  std::uint16_t get_version() const { return last_header_.version; }
  Directory& get_directory() const { return *log_.directory; }

  /// Makes `changes` durable, atomically. After a failure they may or may not be recovered, and
  /// the next commit replaces them. `write_state` encodes the state before `changes`, which takes
  /// about `state_size` bytes; it is called only when a checkpoint is due.
  /// `state_size` may change only after a success.
  Status commit_changes(const FrameBody& changes, std::uint64_t state_size,
                        const std::function<void(FrameBody&)>& write_state);
  /// Writes a checkpoint in the current format version. After a failure the log must be closed.
  Status upgrade_format(const FrameBody& state) { return write_checkpoint(state, {}); }

 private:
  Log(LogFiles log, const LogFormat& format, const LogOptions& options,
      const RecoveredLog& recovered)
      : log_(std::move(log)),
        version_(format.version),
        options_(options),
        active_index_(recovered.active_index),
        checkpoint_size_(recovered.checkpoint_size),
        last_header_(recovered.last_header) {}

  Status make_recovery_durable(const RecoveredLog& recovered);
  Status write_checkpoint(const FrameBody& state, const FrameBody& changes);
  Status erase_next_header();
  void preallocate_files();
  /// A seal only improves the detection of damage, so it is not synced and may fail.
  void write_seal();
  FrameHeader make_header(FrameKind kind, std::uint64_t offset) const;
  File& get_active_file() const { return *log_.files[active_index_]; }
  File& get_spare_file() const { return *log_.files[1 - active_index_]; }

  LogFiles log_;
  /// Of new checkpoints. Commits keep the version of theirs.
  std::uint16_t version_;
  LogOptions options_;
  std::size_t active_index_;
  std::uint64_t checkpoint_size_;
  /// Of the last durable frame.
  FrameHeader last_header_;
};

}  // namespace pullwire
