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

/// Returns the message that tells the receiver to discard what it has of a file.
OutgoingPart make_abort_part(const UniqueId& transfer_id, const std::string& name, PartTag tag);

/// The constructor and `read_part` throw std::runtime_error.
class FileReader {
 public:
  FileReader(const InputFile& input, const ReadOptions& options);

  /// Returns nothing if a pipe has too little input yet; wait for `get_descriptor` then.
  /// It also does so once at the end of a pipe, after which the caller must check for signals:
  /// the one that ended the writer would make the input incomplete.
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

  UniqueDescriptor file_;
  bool is_raw_;
  SourceState state_;
  FilePart part_;
  DigestBuilder digest_;
  std::size_t header_size_;
  std::size_t capacity_;
  std::shared_ptr<std::byte[]> buffer_;
  std::size_t size_ = 0;
};

}  // namespace pullwire::tool
