// Reads a log, and tells a torn tail from damage.
#pragma once

#include <functional>

#include "store/log/log_frame.hpp"
#include "store/log/log_types.hpp"

namespace pullwire {

/// Applies one frame's records to the store's state; a checkpoint first resets that state.
/// Calls `ByteReader::mark_invalid` on a malformed record.
using ReplayCallback = std::function<void(FrameKind kind, ByteReader& body)>;

/// Takes the place of a ReplayCallback for a range of the file that held confirmed frames and is
/// damaged. `bytes` begins where a frame of `kind` was, and ends early if the file does.
using SalvageCallback = std::function<void(FrameKind kind, const UniqueId& log_id, ByteSpan bytes)>;

/// Follows the name of the format in the name of a file that records a read error of an opening.
inline constexpr std::string_view kReadErrorInfix = ".unreadable.";

struct LogFiles {
  std::filesystem::path path;
  std::unique_ptr<Directory> directory;
  /// Null where a file does not exist.
  std::array<std::unique_ptr<File>, 2> files;
  DirectoryAccess access = DirectoryAccess::read_only;
};

struct RecoveredLog {
  LogDescription description;
  std::size_t active_index = 0;
  /// Where the active file's checkpoint ends.
  std::uint64_t checkpoint_size = 0;
  FrameHeader last_header;
  std::vector<std::byte> last_body;
  /// Whether the last frame is known to be durable.
  bool is_sealed = false;
};

Result<LogFiles> open_log_files(FileSystem& file_system, const std::filesystem::path& path,
                                const LogFormat& format, DirectoryAccess access);

/// Whether the creation of a log was ever completed in this directory.
Result<bool> has_log(const LogFiles& log);

/// Replays the newest intact checkpoint and the commits after it. Changes nothing.
/// A frame header that proves that more than that was once durable shows damage, which is
/// `corrupt_storage` unless `salvage` is set.
Result<RecoveredLog> recover_log(const LogFiles& log, const LogFormat& format,
                                 const ReplayCallback& replay, const SalvageCallback& salvage = {});

/// Like `recover_log`, for a log that another process may be writing.
Result<LogDescription> inspect_log(FileSystem& file_system, const std::filesystem::path& path,
                                   const LogFormat& format, const ReplayCallback& replay,
                                   const SalvageCallback& salvage = {});

}  // namespace pullwire
