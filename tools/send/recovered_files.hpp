// Works out which files the messages in an outbox belong to.
#pragma once

#include "send/file_reader.hpp"

namespace pullwire::tool {

struct RecoveredFile {
  struct Part {
    std::uint64_t sequence = 0;
    std::uint64_t data_size = 0;
  };

  /// Both are known only if a pending message has a file header.
  std::string name;
  UniqueId transfer_id;
  /// That of its latest message.
  std::optional<PartTag> tag;
  /// The messages that will get a completion.
  std::vector<Part> parts;
  /// Whether the outbox has stored its last part.
  bool is_whole = true;
};

struct RecoveredFiles {
  std::vector<RecoveredFile> files;
  /// Set if the last of `files` was cut off. Once this is stored, later runs know that it was seen.
  std::optional<OutgoingPart> abort_part;
  /// The messages without an acknowledged outcome, for each other receiver name that has any.
  std::map<std::string, std::size_t> foreign_message_counts;
};

/// The outbox must be open, and have no connection yet.
RecoveredFiles read_recovered_files(const std::filesystem::path& outbox,
                                    const std::string& receiver_name);

}  // namespace pullwire::tool
