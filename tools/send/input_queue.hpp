// Finds the files to send, and decides when a watched one is tried again.
#pragma once

#include <deque>
#include <map>

#include "base/time.hpp"
#include "send/source_file.hpp"

namespace pullwire::tool {

struct InputFile {
  /// "-" is standard input.
  std::filesystem::path path;
  /// The name at the receiver.
  std::string name;
  /// Whether it was found in a directory; only a regular file is sent then.
  bool is_listed = false;
  /// Why this directory could not be listed.
  std::string listing_error;
  /// Earlier attempts in this run.
  std::uint32_t attempt_count = 0;
  /// Set if it was delivered, and only its removal is left.
  std::optional<SourceState> delivered_state;
};

struct ListingOptions {
  bool skips_hidden = false;
  bool restores_removals = false;
};

/// Returns the files that `path` stands for, in name order. Directories are listed recursively; one
/// that cannot be read is an element with `listing_error`.
std::vector<InputFile> list_input_files(const std::filesystem::path& path, ListingOptions options);

class InputQueue {
 public:
  std::deque<InputFile>& get_waiting_files() { return waiting_files_; }

  /// Queues the files of `directories` that are new, changed or due for another attempt.
  void scan_directories(const std::vector<std::filesystem::path>& directories);
  /// Ends an attempt. Later scans skip the file until it changes, or until `delay` has passed.
  void defer_file(const InputFile& input, Duration delay);
  /// Ends an attempt. What the next scan finds under this path is a new file.
  void forget_file(const InputFile& input) { watched_files_.erase(input.path); }

 private:
  struct WatchedFile {
    InputFile input;
    /// At the scan that queued it.
    std::optional<FileVersion> version;
    /// Nothing while an attempt is under way.
    std::optional<Instant> retry_time;
  };

  std::deque<InputFile> waiting_files_;
  std::map<std::filesystem::path, WatchedFile> watched_files_;
};

}  // namespace pullwire::tool
