// Works out which files the messages in an outbox belong to.
#pragma once

#include "send/file_reader.hpp"
#include "send/source_key.hpp"

namespace pullwire::tool {

struct RecoveredFile {
  struct Part {
    MessageId id;
    std::uint64_t data_size = 0;
    /// Whether it is known to end the file.
    bool is_last = false;
  };
  struct Content {
    std::uint64_t size = 0;
    Digest digest{};
    /// Those of --header.
    std::vector<Header> headers;
    /// Whether it has kKeepExistingHeader.
    bool keeps_existing = false;
    /// That of its source, if the message states it.
    std::optional<std::int64_t> modification_time;
    /// Whether its tag is known to come from `make_legacy_transfer_id`.
    bool has_legacy_tag = false;
    /// Whether it has kRepeatHeader.
    bool is_repeat = false;
  };

  /// Whether its last part gets a completion.
  bool has_last_part() const { return !parts.empty() && parts.back().is_last; }
  /// Requires `has_last_part` and `has_stable_identity`.
  SourceKey make_source_key() const;

  /// Both are known only if a pending message has a file header.
  std::string name;
  UniqueId transfer_id;
  /// That of its latest message.
  std::optional<PartTag> tag;
  /// False for release 0.1.0, which set no tags and had random transfer identifiers.
  bool has_stable_identity = true;
  /// That of the parts before the last, if it is known.
  std::optional<std::uint64_t> identity;
  /// Known only if the last part is pending.
  std::optional<Content> content;
  /// The messages that will get a completion.
  std::vector<Part> parts;
  /// False if it is known that the outbox has not stored its last part.
  bool is_whole = true;
};

struct RecoveredFiles {
  std::vector<RecoveredFile> files;
  /// The messages of `files` are in this range.
  std::uint64_t first_sequence = 0;
  std::uint64_t next_sequence = 0;
  /// Set if the last of `files` was cut off. Once this is stored, later runs know that it was seen.
  std::optional<OutgoingPart> abort_part;
  /// The messages without an acknowledged outcome, for each other receiver name that has any.
  std::map<std::string, std::size_t> foreign_message_counts;
};

/// Returns what the messages for other names than `receiver_name` count against the outbox's size,
/// or 0 if there is no readable outbox.
std::uint64_t measure_foreign_usage(const std::filesystem::path& outbox,
                                    const std::string& receiver_name);

/// The outbox must be open, and have no connection yet.
RecoveredFiles read_recovered_files(const std::filesystem::path& outbox,
                                    const std::string& receiver_name);

}  // namespace pullwire::tool
