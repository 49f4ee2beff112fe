// Converts the times that a sender states to this host's clock.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/time.hpp"
#include "files/reserved_headers.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::tool {

/// Thread-safe.
class SenderClocks {
 public:
  explicit SenderClocks(const Receiver& receiver) : receiver_(receiver) {}

  /// Returns `source.version_time` less the time by which the sender's clock may be ahead, or 0 if
  /// nothing bounds that. Call it for every message with a source header: a stream's first one
  /// gives the closest bound.
  std::int64_t convert_version_time(const Message& message, const SourceAttributes& source);

 private:
  /// The sender's clock showed `send_time` at `boot_time` or later. A step of this host's wall
  /// clock does not change that.
  struct ClockSample {
    std::int64_t send_time = 0;
    Instant boot_time;
  };

  /// Returns the sample of the stream of `message`, which it takes first if there is none.
  std::optional<ClockSample> obtain_sample(const Message& message, const SourceAttributes& source);
  /// Returns an upper bound on the time since the sender has accepted `message`. Returns 0 if no
  /// connected run has its stream, or that run reports no age in time.
  Duration measure_max_age(const Message& message) const;

  const Receiver& receiver_;
  std::mutex mutex_;
  /// By sender name and stream.
  std::map<std::pair<std::string, StreamId>, ClockSample> samples_;
};

}  // namespace pullwire::tool
