// Writes to a descriptor from a thread, so that a reader that has stopped blocks nobody else.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "base/time.hpp"

namespace pullwire::tool {

/// Thread-safe. It cannot be destroyed, because its thread may be blocked when the process exits.
class StreamWriter {
 public:
  explicit StreamWriter(int descriptor);
  ~StreamWriter() = delete;

  /// Returns false, and drops `text`, if more than `backlog_limit` bytes are unwritten.
  bool add_text(std::string text, std::size_t backlog_limit);
  /// Waits until everything is written, or until one write has lasted `timeout`.
  /// Returns whether everything is written.
  bool wait_until_written(Duration timeout);
  /// Whether a write has returned an error.
  bool has_failed();

 private:
  void run_writer();
  bool write_text(std::string_view text) const;

  int descriptor_;
  std::mutex mutex_;
  std::condition_variable changed_;
  /// The first element is being written.
  std::deque<std::string> backlog_;
  std::size_t backlog_size_ = 0;
  Instant write_start_;
  bool has_failed_ = false;
};

}  // namespace pullwire::tool
