#include "store/log/log_recovery.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "store/log/crc32c.hpp"
#include "store/log/unreadable_blocks.hpp"

namespace pullwire {
namespace {

/// A generation and an offset in its file.
using LogPosition = std::pair<std::uint64_t, std::uint64_t>;

/// The writer of format 2 extended both files to this size when it opened a log.
constexpr std::uint64_t kFormat2FileSize = 1280_KiB;

/// Returns the offset before which everything was durable when the frame was written. `block`
/// begins with `header`.
std::uint64_t get_proven_offset(const FrameHeader& header, ByteSpan block) {
  ByteReader reader(block.subspan(sizeof(header)));
  const ByteSpan body = reader.read_bytes(sizeof(std::uint64_t));
  const bool has_offset = header.kind >= FrameKind::seal && header.body_size == body.size() &&
                          reader.is_valid() && extend_crc32c(0, body) == header.body_checksum;
  const auto offset = ByteReader(body).read_fixed<std::uint64_t>();
  return has_offset ? offset : header.offset;
}

/// Reads a few unreadable blocks as zeros. After more, every frame reads as absent.
class LogReader {
 public:
  LogReader(const LogFiles& log, const LogFormat& format, const ReplayCallback& replay,
            const SalvageCallback& salvage)
      : log_(log), format_(format), replay_(replay), salvage_(salvage) {}

  Result<RecoveredLog> recover() {
    const Status status = replay_log();
    const bool is_complete = are_unreadable_blocks_unused(0) && are_unreadable_blocks_unused(1);
    if (has_device_failed() || !status || !(is_complete || (salvage_ && confirm_read_error()))) {
      return io_status_ ? status.error() : io_status_.error();
    }
    if (!result_.description.damage.empty() && get_log_version() < format_.version) {
      return Error{
          ErrorCode::corrupt_storage,
          fmt::format("{}. A log of format version {} is imported only if it is intact, so "
                      "it is unchanged. Restore it from a backup, or move {} away and "
                      "send its messages again",
                      result_.description.damage.front(), get_log_version(), log_.path.string())};
    }
    return std::move(result_);
  }

 private:
  /// Returns the format version of the replayed frames, or without any that of the first headers.
  std::uint16_t get_log_version() const {
    return replayed_version_.value_or(std::max(first_headers_[0].value_or(FrameHeader()).version,
                                               first_headers_[1].value_or(FrameHeader()).version));
  }

  Status replay_log() {
    if (Status status = read_first_headers(); !status) {
      return status;
    }
    // The scan comes first, so that what a concurrent writer appends is not taken for damage.
    LogPosition durable = std::max(scan_headers(0), scan_headers(1));
    // While the seal exists it decides, since a backup may have copied the other file later.
    if (sealed_generation_ < retired_position_.first) {
      durable = std::max(durable, retired_position_);
    }
    const bool has_checkpoint = read_checkpoint();
    if (!has_checkpoint && (durable.first == 0 || !salvage_)) {
      return describe_damage(0, "and its counterpart hold no intact checkpoint");
    }
    Status status = has_checkpoint && result_.last_header.generation >= durable.first
                        ? replay_last_frame()
                        : salvage_checkpoint(durable);
    for (bool has_frame = true; status && has_frame;) {
      has_frame = read_commit();
      if (has_frame) {
        status = replay_last_frame();
      } else if (durable > LogPosition(result_.last_header.generation, next_offset_)) {
        has_frame = true;
        status = salvage_commits(durable.second);
      }
    }
    if (status && is_cut_before_seal()) {
      return report_damage(
          result_.active_index,
          fmt::format(
              "is cut short at offset {}, before the seal of its checkpoint (only if the disk "
              "was full when this file was written, extend it with zeros to {} bytes; a file that "
              "was cut or incompletely copied has lost everything that was stored after that "
              "checkpoint, so restore such a file instead)",
              file_sizes_[result_.active_index], kFormat2FileSize));
    }
    result_.description.may_be_cut = salvage_ && get_log_version() < format_.version && !has_seal();
    result_.is_sealed = durable >= LogPosition(result_.last_header.generation,
                                               result_.last_header.get_end_offset());
    return status;
  }

  /// Whether the active file has a seal where its format puts it.
  bool has_seal() const {
    const FrameHeader& last = result_.last_header;
    const auto& headers = later_headers_[result_.active_index];
    const auto header =
        headers.find({last.generation, last.version >= kFixedSealVersion ? result_.checkpoint_size
                                                                         : last.get_end_offset()});
    return header != headers.end() && header->second == FrameKind::seal;
  }

  /// Whether the active file of a log of format 2 has lost its seal and all commits to a
  /// truncation. A crash can lose the seal too, but leaves the file its preallocated size.
  /// A full disk that prevented both the preallocation and the seal is indistinguishable.
  bool is_cut_before_seal() const {
    const FrameHeader& last = result_.last_header;
    const std::uint64_t preallocated_size =
        std::min(kFormat2FileSize, file_sizes_[1 - result_.active_index]);
    return last.version == 2 && last.version < format_.version &&
           retired_position_.first == last.generation &&
           file_sizes_[result_.active_index] <
               std::min(preallocated_size, last.get_next_offset()) &&
           last.kind == FrameKind::checkpoint;
  }

  Status salvage_checkpoint(const LogPosition& durable) {
    // A retirement is in the other file than the checkpoint that it proves.
    const auto holds_generation = [&](std::size_t index) {
      return first_headers_[index] && first_headers_[index]->generation == durable.first
                 ? first_headers_[index]->kind == FrameKind::checkpoint
                 : later_headers_[index].lower_bound({durable.first, 0}) !=
                       later_headers_[index].end();
    };
    const bool is_first_retired = first_headers_[0] && !holds_generation(0);
    result_.active_index = is_first_retired || holds_generation(1) ? 1 : 0;
    result_.description.generation = durable.first;
    result_.description.has_torn_tail = false;
    result_.last_header = {.magic = format_.magic,
                           .version = format_.version,
                           .log_id = result_.description.log_id,
                           .generation = durable.first};
    next_offset_ = 0;
    return salvage_range(FrameKind::checkpoint, UINT64_MAX,
                         fmt::format("has lost its checkpoint of generation {}", durable.first));
  }

  Status salvage_commits(std::uint64_t durable_offset) {
    result_.description.has_torn_tail = false;
    const std::uint64_t size = file_sizes_[result_.active_index];
    return salvage_range(FrameKind::commit, durable_offset,
                         fmt::format("is {} at offset {}, and holds confirmed data up to offset {}",
                                     size <= next_offset_ ? "cut short" : "damaged",
                                     std::min(size, next_offset_), durable_offset));
  }

  /// Salvages from `next_offset_` to the next intact commit header, or else to `end`.
  Status salvage_range(FrameKind kind, std::uint64_t end, std::string_view predicate) {
    if (Status status = report_damage(result_.active_index, predicate); !status) {
      return status;
    }
    const std::uint64_t generation = result_.last_header.generation;
    const auto& headers = later_headers_[result_.active_index];
    for (auto next = headers.upper_bound({generation, next_offset_});
         next != headers.end() && next->first < LogPosition(generation, end); ++next) {
      end = next->second == FrameKind::commit ? next->first.second : end;
    }
    std::vector<std::byte> bytes;
    read_range(result_.active_index, next_offset_, end - next_offset_, bytes);
    salvage_(kind, result_.description.log_id, bytes);
    next_offset_ = end;
    return {};
  }

  Status report_damage(std::size_t index, std::string_view predicate) {
    Error error = describe_damage(index, predicate);
    if (!salvage_) {
      return error;
    }
    result_.description.damage.push_back(std::move(error.message));
    return {};
  }

  Status check_header(std::size_t index, const FrameHeader& header, const UniqueId& log_id) const {
    if (header.magic != format_.magic || header.log_id != log_id) {
      return describe_damage(index, "belongs to another store");
    }
    if (header.version == 0 || header.version > format_.version) {
      return describe_damage(index, fmt::format("has format version {}; this build reads 1 to {}",
                                                header.version, format_.version));
    }
    return {};
  }

  Status read_first_headers() {
    std::optional<UniqueId> log_id;
    for (std::size_t index = 0; index < 2; ++index) {
      if (!log_.files[index]) {
        if (Status status = report_damage(index, "is missing"); !status) {
          return status;
        }
        continue;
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
      if (Status status = check_header(index, *header, log_id.value_or(header->log_id)); !status) {
        return status;
      }
      log_id = header->log_id;
    }
    result_.description.log_id = log_id.value_or(UniqueId());
    result_.description.disk_bytes = file_sizes_[0] + file_sizes_[1];
    return {};
  }

  /// Every frame but a checkpoint is written only after all before it is durable. Returns the
  /// latest position that such a frame in one file proves.
  LogPosition scan_headers(std::size_t index) {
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
          LogPosition position{header->generation, get_proven_offset(*header, block)};
          if (header->kind == FrameKind::retirement) {
            retired_position_ = std::max(retired_position_, position);
            position.second = 0;
          } else if (header->kind == FrameKind::seal) {
            sealed_generation_ = std::max(sealed_generation_, header->generation);
          }
          latest = std::max(latest, position);
          later_headers_[index][{header->generation, header->offset}] = header->kind;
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

  Status replay_last_frame() {
    // The next frames copy this header, and its version determines the offset of the seal.
    const FrameHeader& last = result_.last_header;
    if (Status status = check_header(result_.active_index, last, result_.description.log_id);
        !status) {
      return status;
    }
    if (last.generation == kLastLogGeneration && last.version != format_.version) {
      return describe_damage(result_.active_index,
                             fmt::format("cannot be upgraded in generation {}", last.generation));
    }
    if (const auto version = std::exchange(replayed_version_, last.version);
        version && *version != last.version) {
      return describe_damage(result_.active_index,
                             fmt::format("has format version {} at offset {}; expected {}",
                                         last.version, last.offset, *version));
    }
    ByteReader body(result_.last_body);
    replay_(last.kind, body);
    ++result_.description.frame_count;
    next_offset_ = last.get_next_offset();
    if (!body.is_valid()) {
      return describe_damage(result_.active_index,
                             fmt::format("has a malformed record at offset {}", last.offset));
    }
    return {};
  }

  /// Makes the commit at `next_offset_` the last frame, if it is intact.
  bool read_commit() {
    const auto next = read_header(result_.active_index, next_offset_);
    if (!next || next->log_id != result_.last_header.log_id ||
        next->generation != result_.last_header.generation || next->kind != FrameKind::commit) {
      return false;
    }
    const bool is_intact = read_frame(*next);
    result_.description.has_torn_tail |= !is_intact;
    return is_intact;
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
    if (!has_device_failed() && offset < file_sizes_[index]) {
      output.resize(std::min(max_size, file_sizes_[index] - offset));
      const Status status =
          read_available_blocks(*log_.files[index], offset, output, unreadable_blocks_[index]);
      io_status_ = status ? io_status_ : status;
    }
    return !output.empty();
  }

  bool are_unreadable_blocks_unused(std::size_t index) const {
    const std::optional<FrameHeader>& header = first_headers_[index];
    return unreadable_blocks_[index].empty() ||
           (result_.description.damage.empty() && !result_.description.has_torn_tail &&
            (index == result_.active_index
                 ? *unreadable_blocks_[index].begin() > next_offset_ / kLogBlockSize
                 : header && header->kind == FrameKind::retirement));
  }

  /// A read error may pass. It counts as damage only if an earlier opening failed at the same
  /// blocks while the device took writes, which an empty file named after those blocks proves.
  bool confirm_read_error() {
    const std::string blocks = fmt::format("{};{}", fmt::join(unreadable_blocks_[0], ","),
                                           fmt::join(unreadable_blocks_[1], ","));
    const std::string name = fmt::format("{}{}{:08x}", format_.name, kReadErrorInfix,
                                         extend_crc32c(0, std::as_bytes(std::span(blocks))));
    if (const auto marker = log_.directory->open_file(name); marker && *marker != nullptr) {
      result_.description.damage.push_back(io_status_.error().message);
      return true;
    }
    if (log_.access == DirectoryAccess::exclusive && log_.directory->create_file(name) &&
        !log_.directory->sync_entries()) {
      std::ignore = log_.directory->remove_file(name);
    }
    return false;
  }

  bool has_device_failed() const {
    return unreadable_blocks_[0].size() + unreadable_blocks_[1].size() > kMaxUnreadableBlockCount;
  }

  Error describe_damage(std::size_t index, std::string_view predicate) const {
    const std::filesystem::path path = log_.path / format_.get_file_name(index);
    return {ErrorCode::corrupt_storage, fmt::format("{} {}", path.string(), predicate)};
  }

  const LogFiles& log_;
  const LogFormat& format_;
  const ReplayCallback& replay_;
  const SalvageCallback& salvage_;
  std::array<std::uint64_t, 2> file_sizes_{};
  std::array<std::optional<FrameHeader>, 2> first_headers_;
  /// The kinds of all intact headers other than checkpoints.
  std::array<std::map<LogPosition, FrameKind>, 2> later_headers_;
  std::uint64_t next_offset_ = 0;
  /// All frames of a generation have the same format version.
  std::optional<std::uint16_t> replayed_version_;
  /// What the retirement proves, and the latest generation that has a seal.
  LogPosition retired_position_;
  std::uint64_t sealed_generation_ = 0;
  /// The block indexes of each file, and the error of the last one.
  std::array<std::set<std::uint64_t>, 2> unreadable_blocks_;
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
  LogFiles log{.path = path, .directory = std::move(*directory), .access = access};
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
                                 const ReplayCallback& replay, const SalvageCallback& salvage) {
  return LogReader(log, format, replay, salvage).recover();
}

Result<LogDescription> inspect_log(FileSystem& file_system, const std::filesystem::path& path,
                                   const LogFormat& format, const ReplayCallback& replay,
                                   const SalvageCallback& salvage) {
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
    const Result<RecoveredLog> recovered = recover_log(*log, format, replay, salvage);
    if (recovered && (recovered->description.damage.empty() || attempt == kMaxAttempts)) {
      return recovered->description;
    }
    if (attempt == kMaxAttempts) {
      return recovered.error();
    }
  }
}

}  // namespace pullwire
