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
  /// the one that ended the writer would make the input incomplete. Before the last part of a
  /// regular file, it does so after each step of a second read.
  std::optional<OutgoingPart> read_part();
  int get_descriptor() const { return file_.get(); }

  const UniqueId& get_transfer_id() const { return part_.transfer_id; }
  /// The tag of the first of several parts.
  PartTag get_first_tag() const { return PartTag::from_part({.transfer_id = part_.transfer_id}); }
  /// Its digest is set once the last part has been read.
  const SourceState& get_state() const { return state_; }

 private:
  /// Returns false if it would block.
  bool fill_buffer();
  void check_unchanged() const;
  /// Reads the next block of a regular file again, because a write through a memory mapping may
  /// change no time. Returns whether the whole content has been verified.
  bool verify_next_block();

  /// Open until the file has been synced. Standard input has none.
  UniqueDescriptor directory_;
  UniqueDescriptor file_;
  bool is_raw_;
  SourceState state_;
  FilePart part_;
  DigestBuilder digest_;
  DigestBuilder verification_digest_;
  /// How much has been read again. Set once `part_.digest` is.
  std::optional<std::uint64_t> verified_size_;
  std::size_t header_size_;
  std::size_t capacity_;
  std::shared_ptr<std::byte[]> buffer_;
  std::size_t size_ = 0;
};

}  // namespace pullwire::tool
