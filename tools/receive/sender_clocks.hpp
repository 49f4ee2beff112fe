// Converts the times that a sender states to this host's clock.
#pragma once

#include <map>
#include <mutex>

#include "files/reserved_headers.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::tool {

/// Thread-safe.
class SenderClocks {
 public:
  explicit SenderClocks(const Receiver& receiver) : receiver_(receiver) {}

  /// Returns `source.version_time` less the time by which the sender's clock may be ahead. Call it
  /// for every message with a source header: a stream's first one gives the closest bound.
  std::int64_t convert_version_time(const Message& message, const SourceAttributes& source);

 private:
  const Receiver& receiver_;
  std::mutex mutex_;
  /// In nanoseconds, by sender name and stream.
  std::map<std::pair<std::string, StreamId>, std::int64_t> offsets_;
};

}  // namespace pullwire::tool
