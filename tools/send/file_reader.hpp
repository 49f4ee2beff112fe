// Turns one file, or standard input, into messages.
#pragma once

#include "send/input_queue.hpp"

namespace pullwire::tool {

struct OutgoingPart {
  SharedPayload payload;
  PartTag tag;
  std::uint64_t data_size = 0;
};

struct ReadOptions {
  std::size_t message_size = 0;
  /// The file is one message without a header.
  bool is_raw = false;
  /// Refuses a regular file that is open for writing.
  bool checks_closed = false;
};

/// Returns the message that tells the receiver to discard what it has of a file. `offset` is 0
/// for the attempt of an earlier run, which had `stream_id`, and otherwise the end of this run's
/// first part.
OutgoingPart make_abort_part(const UniqueId& transfer_id, const std::string& name, PartTag tag,
                             std::uint64_t offset = 0, const StreamId& stream_id = {});

/// The constructor and `read_part` throw std::runtime_error.
class FileReader {
 public:
  FileReader(const InputFile& input, const ReadOptions& options);

  /// Returns nothing if a pipe has too little input yet; wait for `get_descriptor` then.
  /// It also does so once at the end of a pipe, after which the caller must check for signals:
  /// the one that ended the writer would make the input incomplete. Before the first part of a
  /// regular file, it does so after each step of the read that determines the identifier.
  std::optional<OutgoingPart> read_part();
  int get_descriptor() const { return file_.get(); }

  /// Valid once the first part has been read, as is `get_first_tag`.
  const UniqueId& get_transfer_id() const { return part_.transfer_id; }
  /// The tag of the first of several parts.
  PartTag get_first_tag() const { return PartTag::from_part({.transfer_id = part_.transfer_id}); }
  /// Its digest is set once the last part has been read, or the first part of a regular file.
  const SourceState& get_state() const { return state_; }

 private:
  /// Returns false if it would block.
  bool fill_buffer();
  void check_unchanged() const;
  /// Adds the next block of a regular file to the digest of its identifier. Returns whether the
  /// identifier is set.
  bool hash_next_block();
  /// Compares the digests of the two reads, because a write through a memory mapping may change no
  /// time.
  void check_digest(std::uint64_t end_offset) const;

  /// Open until the file has been synced. Standard input has none.
  UniqueDescriptor directory_;
  UniqueDescriptor file_;
  bool is_raw_;
  SourceState state_;
  FilePart part_;
  DigestBuilder digest_;
  /// The first read of a regular file: its digest so far, its size so far, and its result.
  DigestBuilder first_read_;
  std::uint64_t hashed_size_ = 0;
  std::optional<Digest> expected_digest_;
  std::size_t header_size_;
  std::size_t capacity_;
  std::shared_ptr<std::byte[]> buffer_;
  std::size_t size_ = 0;
};

}  // namespace pullwire::tool
