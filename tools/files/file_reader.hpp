// Turns one file, or standard input, into messages.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "files/file_part.hpp"

namespace pullwire::tool {

/// Tells whether a file was modified or replaced.
struct FileVersion {
  static FileVersion from_status(const struct stat& status);
  /// Returns nothing if `path` cannot be examined. Does not follow a symbolic link.
  static std::optional<FileVersion> read_version(const std::filesystem::path& path);
  bool operator==(const FileVersion&) const = default;

  std::uint64_t inode = 0;
  std::int64_t size = 0;
  std::int64_t change_time_ns = 0;
};

struct InputFile {
  /// "-" is standard input.
  std::filesystem::path path;
  /// The name at the receiver.
  std::string name;
  /// Whether it was found in a directory; only a regular file is sent then.
  bool is_listed = false;
};

/// Returns the files that `path` stands for, in name order. Directories are listed recursively.
std::vector<InputFile> list_input_files(const std::filesystem::path& path, bool skips_hidden);

struct OutgoingPart {
  SharedPayload payload;
  std::uint64_t data_size = 0;
  bool is_last = false;
};

/// The constructor and `read_part` throw std::runtime_error.
class FileReader {
 public:
  /// With `is_raw`, the file is one message without a header.
  FileReader(const InputFile& input, std::size_t message_size, bool is_raw);

  /// Returns nothing if a pipe has too little input yet; wait for `get_descriptor` then.
  std::optional<OutgoingPart> read_part();
  int get_descriptor() const { return file_.get(); }
  const FileVersion& get_version() const { return version_; }

 private:
  /// Returns false if it would block.
  bool fill_buffer();
  void check_unchanged() const;

  UniqueDescriptor file_;
  bool is_raw_;
  bool is_regular_ = false;
  FileVersion version_;
  FilePart part_;
  DigestBuilder digest_;
  std::size_t header_size_;
  std::size_t capacity_;
  std::shared_ptr<std::byte[]> buffer_;
  std::size_t size_ = 0;
};

}  // namespace pullwire::tool
