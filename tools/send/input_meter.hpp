// The number, size and age of the files that wait to be sent, for the statistics of both ends.
#pragma once

#include "pullwire/sender.hpp"
#include "send/input_queue.hpp"

namespace pullwire::tool {

/// A file counts as one message until its last part is submitted. Its age counts until its outcome.
class InputMeter {
 public:
  /// The age of a watched file counts from its arrival, and that of another from `start_file`.
  explicit InputMeter(bool is_watching) : is_watching_(is_watching) {}

  /// Counts all of the file as unsent. Call it for each argument, and before each attempt.
  void start_file(const std::filesystem::path& path);
  void record_part(const std::filesystem::path& path, std::uint64_t data_size, bool is_last);
  void finish_file(const std::filesystem::path& path, bool will_retry);
  /// Finds the files that have come, changed or gone. It changes nothing on the disk, and skips
  /// calls so that it takes at most a twentieth of the time.
  void scan_directories(const std::vector<std::filesystem::path>& directories);

  /// Calls `Connection::set_input_backlog` if the backlog has changed.
  void publish_backlog(Connection& connection);

 private:
  enum class State : std::uint8_t { finished, unsent, submitted };
  struct File {
    State state = State::finished;
    FileVersion version;
    std::uint64_t unsent_size = 0;
    Instant arrival_time;
  };

  /// Keeps the totals in step.
  void replace_file(File& file, const File& replacement);

  bool is_watching_;
  std::map<std::filesystem::path, File> files_;
  /// Of the files that are not finished.
  std::multiset<Instant> arrival_times_;
  std::uint64_t unsent_count_ = 0;
  std::uint64_t unsent_size_ = 0;
  bool has_changed_ = false;
  Instant next_scan_time_;
  /// The start of the latest scan, if it listed every directory. Unknown files have arrived since.
  Instant complete_scan_time_ = Instant::min();
};

}  // namespace pullwire::tool
