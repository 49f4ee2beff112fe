// Decides whether a file may be sent and deleted: it must be closed and unchanged.
#pragma once

#include "files/file_identity.hpp"

namespace pullwire::tool {

/// What was read from a regular file.
struct SourceState {
  FileVersion version;
  /// Standard input may start in the middle of its file.
  std::uint64_t start_offset = 0;
  Digest digest{};
  /// Whether only a probe can tell that the file is not the receiver's own copy.
  bool needs_probe = false;
  /// Whether that is because a reply was dropped, so that the receiver may not know probes.
  bool has_dropped_reply = false;
};

/// Some process has the file open for writing.
struct OpenForWriting : std::runtime_error {
  OpenForWriting() : runtime_error("a process has it open for writing") {}
};

/// Reads everything but the digest.
SourceState read_source_state(const UniqueDescriptor& file);
/// Throws OpenForWriting, or std::runtime_error if the kernel cannot tell.
void check_closed(const UniqueDescriptor& file);

/// Opens the directory of `path`. `root` is the directory in whose tree `path` was found, or empty.
/// No symbolic link below `root` is followed.
UniqueDescriptor open_parent_directory(const std::filesystem::path& root,
                                       const std::filesystem::path& path);
/// Syncs `file` and its name in `directory`, as far as the file system can. Otherwise a power loss
/// could put an older or an empty file in its place, which the next run would send.
void sync_source(const UniqueDescriptor& directory, const UniqueDescriptor& file);

/// Deletes the file that `state` describes. Returns false if `path` now has other content.
/// Throws as `check_closed` does unless `assumes_closed`, and std::runtime_error.
bool remove_source(const std::filesystem::path& root, const std::filesystem::path& path,
                   const SourceState& state, bool assumes_closed);
/// Syncs the directory from which `path` was removed. Throws std::system_error.
void sync_removal(const std::filesystem::path& root, const std::filesystem::path& path);

/// `remove_source` gives a file a hidden name first, or moves it into a staging directory, and a
/// kill can leave it there. Returns the path that such a file had, and any other `path` unchanged.
std::filesystem::path get_original_path(const std::filesystem::path& path);
/// Creates an empty staging directory in `directory`, and returns its random name.
std::string create_staging_directory(const UniqueDescriptor& directory);
bool is_staging_directory(const std::filesystem::path& path);
/// Moves a file back to its original path, if that is free. Returns where it is now.
std::filesystem::path restore_source(const std::filesystem::path& root,
                                     const std::filesystem::path& path);

}  // namespace pullwire::tool
