// Chooses the file for each block of one connection's retained messages.
#pragma once

#include "store/outbox/retained_file.hpp"
#include "store/outbox/retention_state.hpp"

namespace pullwire {

/// A file ends before these bounds on its messages, because it is evicted and read as a whole.
struct RetainedFileLimits {
  std::uint64_t size = 0;
  /// Between the first and the last outcome, in microseconds.
  std::uint64_t duration = 0;
};

/// Appends only to a file that it has created itself, so no file has an uncertain tail. After a
/// failed commit, the caller replaces it with a new writer.
class RetainedWriter {
 public:
  using Block = std::map<std::uint64_t, RetainedMessage>;

  /// Call it before the first block of a commit.
  void start_commit(const RetentionState& state);
  /// Appends `block` to the open file if it fits there, and returns whether it did.
  Result<bool> append_block(Directory& directory, const UniqueId& log_id, const Block& block,
                            const RetainedFileLimits& limits);
  /// Writes `block` to a new file, which becomes the open one.
  Status create_file(Directory& directory, const UniqueId& log_id, const Block& block,
                     std::uint64_t id);
  /// Returns the record of the open file.
  const RetainedFile& get_record() const { return record_; }

 private:
  Result<bool> write_block(Directory& directory, const UniqueId& log_id, const Block& block);

  /// Its size is 0 if no file is open.
  RetainedFile record_;
  /// Unlike `record_`, it keeps the sequences that no longer count.
  IntervalSet written_sequences_;
};

}  // namespace pullwire
