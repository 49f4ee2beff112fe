// A file of retained messages: blocks at multiples of 4096 bytes, which are only appended. Each
// sequence occurs once in it, and the journal says which of them still count.
#pragma once

#include "store/outbox/outbox_block.hpp"

namespace pullwire {

inline constexpr std::string_view kRetainedSuffix = ".retained";

/// Durably appends `messages` to the file of `record`, and then adds them to `record`. Creates the
/// file, without syncing its directory entry, if `record.size` is 0. Returns false if the file is
/// missing or cut short.
Result<bool> append_retained_block(Directory& directory, const UniqueId& log_id,
                                   const std::map<std::uint64_t, RetainedMessage>& messages,
                                   RetainedFile& record);

/// Holds the headers and outcomes of a file's messages, and reads their payloads on demand.
class RetainedFileReader {
 public:
  /// A missing file has no messages, and neither has a block with two damaged copies of its
  /// records. With `skips_unreadable_blocks`, a read error counts as damage.
  static Result<RetainedFileReader> open(Directory& directory, const UniqueId& log_id,
                                         const RetainedFile& record, bool skips_unreadable_blocks);

  std::uint64_t get_id() const { return id_; }
  /// Returns whether it was opened with the present blocks of `record`.
  bool is_current(const RetainedFile& record) const {
    return id_ == record.id && recorded_size_ == record.size;
  }
  /// In sequence order. Their payload offsets count from the start of the file.
  const std::vector<RetainedHeader>& get_headers() const { return headers_; }
  Result<StoredMessage> read_message(const MessageHeader& header) const;

 private:
  /// Adds the block at `offset` from its first copy, and returns the offset of the next one.
  std::optional<std::uint64_t> read_block(const UniqueId& log_id, std::uint64_t offset);
  /// Adds each block from `offset` on that has an intact copy.
  Status salvage_blocks(const UniqueId& log_id, std::uint64_t offset);
  /// The offsets of `block` count from `offset`.
  void add_block(const Block& block, std::uint64_t offset);

  std::uint64_t id_ = 0;
  std::uint64_t recorded_size_ = 0;
  std::unique_ptr<File> file_;
  /// The part of `recorded_size_` that the file has.
  std::uint64_t size_ = 0;
  bool skips_unreadable_blocks_ = false;
  std::vector<RetainedHeader> headers_;
};

}  // namespace pullwire
