// Tells whether overlapping runs of `send` are writing the same partial file.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "base/time.hpp"
#include "receive/partial_files.hpp"

namespace pullwire::tool {

/// Thread-safe. A writer is a stream.
class PartialFileWriters {
 public:
  /// Records `part`, and returns whether another writer needs its partial file. One that has been
  /// silent since this writer began the file counts as dead, except at an abort, which ends
  /// only one attempt.
  bool add_part(const Message& message, const IncomingPart& part);
  void remove_writer(const Message& message, const IncomingPart& part);
  /// For a partial file that is being deleted.
  void remove_all_writers(const Message& message, const IncomingPart& part);
  void remove_idle_writers(Duration age);
  /// Calls `remove_file` with the sender name and partial name of each file that an abort has left
  /// to other writers, none of which has continued it within `timeout`.
  void remove_aborted_files(
      Duration timeout,
      const std::function<void(const std::string&, const std::string&)>& remove_file);

 private:
  struct Writer {
    Instant start_time;
    Instant last_time;
  };

  /// The sender name and the partial name.
  using FileKey = std::pair<std::string, std::string>;

  std::mutex mutex_;
  std::map<FileKey, std::map<StreamId, Writer>> writers_;
  std::map<FileKey, Instant> abort_times_;
};

}  // namespace pullwire::tool
