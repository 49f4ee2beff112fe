#include "store/log_recovery.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "store/crc32c.hpp"

namespace pullwire {
namespace {

/// A generation and an offset in its file.
using LogPosition = std::pair<std::uint64_t, std::uint64_t>;

/// Returns the offset before which everything was durable when the frame was written. `block`
/// begins with `header`. A seal that points past `file_size` proves nothing more than its own
/// offset: a reader that took the size first, as tar(1) does, sees one in a healthy log that is
/// growing.
std::uint64_t get_proven_offset(const FrameHeader& header, ByteSpan block,
                                std::uint64_t file_size) {
  ByteReader reader(block.subspan(sizeof(header)));
  const ByteSpan body = reader.read_bytes(sizeof(std::uint64_t));
  const bool has_offset = header.kind == FrameKind::seal && header.body_size == body.size() &&
                          reader.is_valid() && extend_crc32c(0, body) == header.body_checksum;
  const auto offset = ByteReader(body).read_fixed<std::uint64_t>();
  return has_offset && offset <= file_size ? offset : header.offset;
}

/// Keeps the first I/O error, after which every frame reads as absent.
class LogReader {
 public:
  LogReader(const LogFiles& log, const LogFormat& format, const ReplayCallback& replay)
      : log_(log), format_(format), replay_(replay) {}

  Result<RecoveredLog> recover() {
    const Status status = replay_log();
    if (!io_status_ || !status) {
      return io_status_ ? status.error() : io_status_.error();
    }
    return std::move(result_);
  }

 private:
  Status replay_log() {
    if (Status status = read_first_headers(); !status) {
      return status;
    }
    // The scan comes first, so that what a concurrent writer appends is not taken for damage.
    const std::array proven{find_proven_position(0), find_proven_position(1)};
    if (!read_checkpoint()) {
      return describe_damage(0, "and its counterpart hold no intact checkpoint");
    }
    if (Status status = replay_frames(); !status) {
      return status;
    }
    const FrameHeader& last = result_.last_header;
    const std::uint64_t end_offset = last.get_next_offset();
    const LogPosition durable = std::max(proven[0], proven[1]);
    if (durable.first > last.generation) {
      return describe_damage(
          1 - result_.active_index,
          fmt::format("has lost its checkpoint of generation {}", durable.first));
    }
    if (durable > LogPosition(last.generation, end_offset)) {
      return describe_damage(
          result_.active_index,
          fmt::format("is damaged at offset {}, and holds confirmed data up to offset {}",
                      end_offset, durable.second));
    }
    result_.is_sealed = durable >= LogPosition(last.generation, last.get_end_offset());
    return {};
  }

  Status read_first_headers() {
    std::optional<UniqueId> log_id;
    for (std::size_t index = 0; index < 2; ++index) {
      if (!log_.files[index]) {
        return describe_damage(index, "is missing");
      }
      const Result<std::uint64_t> size = log_.files[index]->get_size();
      if (!size) {
        return size.error();
      }
      file_sizes_[index] = *size;
      const std::optional<FrameHeader>& header = first_headers_[index] = read_header(index, 0);
      if (!header) {
        continue;
      }
      if (header->magic != format_.magic || header->log_id != log_id.value_or(header->log_id)) {
        return describe_damage(index, "belongs to another store");
      }
      if (header->version == 0 || header->version > format_.version) {
        return describe_damage(index, fmt::format("has format version {}; this build reads 1 to {}",
                                                  header->version, format_.version));
      }
      log_id = header->log_id;
    }
    result_.description = {.log_id = log_id.value_or(UniqueId()),
                           .disk_bytes = file_sizes_[0] + file_sizes_[1]};
    return {};
  }

  /// Every frame but a checkpoint is written only after all before it is durable. Returns the
  /// latest position that such a frame in one file proves.
  LogPosition find_proven_position(std::size_t index) {
    constexpr std::uint64_t kChunkSize = 64 * kLogBlockSize;
    LogPosition latest;
    std::vector<std::byte> chunk;
    for (std::uint64_t start = 0; read_range(index, start, kChunkSize, chunk);
         start += kChunkSize) {
      for (std::uint64_t offset = 0; offset < chunk.size(); offset += kLogBlockSize) {
        const ByteSpan block = ByteSpan(chunk).subspan(offset);
        const auto header = parse_frame_header(block, start + offset);
        if (header && header->log_id == result_.description.log_id &&
            header->kind != FrameKind::checkpoint) {
          latest = std::max(
              latest, {header->generation, get_proven_offset(*header, block, file_sizes_[index])});
        }
      }
    }
    return latest;
  }

  bool read_checkpoint() {
    const auto get_generation = [this](std::size_t index) {
      return first_headers_[index].value_or(FrameHeader()).generation;
    };
    const std::size_t newer_index = get_generation(1) > get_generation(0) ? 1 : 0;
    for (const std::size_t index : {newer_index, 1 - newer_index}) {
      const std::optional<FrameHeader>& header = first_headers_[index];
      if (header && header->kind == FrameKind::checkpoint) {
        result_.active_index = index;
        result_.description.generation = header->generation;
        if (read_frame(*header)) {
          result_.description.format_version = header->version;
          result_.checkpoint_size = header->get_frame_size();
          return true;
        }
        result_.description.has_torn_tail = true;
      }
    }
    return false;
  }

  Status replay_frames() {
    while (true) {
      const FrameHeader last = result_.last_header;
      ByteReader body(result_.last_body);
      replay_(last.kind, body);
      if (!body.is_valid()) {
        return describe_damage(result_.active_index,
                               fmt::format("has a malformed record at offset {}", last.offset));
      }
      ++result_.description.frame_count;
      const auto next = read_header(result_.active_index, last.get_next_offset());
      if (!next || next->log_id != last.log_id || next->generation != last.generation) {
        return {};
      }
      if (next->kind != FrameKind::commit || !read_frame(*next)) {
        result_.description.has_torn_tail |= next->kind == FrameKind::commit;
        return {};
      }
    }
  }

  /// Makes the frame the last one, if its body is intact.
  bool read_frame(const FrameHeader& header) {
    std::vector<std::byte> body;
    read_range(result_.active_index, header.offset + sizeof(header), header.body_size, body);
    if (body.size() != header.body_size || extend_crc32c(0, body) != header.body_checksum) {
      return false;
    }
    result_.last_header = header;
    result_.last_body = std::move(body);
    return true;
  }

  std::optional<FrameHeader> read_header(std::size_t index, std::uint64_t offset) {
    std::vector<std::byte> bytes;
    read_range(index, offset, sizeof(FrameHeader), bytes);
    return parse_frame_header(bytes, offset);
  }

  /// Reads up to `max_size` bytes, and returns whether there were any.
  bool read_range(std::size_t index, std::uint64_t offset, std::uint64_t max_size,
                  std::vector<std::byte>& output) {
    output.clear();
    if (io_status_ && offset < file_sizes_[index]) {
      output.resize(std::min(max_size, file_sizes_[index] - offset));
      io_status_ = log_.files[index]->read_bytes(offset, output);
    }
    return !output.empty();
  }

  Error describe_damage(std::size_t index, std::string_view predicate) const {
    const std::filesystem::path path = log_.path / format_.get_file_name(index);
    return {ErrorCode::corrupt_storage, fmt::format("{} {}", path.string(), predicate)};
  }

  const LogFiles& log_;
  const LogFormat& format_;
  const ReplayCallback& replay_;
  std::array<std::uint64_t, 2> file_sizes_{};
  std::array<std::optional<FrameHeader>, 2> first_headers_;
  Status io_status_;
  RecoveredLog result_;
};

}  // namespace

Result<LogFiles> open_log_files(FileSystem& file_system, const std::filesystem::path& path,
                                const LogFormat& format, DirectoryAccess access) {
  auto directory = file_system.open_directory(path, access);
  if (!directory) {
    return directory.error();
  }
  LogFiles log{.path = path, .directory = std::move(*directory)};
  for (std::size_t index = 0; index < log.files.size(); ++index) {
    auto file = log.directory->open_file(format.get_file_name(index));
    if (!file) {
      return file.error();
    }
    log.files[index] = std::move(*file);
  }
  return log;
}

Result<bool> has_log(const LogFiles& log) {
  if (log.files[0] || !log.files[1]) {
    return log.files[0] != nullptr;
  }
  const Result<std::uint64_t> size = log.files[1]->get_size();
  if (!size) {
    return size.error();
  }
  return *size > 0;
}

Result<RecoveredLog> recover_log(const LogFiles& log, const LogFormat& format,
                                 const ReplayCallback& replay) {
  return LogReader(log, format, replay).recover();
}

Result<LogDescription> inspect_log(FileSystem& file_system, const std::filesystem::path& path,
                                   const LogFormat& format, const ReplayCallback& replay) {
  const auto log = open_log_files(file_system, path, format, DirectoryAccess::read_only);
  const Result<bool> exists = log ? has_log(*log) : log.error();
  if (!exists) {
    return exists.error();
  }
  if (!*exists) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("{} has no file {}", path.string(), format.get_file_name(0))};
  }
  // A concurrent checkpoint makes one reading fail; damage makes all of them fail.
  constexpr int kMaxAttempts = 20;
  for (int attempt = 1;; ++attempt) {
    const Result<RecoveredLog> recovered = recover_log(*log, format, replay);
    if (recovered) {
      return recovered->description;
    }
    if (attempt == kMaxAttempts) {
      return recovered.error();
    }
  }
}

}  // namespace pullwire
