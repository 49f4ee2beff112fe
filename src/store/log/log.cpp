#include "store/log/log.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace pullwire {
namespace {

/// A checkpoint is due when the active file is this many times the size of the state.
constexpr std::uint64_t kCheckpointRatio = 4;

Status write_durable_frame(File& file, FrameHeader& header, std::span<const ByteSpan> body) {
  return file.write_durably(header.offset, encode_frame(header, body));
}

std::uint64_t get_frame_size(std::span<const ByteSpan> body) {
  return FrameHeader{.body_size = count_bytes(body)}.get_frame_size();
}

/// Grows `file` by a quarter more than `size` if there is room, since each growth costs a sync.
Status allocate_file(File& file, std::uint64_t size) {
  const Result<std::uint64_t> current_size = file.get_size();
  if (!current_size || *current_size >= size) {
    return current_size ? Status() : current_size.error();
  }
  const std::uint64_t block_count = (size + kLogBlockSize - 1) / kLogBlockSize;
  return file.allocate_to((block_count + block_count / 4) * kLogBlockSize)
             ? Status()
             : file.allocate_to(block_count * kLogBlockSize);
}

Status create_missing_files(LogFiles& log, const LogFormat& format) {
  for (std::size_t index = 0; index < log.files.size(); ++index) {
    if (!log.files[index]) {
      auto file = log.directory->create_file(format.get_file_name(index));
      if (!file) {
        return file.error();
      }
      log.files[index] = std::move(*file);
    }
  }
  return {};
}

/// The log exists from the moment at which file 0 appears under its name, complete.
Status create_log(LogFiles& log, const LogFormat& format, const UniqueId& log_id) {
  const std::string temporary_name = format.get_file_name(0) + ".new";
  const std::array names{temporary_name, format.get_file_name(1)};
  for (std::size_t index = 0; index < names.size(); ++index) {
    auto file = log.directory->create_file(names[index]);
    if (!file) {
      return file.error();
    }
    log.files[index] = std::move(*file);
  }
  FrameHeader header{.magic = format.magic,
                     .version = format.version,
                     .kind = FrameKind::checkpoint,
                     .log_id = log_id,
                     .generation = 1};
  Status status = write_durable_frame(*log.files[0], header, {});
  if (status) {
    status = log.directory->sync_entries();
  }
  if (status) {
    status = log.directory->rename_file(temporary_name, format.get_file_name(0));
  }
  if (!status) {
    return status;
  }
  auto file = log.directory->open_file(format.get_file_name(0));
  if (!file) {
    return file.error();
  }
  log.files[0] = std::move(*file);
  return {};
}

}  // namespace

Result<Log> Log::open(FileSystem& file_system, RandomSource& random,
                      const std::filesystem::path& path, const LogFormat& format,
                      const LogOptions& options, const ReplayCallback& replay,
                      const SalvageCallback& salvage) {
  auto files = open_log_files(file_system, path, format, DirectoryAccess::exclusive);
  const Result<bool> exists = files ? has_log(*files) : files.error();
  if (!exists) {
    return exists.error();
  }
  if (!*exists) {
    if (Status status = create_log(*files, format, random.draw_value<UniqueId>()); !status) {
      return status.error();
    }
  }
  const Result<RecoveredLog> recovered = recover_log(*files, format, replay, salvage);
  if (Status status = recovered ? create_missing_files(*files, format) : recovered.error();
      !status) {
    return status.error();
  }
  Log log(std::move(*files), format, options, *recovered);
  log.has_second_seal_ = static_cast<bool>(salvage);
  if (Status status = log.make_recovery_durable(*recovered); !status) {
    return status.error();
  }
  if (!log.needs_checkpoint_) {
    log.preallocate_files();
  }
  return log;
}

/// What was read may exist only in the page cache. If the previous process saw its sync fail,
/// those pages are no longer dirty, and a sync alone would not write them.
Status Log::make_recovery_durable(const RecoveredLog& recovered) {
  Status status = log_.directory->sync_entries();
  // Files that were restored from a backup may be unsynced, and a commit syncs only its own range.
  if (status) {
    status = get_active_file().sync_data();
  }
  // The damaged frames must stay, and stay proven, until a checkpoint holds what was salvaged.
  needs_checkpoint_ = !description_.damage.empty();
  if (needs_checkpoint_) {
    return status;
  }
  if (status && !recovered.is_sealed) {
    const std::array body{ByteSpan(recovered.last_body)};
    status = write_durable_frame(get_active_file(), last_header_, body);
  }
  // The disk may hold a newer checkpoint or commit that a later, incomplete attempt hides in the
  // cache.
  if (status) {
    FrameHeader retirement = make_header(FrameKind::retirement, 0);
    status = write_frame(get_spare_file(), retirement, {});
  }
  if (status) {
    status = get_spare_file().sync_data();
  }
  // Until the import has replaced it, the seal or its absence decides `may_be_cut`.
  if (has_second_seal_ && last_header_.version < version_) {
    return status;
  }
  if (status) {
    status = erase_next_header();
  }
  if (status) {
    write_seal();
  }
  return status;
}

Status Log::erase_next_header() {
  const std::uint64_t offset = last_header_.get_next_offset();
  const std::uint64_t end = offset + kLogBlockSize;
  const Result<std::uint64_t> size = get_active_file().get_size();
  if (!size) {
    return size.error();
  }
  return end <= *size ? write_zero_blocks(get_active_file(), offset, end) : Status();
}

/// A commit that extends its file must also sync the file system's metadata. This only saves time,
/// so it may fail.
void Log::preallocate_files() {
  // The quarter is for the commit that crosses `min_checkpoint_offset`.
  const std::uint64_t end = options_.min_checkpoint_offset / kLogBlockSize * 5 / 4 * kLogBlockSize;
  for (const std::unique_ptr<File>& file : log_.files) {
    if (const auto size = file->get_size(); size && *size % kLogBlockSize == 0 && *size < end) {
      std::ignore = write_zero_blocks(*file, *size, end);
    }
  }
}

Status Log::commit_changes(const FrameBody& changes, std::uint64_t state_size,
                           const std::function<void(FrameBody&)>& write_state) {
  has_written_changes_ = false;
  if (Status status = check_active_size(); !status) {
    return status;
  }
  std::vector<ByteSpan> commit_body;
  changes.append_pieces(commit_body);
  const bool is_checkpoint_due = needs_checkpoint_ || last_header_.get_next_offset() >=
                                                          std::max(options_.min_checkpoint_offset,
                                                                   kCheckpointRatio * state_size);
  if (!is_checkpoint_due && allocate_commit(commit_body)) {
    return write_commit(commit_body);
  }
  FrameBody state;
  write_state(state);
  std::vector<ByteSpan> checkpoint_body;
  state.append_pieces(checkpoint_body);
  changes.append_pieces(checkpoint_body);
  Status status = prepare_checkpoint(checkpoint_body);
  if (status) {
    return write_checkpoint(checkpoint_body);
  }
  return !needs_checkpoint_ && allocate_commit(commit_body) ? write_commit(commit_body) : status;
}

Status Log::upgrade_format(const FrameBody& state) {
  std::vector<ByteSpan> body;
  state.append_pieces(body);
  const Status status = prepare_checkpoint(body);
  return status ? write_checkpoint(body) : status;
}

Status Log::reserve_space(std::uint64_t size) {
  reserved_size_ = size;
  if (size <= allocated_size_) {
    return {};
  }
  // Allocation would hide a truncation.
  Status status = check_active_size();
  if (status && may_have_holes_) {
    status = allocate_holes();
  }
  if (status && !needs_checkpoint_) {
    status = allocate_file(get_active_file(), size);
  }
  if (status = status ? allocate_file(get_spare_file(), size) : status; !status) {
    return status;
  }
  const Result<std::uint64_t> active_size = get_active_file().get_size();
  const Result<std::uint64_t> spare_size = get_spare_file().get_size();
  allocated_size_ = active_size && spare_size ? std::min(*active_size, *spare_size) : 0;
  return {};
}

Status Log::allocate_holes() {
  for (const std::unique_ptr<File>& file : log_.files) {
    const Result<std::uint64_t> size = file->get_size();
    if (!size) {
      return size.error();
    }
    if (Status status = *size == 0 ? Status() : file->allocate_to(*size); !status) {
      return status;
    }
  }
  may_have_holes_ = false;
  return {};
}

Result<bool> Log::is_cut_short() {
  const Result<std::uint64_t> size = get_active_file().get_size();
  if (!size) {
    return size.error();
  }
  const bool is_short = *size < last_header_.get_end_offset() || is_overwritten();
  if (is_short || *size < allocated_size_) {
    allocated_size_ = 0;
  }
  return is_short;
}

Status Log::check_active_size() {
  const Result<bool> is_short = is_cut_short();
  if (!is_short) {
    return is_short.error();
  }
  needs_checkpoint_ |= *is_short;
  return {};
}

Status Log::allocate_commit(std::span<const ByteSpan> body) {
  const std::uint64_t end = last_header_.get_next_offset() + get_frame_size(body);
  return end <= allocated_size_ ? Status() : allocate_file(get_active_file(), end);
}

Status Log::prepare_checkpoint(std::span<const ByteSpan> body) {
  // After an overflow, recovery would prefer the frames of older generations.
  if (last_header_.generation == kLastLogGeneration) {
    return Error{ErrorCode::corrupt_storage,
                 fmt::format("{} has generation {}, which no checkpoint can follow",
                             log_.path.string(), last_header_.generation)};
  }
  // The additional block is the seal's.
  return allocate_file(get_spare_file(), get_frame_size(body) + kLogBlockSize);
}

Status Log::write_changes(File& file, FrameHeader& header, std::span<const ByteSpan> body) {
  has_written_changes_ = true;
  Status status = write_durable_frame(file, header, body);
  for (const std::unique_ptr<File>& log_file : log_.files) {
    status = status ? log_file->check_path() : status;
  }
  return status;
}

Status Log::write_commit(std::span<const ByteSpan> body) {
  FrameHeader header = make_header(FrameKind::commit, last_header_.get_next_offset());
  Status status = write_changes(get_active_file(), header, body);
  if (status) {
    last_header_ = header;
    write_seal();
  }
  return status;
}

Status Log::write_checkpoint(std::span<const ByteSpan> body) {
  FrameHeader header = make_header(FrameKind::checkpoint, 0);
  header.version = version_;
  ++header.generation;
  Status status = write_changes(get_spare_file(), header, body);
  needs_checkpoint_ = !status;
  if (!status) {
    return status;
  }
  last_header_ = header;
  checkpoint_size_ = header.get_frame_size();
  active_index_ = 1 - active_index_;
  allocated_size_ = 0;
  // The commit is durable whether or not these succeed: the higher generation wins.
  FrameHeader retirement = make_header(FrameKind::retirement, 0);
  std::ignore = write_frame(get_spare_file(), retirement, {});
  write_seal();
  const std::uint64_t retained_size =
      std::max(options_.retained_file_size, (reserved_size_ / kLogBlockSize + 1) * kLogBlockSize);
  if (const auto size = get_spare_file().get_size(); size && *size > retained_size) {
    std::ignore = get_spare_file().truncate_to(retained_size);
  }
  return {};
}

// At a fixed offset the seal stays in the page cache, outside the range of every later commit.
void Log::write_seal() {
  const std::uint64_t end_offset = last_header_.get_end_offset();
  FrameHeader header = make_header(
      FrameKind::seal, last_header_.version >= kFixedSealVersion ? checkpoint_size_ : end_offset);
  const std::array body{ByteSpan(std::as_bytes(std::span(&end_offset, 1)))};
  seal_offset_ =
      write_frame(get_active_file(), header, body) ? std::optional(header.offset) : std::nullopt;
  if (has_second_seal_) {
    header = make_header(FrameKind::retirement, 0);
    std::ignore = write_frame(get_spare_file(), header, body);
  }
}

bool Log::is_overwritten() const {
  // The 56 bytes of the header, and the body.
  std::array<std::uint64_t, 8> words{};
  constexpr std::size_t kGenerationIndex = 3;
  return seal_offset_ &&
         get_active_file().read_bytes(*seal_offset_, std::as_writable_bytes(std::span(words))) &&
         (words[kGenerationIndex] != last_header_.generation ||
          words.back() != last_header_.get_end_offset());
}

FrameHeader Log::make_header(FrameKind kind, std::uint64_t offset) const {
  FrameHeader header = last_header_;
  header.kind = kind;
  header.offset = offset;
  return header;
}

}  // namespace pullwire
