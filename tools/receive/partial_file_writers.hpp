// Tells whether overlapping runs of `send` are writing the same partial file.
#pragma once

#include <map>
#include <mutex>

#include "base/time.hpp"
#include "receive/partial_files.hpp"

namespace pullwire::tool {

/// Thread-safe. A writer is a stream.
class PartialFileWriters {
 public:
  /// Records `part`, and returns whether another writer needs its partial file. One that has been
  /// silent since this writer began the file counts as dead.
  bool add_part(const Message& message, const IncomingPart& part);
  void remove_writer(const Message& message, const IncomingPart& part);
  /// For a partial file that is being deleted.
  void remove_all_writers(const Message& message, const IncomingPart& part);
  void remove_idle_writers(Duration age);

 private:
  struct Writer {
    Instant start_time;
    Instant last_time;
  };

  std::mutex mutex_;
  /// By sender name and partial name.
  std::map<std::pair<std::string, std::string>, std::map<StreamId, Writer>> writers_;
};

}  // namespace pullwire::tool
