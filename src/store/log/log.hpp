// A durable log in two files that take turns. journal/log-format.md gives the reasons.
#pragma once

#include "base/random.hpp"
#include "store/log/log_recovery.hpp"

namespace pullwire {

/// The active file holds a checkpoint and later commits. When most of it is obsolete, a new
/// checkpoint goes to the start of the other file. Not thread-safe.
class Log {
 public:
  /// Locks the directory, creates the log if there is none, replays it and makes it durable.
  /// After `salvage` was called, the recovered state is durable only with the next commit.
  static Result<Log> open(FileSystem& file_system, RandomSource& random,
                          const std::filesystem::path& path, const LogFormat& format,
                          const LogOptions& options, const ReplayCallback& replay,
                          const SalvageCallback& salvage = {});

  const UniqueId& get_id() const { return last_header_.log_id; }
  /// Returns what `open` found.
  const LogDescription& get_description() const { return description_; }
  /// Returns the format version of the active file.
  std::uint16_t get_version() const { return last_header_.version; }
  Directory& get_directory() const { return *log_.directory; }

  /// Makes `changes` durable, atomically. After a failure they may or may not be recovered, and
  /// the next commit replaces them. `write_state` encodes the state before `changes`, which takes
  /// about `state_size` bytes; it is called only when a checkpoint is due, or when the active file
  /// cannot grow. Fails if a file has been deleted or replaced.
  Status commit_changes(const FrameBody& changes, std::uint64_t state_size,
                        const std::function<void(FrameBody&)>& write_state);
  /// Writes a checkpoint in the current format version. After a failure the log must be closed.
  Status upgrade_format(const FrameBody& state);
  /// Returns whether the last `commit_changes` got as far as writing.
  bool has_written_changes() const { return has_written_changes_; }
  /// Returns whether the active file has lost durable frames. The next commit writes them again.
  Result<bool> is_cut_short();

  /// Allocates both files to `size`. From then on a commit needs no free space while the state, the
  /// changes and two more blocks fit into `size`.
  Status reserve_space(std::uint64_t size);

 private:
  Log(LogFiles log, const LogFormat& format, const LogOptions& options,
      const RecoveredLog& recovered)
      : log_(std::move(log)),
        version_(format.version),
        options_(options),
        active_index_(recovered.active_index),
        checkpoint_size_(recovered.checkpoint_size),
        last_header_(recovered.last_header),
        description_(recovered.description) {}

  Status make_recovery_durable(const RecoveredLog& recovered);
  /// Notices if the active file was truncated, in which case only a checkpoint can continue.
  Status check_active_size();
  Status allocate_commit(std::span<const ByteSpan> body);
  /// Allocates the holes that a sparse copy of the files has.
  Status allocate_holes();
  /// Changes no frame, so a commit can still be appended after a failure.
  Status prepare_checkpoint(std::span<const ByteSpan> body);
  Status write_commit(std::span<const ByteSpan> body);
  Status write_checkpoint(std::span<const ByteSpan> body);
  /// Also checks that the written frame is where the next `open` will look.
  Status write_changes(File& file, FrameHeader& header, std::span<const ByteSpan> body);
  Status erase_next_header();
  void preallocate_files();
  /// A seal only improves the detection of damage, so it is not synced and may fail.
  void write_seal();
  /// Returns whether the active file has another seal than the one that was written last, as after
  /// a backup was copied into it.
  bool is_overwritten() const;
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
  LogDescription description_;
  std::uint64_t reserved_size_ = 0;
  /// Both files had this size at the latest `reserve_space`. 0 after a truncation.
  std::uint64_t allocated_size_ = 0;
  /// Empty if the latest seal could not be written.
  std::optional<std::uint64_t> seal_offset_;
  /// The active file is damaged, or a checkpoint that failed may be on the disk all the same and
  /// would supersede anything appended to the active file.
  bool needs_checkpoint_ = false;
  bool has_written_changes_ = false;
  bool may_have_holes_ = true;
  /// Whether the retirement repeats the seal, which only a store that salvages makes use of.
  bool has_second_seal_ = false;
};

}  // namespace pullwire
