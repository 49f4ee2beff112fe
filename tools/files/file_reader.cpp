#include "files/file_reader.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "common/errors.hpp"
#include "crypto/system_random.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

UniqueDescriptor open_input(const InputFile& input) {
  if (input.path == "-") {
    return UniqueDescriptor(
        check_call(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "open standard input"));
  }
  if (input.is_listed && !is_regular_file(symlink_status(input.path))) {
    throw std::runtime_error("not a regular file");
  }
  // O_NONBLOCK keeps a FIFO without a writer from blocking the open.
  return open_file(AT_FDCWD, input.path,
                   O_RDONLY | O_NONBLOCK | (input.is_listed ? O_NOFOLLOW : 0));
}

struct stat read_status(const UniqueDescriptor& file) {
  struct stat status {};
  check_call(fstat(file.get(), &status), "fstat");
  return status;
}

}  // namespace

FileVersion FileVersion::from_status(const struct stat& status) {
  return {status.st_ino, status.st_size,
          status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec};
}

std::optional<FileVersion> FileVersion::read_version(const std::filesystem::path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 ? std::optional(from_status(status)) : std::nullopt;
}

std::vector<InputFile> list_input_files(const std::filesystem::path& path, bool skips_hidden) {
  if (path == "-" || !is_directory(path)) {
    return {{path, path.filename()}};
  }
  std::vector<InputFile> files;
  for (std::filesystem::recursive_directory_iterator entry(path), end; entry != end; ++entry) {
    if (skips_hidden && entry->path().filename().native().starts_with('.')) {
      entry.disable_recursion_pending();
    } else if (entry->is_symlink() || !entry->is_directory()) {
      files.push_back({entry->path(), entry->path().lexically_relative(path), true});
    }
  }
  std::ranges::sort(files, {}, &InputFile::name);
  return files;
}

FileReader::FileReader(const InputFile& input, std::size_t message_size, bool is_raw)
    : file_(open_input(input)),
      is_raw_(is_raw),
      part_{.name = input.name},
      header_size_(is_raw ? 0 : get_part_header_size(input.name)),
      // One more byte tells a raw file of exactly `message_size` from a larger one.
      capacity_(is_raw ? message_size + 1 : message_size) {
  if (!is_raw) {
    check_file_name(input.name);
  }
  if (header_size_ >= capacity_) {
    throw std::runtime_error(fmt::format("a message of {} bytes cannot hold the header of {} bytes",
                                         message_size, header_size_));
  }
  const struct stat status = read_status(file_);
  version_ = FileVersion::from_status(status);
  is_regular_ = S_ISREG(status.st_mode);
  // The size of a file in /proc is 0 whatever it holds.
  if (is_regular_ && status.st_size > 0) {
    capacity_ = std::min(capacity_, header_size_ + static_cast<std::size_t>(status.st_size) + 1);
  }
  SystemRandom().fill_bytes(std::as_writable_bytes(std::span(part_.transfer_id.bytes)));
}

bool FileReader::fill_buffer() {
  if (!buffer_) {
    buffer_ = std::make_shared_for_overwrite<std::byte[]>(capacity_);
    size_ = header_size_;
  }
  while (size_ < capacity_ && !part_.is_last) {
    pollfd request{.fd = file_.get(), .events = POLLIN};
    if (!is_regular_ && poll(&request, 1, 0) <= 0) {
      return false;
    }
    const auto count =
        check_call(read(file_.get(), buffer_.get() + size_, capacity_ - size_), "read");
    size_ += static_cast<std::size_t>(count);
    part_.is_last = count == 0;
  }
  return true;
}

void FileReader::check_unchanged() const {
  if (is_regular_ && FileVersion::from_status(read_status(file_)) != version_) {
    throw std::runtime_error("the file changed while it was being read");
  }
}

std::optional<OutgoingPart> FileReader::read_part() {
  if (!fill_buffer()) {
    return std::nullopt;
  }
  check_unchanged();
  const std::span message(buffer_.get(), size_);
  const auto data = message.subspan(header_size_);
  if (is_raw_ && !part_.is_last) {
    throw std::runtime_error(fmt::format("larger than one message of {} bytes", capacity_ - 1));
  }
  if (!is_raw_) {
    digest_.add_bytes(data);
    part_.digest = part_.is_last ? digest_.finish_digest() : Digest{};
    write_part_header(part_, message);
    part_.offset += data.size();
  }
  return OutgoingPart{{message, std::move(buffer_)}, data.size(), part_.is_last};
}

}  // namespace pullwire::tool
