#include "send/source_key.hpp"

namespace pullwire::tool {

UniqueId hash_content(std::uint64_t size, const Digest& digest) {
  return hash_fields({std::to_string(size), view_bytes(digest)});
}

std::uint64_t compute_last_identity(const UniqueId& transfer_id, const Digest& digest) {
  return PartTag::from_part({.transfer_id = transfer_id, .is_last = true, .digest = digest})
      .get_identity();
}

SourceKey make_source_key(std::string_view name, const SourceState& state) {
  return {compute_last_identity(make_transfer_id(name, state.version, state.digest), state.digest),
          hash_content(state.version.size, state.digest), state.version.modification_time};
}

std::optional<std::int64_t> truncate_to_second(std::optional<std::int64_t> time) {
  if (!time) {
    return std::nullopt;
  }
  return std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(*time)).count();
}

bool is_copy_of_source(const SourceKey& key, std::string_view name, const SourceState& state) {
  const FileVersion& version = state.version;
  if (!key.modification_time) {
    // Only a copy that keeps its times is created after its last modification.
    return (version.birth_time != 0 ? version.birth_time : version.change_time) >
               version.modification_time &&
           key.content_hash == hash_content(version.size, state.digest);
  }
  // An archive or a file system may drop digits of the fraction. A new file has a later time.
  if (version.modification_time > *key.modification_time ||
      truncate_to_second(version.modification_time) != truncate_to_second(key.modification_time)) {
    return false;
  }
  SourceState original_state = state;
  original_state.version.modification_time = *key.modification_time;
  const SourceKey original_key = make_source_key(name, original_state);
  return key.content_hash == original_key.content_hash &&
         (key.has_legacy_tag || key.tag_identity == original_key.tag_identity);
}

}  // namespace pullwire::tool
