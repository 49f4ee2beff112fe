// Decides whether a file may be sent and deleted: it must be closed and unchanged.
#pragma once

#include "files/file_identity.hpp"

namespace pullwire::tool {

/// What was read from a regular file.
struct SourceState {
  FileVersion version;
  /// Whether a later write must change `version.change_time`, given its granularity.
  bool has_settled_time = false;
  /// Standard input may start in the middle of its file.
  std::uint64_t start_offset = 0;
  Digest digest{};
};

/// Some process has the file open for writing.
struct OpenForWriting : std::runtime_error {
  OpenForWriting() : runtime_error("a process has it open for writing") {}
};

/// Reads everything but the digest.
SourceState read_source_state(const UniqueDescriptor& file);
/// Reads the file again if its times cannot decide.
bool is_unchanged(const UniqueDescriptor& file, const SourceState& state);
/// Throws OpenForWriting, or std::runtime_error if the kernel cannot tell.
void check_closed(const UniqueDescriptor& file);

/// Deletes the file that `state` describes. Returns false if `path` now has other content.
/// Throws as `check_closed` does unless `assumes_closed`, and std::system_error.
bool remove_source(const std::filesystem::path& path, const SourceState& state,
                   bool assumes_closed);

/// `remove_source` gives a file a hidden name first, and a kill can leave it there.
/// Returns the path that such a file had, and any other `path` unchanged.
std::filesystem::path get_original_path(const std::filesystem::path& path);
/// Moves a file back to its original path, if that is free. Returns where it is now.
std::filesystem::path restore_source(const std::filesystem::path& path);

}  // namespace pullwire::tool
