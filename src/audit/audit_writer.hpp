// Appends blocks to the files of an audit log, and keeps those within their size.
#pragma once

#include <deque>
#include <optional>

#include "audit/audit_format.hpp"

namespace pullwire {

Status validate_audit_options(const AuditOptions& options);

/// Not thread-safe.
class AuditWriter {
 public:
  /// Requires valid `options`. Locks the directory, and durably records that the log is open since
  /// `now`. If the disk takes no data, `write_blocks` retries that record.
  static Result<AuditWriter> open(FileSystem& file_system, const AuditOptions& options,
                                  SystemTime now);

  /// Numbers, writes and syncs `blocks`. After a failure, `blocks` holds those to pass again.
  /// If the open segment was moved or deleted, it continues at the configured path, and returns
  /// that error even if it writes all blocks.
  Status write_blocks(std::deque<AuditBlock>& blocks);

 private:
  struct Segment {
    std::uint64_t number = 0;
    /// With its index.
    std::uint64_t size = 0;
  };

  static Result<AuditWriter> recover_directory(FileSystem& file_system,
                                               const AuditOptions& options);
  Status reopen_directory();
  Status recover_segments();
  Status write_index(std::uint64_t number, const AuditSummary& summary);
  Status add_sealed_segment(std::uint64_t number);
  Status seal_segment();
  Status start_segment();
  /// Writes as many of `blocks` as the open segment holds.
  Status fill_segment(std::deque<AuditBlock>& blocks);

  FileSystem* file_system_ = nullptr;
  std::filesystem::path path_;
  /// Null after `reopen_directory` has failed.
  std::unique_ptr<Directory> directory_;
  std::uint64_t max_size_ = 0;
  std::uint64_t max_segment_size_ = 0;
  std::deque<Segment> sealed_segments_;
  std::uint64_t sealed_size_ = 0;
  std::uint64_t next_block_number_ = 0;
  /// Of the open segment, or of the next one while `file_` is null.
  std::uint64_t segment_number_ = 0;
  std::unique_ptr<File> file_;
  std::uint64_t synced_size_ = 0;
  AuditSummary summary_;
  std::optional<AuditBlock> unwritten_opening_block_;
};

}  // namespace pullwire
