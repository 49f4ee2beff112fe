// Decodes messages into parts, and assembles those into files.
#pragma once

#include <filesystem>

#include "common/output.hpp"
#include "files/file_part.hpp"
#include "files/reserved_headers.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::tool {

/// How the file history and a program know a file.
struct FileKeys {
  UniqueId history_key;
  std::string file_id;
};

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
  /// In a last part: the keys that the file had if a release before 0.3.0 has sent it.
  std::optional<FileKeys> legacy_keys;
  std::optional<SourceAttributes> source;
  /// Whether it has kKeepExistingHeader.
  bool keeps_existing = false;
  /// Whether it has kRepeatHeader.
  bool has_repeat_header = false;
  /// The value of kProbeHeader in an abort part, or empty.
  std::string probe_name;
  /// Whether this receiver has had the message before.
  bool is_retry = false;
};

/// The result borrows the payload. Throws Rejection.
IncomingPart read_incoming_part(const Message& message);

/// One sender's incomplete files, in <root>/.partial/<sender name>/.
class PartialFiles {
 public:
  /// `root` must outlive it.
  PartialFiles(const UniqueDescriptor& root, const std::string& sender_name);

  /// Writes `part`, without a sync, and returns the file.
  /// Returns no descriptor if the file lacks data before `part.offset`.
  UniqueDescriptor write_part(const IncomingPart& part) const;
  UniqueDescriptor open_for_reading(const IncomingPart& part) const;
  /// Restarts the file's --partial-timeout.
  void renew_file(const IncomingPart& part) const;
  /// Durably records that the file is being copied to its directory, so that the copy can be found
  /// after a crash, unless the disk is full. Returns the hidden name that the copy must have.
  std::string record_copy(const IncomingPart& part) const;
  /// Also deletes a recorded copy.
  void remove_file(const IncomingPart& part) const;
  /// Returns the name of the file whose parts have the identity of `tag`, or an empty one.
  std::string find_file(std::uint64_t tag) const;
  /// Makes the names of new files durable.
  void sync_directories() const;
  const UniqueDescriptor& get_directory() const { return directory_; }

 private:
  const UniqueDescriptor& root_;
  std::string sender_name_;
  UniqueDescriptor directory_;
};

/// Whether the partial files below `root` have no room for one more part of the largest size.
bool is_spool_full(const std::filesystem::path& root);

/// After a failure, the file stays until `remove_old_partial_files` deletes it.
void remove_partial_file(const std::filesystem::path& root, const std::string& sender_name,
                         const std::string& partial_name);

/// Deletes the partial files and hidden copies below `root` that were last written more than `age`
/// ago.
void remove_old_partial_files(const std::filesystem::path& root, Duration age,
                              const Output& output);

}  // namespace pullwire::tool
