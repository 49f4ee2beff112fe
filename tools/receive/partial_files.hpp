// Decodes messages into parts, and assembles those into files.
#pragma once

#include <filesystem>

#include "common/output.hpp"
#include "files/file_part.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::tool {

/// A message without a header is a whole file, named by its identifier.
struct IncomingPart : FilePart {
  std::uint64_t get_end() const { return offset + data.size(); }

  /// Names the partial file.
  std::string partial_name;
  /// "<stream id>-<sequence>"
  std::string message_id;
  /// Set if `send` may bring this file again in other messages.
  std::optional<UniqueId> history_key;
  /// In a last part: the same text at every hand-over of this file.
  std::string file_id;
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
  UniqueDescriptor open_for_reading(const IncomingPart& part) const;
  void remove_file(const IncomingPart& part) const;
  /// Makes the names of new files durable.
  void sync_directories() const;
  const UniqueDescriptor& get_directory() const { return directory_; }

 private:
  UniqueDescriptor directory_;
};

/// Deletes the partial files below `root` that were last written more than `age` ago.
void remove_old_partial_files(const std::filesystem::path& root, Duration age,
                              const Output& output);

}  // namespace pullwire::tool
