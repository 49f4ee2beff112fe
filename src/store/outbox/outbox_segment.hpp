// An immutable file with consecutive messages of one connection.
#pragma once

#include "store/log/unreadable_blocks.hpp"
#include "store/outbox/outbox_block.hpp"

namespace pullwire {

std::string get_segment_name(std::uint64_t id);
/// Returns the id, if `name` is that of a segment file.
std::optional<std::uint64_t> parse_segment_name(std::string_view name);

/// Writes and syncs the file, but not its directory entry. `messages` must not be empty.
/// `streams` and `unfinished_sequence` describe the connection, and `snapshot` the whole outbox, in
/// case the journal is lost.
Result<StoredSegment> write_segment(Directory& directory, const UniqueId& log_id, std::uint64_t id,
                                    const std::string& connection_name,
                                    std::span<const StreamStart> streams,
                                    std::uint64_t unfinished_sequence,
                                    const StoredSnapshot& snapshot,
                                    std::span<const StoredMessage* const> messages);

/// Holds the headers of a segment's messages, and reads their payloads on demand.
class SegmentReader {
 public:
  /// If the file is missing, or both copies of its records are damaged, it has no messages.
  /// `skips_unreadable_blocks` is as in OutboxRead.
  static Result<SegmentReader> open(Directory& directory, const UniqueId& log_id, std::uint64_t id,
                                    bool skips_unreadable_blocks = false);

  std::uint64_t get_id() const { return id_; }
  const std::string& get_connection_name() const { return connection_name_; }
  const std::vector<StreamStart>& get_streams() const { return streams_; }
  std::uint64_t get_unfinished_sequence() const { return unfinished_sequence_; }
  const StoredSnapshot& get_snapshot() const { return snapshot_; }
  /// In sequence order.
  const std::vector<MessageHeader>& get_headers() const { return headers_; }
  /// Returns the record that `write_segment` returned.
  StoredSegment describe_segment() const;

  Result<StoredMessage> read_message(const MessageHeader& header) const;

 private:
  Status read_bytes(std::uint64_t offset, std::span<std::byte> output) const;
  Status read_records(const UniqueId& log_id);
  Result<std::vector<std::byte>> read_prefix(std::uint64_t max_size) const;

  std::uint64_t id_ = 0;
  std::unique_ptr<File> file_;
  std::uint64_t file_size_ = 0;
  /// Set if they are skipped.
  mutable std::optional<std::set<std::uint64_t>> unreadable_blocks_;
  std::uint64_t payload_offset_ = 0;
  std::string connection_name_;
  std::vector<StreamStart> streams_;
  std::uint64_t unfinished_sequence_ = 0;
  StoredSnapshot snapshot_;
  std::vector<MessageHeader> headers_;
};

}  // namespace pullwire
