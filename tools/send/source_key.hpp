// Recognises the source of a message of `send`, also after the source was copied.
#pragma once

#include "send/source_file.hpp"

namespace pullwire::tool {

/// What the last part of a file tells about its source.
struct SourceKey {
  /// That of the last part.
  std::uint64_t tag_identity = 0;
  /// The result of `hash_content`. Set if a copy can be recognised by its content.
  std::optional<UniqueId> content_hash;
  /// Release 0.2.0 did not state it for a raw file that it stored before its first attach.
  std::optional<std::int64_t> modification_time;
  /// Whether the tag comes from `make_legacy_transfer_id`, so that no copy has it.
  bool has_legacy_tag = false;
};

UniqueId hash_content(std::uint64_t size, const Digest& digest);
/// Returns the identity of the tag that the last part of a file gets.
std::uint64_t compute_last_identity(const UniqueId& transfer_id, const Digest& digest);
/// Returns the key of the file `name` with `state`.
SourceKey make_source_key(std::string_view name, const SourceState& state);

/// Returns the Unix second of `time`, which is in nanoseconds.
std::optional<std::int64_t> truncate_to_second(std::optional<std::int64_t> time);
/// Whether the file `name` with `state` is a copy of the source of `key`. With a legacy tag,
/// `name` is not compared.
bool is_copy_of_source(const SourceKey& key, std::string_view name, const SourceState& state);

}  // namespace pullwire::tool
