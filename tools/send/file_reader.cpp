#include "send/file_reader.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "common/errors.hpp"
#include "common/signals.hpp"
#include "crypto/system_random.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

constexpr std::uint64_t kHashBlockSize = 16_MiB;
constexpr const char* kChangedReason = "the file changed while it was being read";

UniqueDescriptor open_input_directory(const InputFile& input) {
  if (!input.listing_error.empty()) {
    throw std::runtime_error(input.listing_error);
  }
  return input.path == "-" ? UniqueDescriptor() : open_parent_directory(input.root, input.path);
}

UniqueDescriptor open_input(const UniqueDescriptor& directory, const InputFile& input) {
  if (input.path == "-") {
    const bool is_readable = (fcntl(STDIN_FILENO, F_GETFL) & O_ACCMODE) != O_WRONLY;
    return UniqueDescriptor(check_call(fcntl(is_readable ? STDIN_FILENO : -1, F_DUPFD_CLOEXEC, 0),
                                       "read standard input"));
  }
  if (const auto version = FileVersion::read_version(directory.get(), input.path.filename());
      input.is_listed && version && !version->is_regular) {
    throw Rejection(RejectionCode::unusable_name, "not a regular file");
  }
  // O_NONBLOCK keeps a FIFO without a writer from blocking the open.
  return open_file(directory.get(), input.path.filename(),
                   O_RDONLY | O_NONBLOCK | (input.is_listed ? O_NOFOLLOW : 0));
}

bool is_readable_now(const UniqueDescriptor& file) {
  pollfd request{.fd = file.get(), .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

OutgoingPart make_abort_part(const UniqueId& transfer_id, const std::string& name, PartTag tag,
                             std::uint64_t offset, const StreamId& stream_id) {
  const auto buffer = std::make_shared<std::vector<std::byte>>(get_part_header_size(name));
  FilePart part{.transfer_id = transfer_id, .offset = offset, .is_abort = true, .name = name};
  std::ranges::copy(stream_id.bytes, part.digest.begin());
  write_part_header(part, *buffer);
  return {{*buffer, buffer}, tag.with_kind(PartTag::Kind::abort)};
}

FileReader::FileReader(const InputFile& input, const ReadOptions& options)
    : directory_(open_input_directory(input)),
      file_(open_input(directory_, input)),
      is_raw_(options.is_raw),
      state_(read_source_state(file_)),
      part_{.name = input.name},
      header_size_(is_raw_ ? 0 : get_part_header_size(input.name)),
      // One more byte tells a raw file of exactly `message_size` from a larger one.
      capacity_(options.message_size + (is_raw_ ? 1 : 0)) {
  if (!is_raw_) {
    check_file_name(input.name);
  }
  if (header_size_ >= capacity_) {
    throw std::runtime_error(fmt::format("a message of {} bytes cannot hold the header of {} bytes",
                                         options.message_size, header_size_));
  }
  if (!state_.version.is_regular) {
    SystemRandom().fill_bytes(std::as_writable_bytes(std::span(part_.transfer_id.bytes)));
    return;
  }
  if (options.checks_closed && input.path != "-") {
    check_closed(file_);
    state_ = read_source_state(file_);
  }
  // The size of a file in /proc is 0 whatever it holds.
  if (state_.version.size > 0) {
    capacity_ = std::min(capacity_, header_size_ + state_.version.size + 1);
  }
}

bool FileReader::fill_buffer() {
  if (!buffer_) {
    buffer_ = std::make_shared_for_overwrite<std::byte[]>(capacity_);
    size_ = header_size_;
  }
  const bool is_stream = !state_.version.is_regular;
  while (size_ < capacity_ && !part_.is_last) {
    if (is_stream && !is_readable_now(file_)) {
      return false;
    }
    const auto count =
        check_call(read(file_.get(), buffer_.get() + size_, capacity_ - size_), "read");
    size_ += static_cast<std::size_t>(count);
    part_.is_last = count == 0;
    if (is_stream && part_.is_last) {
      wait_for_shared_signal();
      return false;
    }
  }
  return true;
}

void FileReader::check_unchanged() const {
  if (state_.version.is_regular &&
      !FileVersion::read_version(file_).has_same_modification(state_.version)) {
    throw std::runtime_error(kChangedReason);
  }
}

bool FileReader::hash_next_block() {
  const std::uint64_t offset = state_.start_offset + hashed_size_;
  const std::uint64_t remaining_size = std::max(state_.version.size, offset) - offset;
  const std::uint64_t block_size = std::min(kHashBlockSize, remaining_size);
  first_read_.add_file(file_, offset, offset + block_size);
  hashed_size_ += block_size;
  check_unchanged();
  // A raw file that exceeds its message is refused without a digest.
  if (block_size < remaining_size && !(is_raw_ && hashed_size_ >= capacity_)) {
    return false;
  }
  expected_digest_ = state_.digest = first_read_.finish_digest();
  part_.transfer_id = make_transfer_id(part_.name, state_.version, *expected_digest_);
  return true;
}

void FileReader::check_digest(std::uint64_t end_offset) const {
  // The size of a file in /proc or /sys is unrelated to its content, which each read generates.
  if (expected_digest_ && end_offset == state_.version.size && expected_digest_ != state_.digest) {
    throw std::runtime_error(kChangedReason);
  }
}

std::optional<OutgoingPart> FileReader::read_part() {
  if (directory_ && state_.version.is_regular) {
    sync_source(std::exchange(directory_, {}), file_);
  }
  if ((state_.version.is_regular && !expected_digest_ && !hash_next_block()) || !fill_buffer()) {
    return std::nullopt;
  }
  if (is_raw_ && !part_.is_last) {
    check_unchanged();
    throw std::runtime_error(fmt::format("larger than one message of {} bytes", capacity_ - 1));
  }
  const std::span message(buffer_.get(), size_);
  const auto data = message.subspan(header_size_);
  digest_.add_bytes(data);
  if (part_.is_last) {
    part_.digest = state_.digest = digest_.finish_digest();
    check_digest(state_.start_offset + part_.offset + data.size());
  }
  check_unchanged();
  if (!is_raw_) {
    write_part_header(part_, message);
  }
  const PartTag tag = PartTag::from_part(part_);
  part_.offset += data.size();
  return OutgoingPart{{message, std::move(buffer_)}, tag, data.size()};
}

}  // namespace pullwire::tool
