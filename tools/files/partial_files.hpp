// What both sinks share: decoding a message, assembling a file and reporting the result.
#pragma once

#include <filesystem>

#include "common/output.hpp"
#include "files/file_part.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::tool {

struct IncomingPart : FilePart {
  /// Names the partial file.
  std::string key;
  /// Without a header, the message is a whole file named by its identifier, and has no `digest`.
  bool has_header = false;
};

/// The result borrows the payload. Throws Rejection.
IncomingPart read_incoming_part(const Message& message);

/// One sender's incomplete files, in <root>/.partial/<sender name>/.
class PartialFiles {
 public:
  PartialFiles(const UniqueDescriptor& root, const std::string& sender_name);

  /// Writes `part`, without a sync, and returns the file.
  /// Returns no descriptor if the file lacks data before `part.offset`.
  UniqueDescriptor write_part(const IncomingPart& part) const;
  void remove_file(const std::string& key) const;
  const UniqueDescriptor& get_directory() const { return directory_; }

 private:
  UniqueDescriptor directory_;
};

Rejection make_missing_part_rejection(const FilePart& part);

/// Consumes `message`, and prints the file if `part` completes it.
void consume_part(Message& message, const IncomingPart& part, const Output& output);
void reject_part(Message& message, const Rejection& rejection, const Output& output);

}  // namespace pullwire::tool
