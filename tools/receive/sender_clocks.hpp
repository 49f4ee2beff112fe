// Converts the times that a sender states to this host's clock.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "base/time.hpp"
#include "files/reserved_headers.hpp"
#include "pullwire/statistics.hpp"

namespace pullwire::tool {

/// Thread-safe.
class SenderClocks {
 public:
  using ConnectionLister = std::function<std::vector<ConnectionStatistics>()>;
  /// A sender name and a stream.
  using StreamKey = std::pair<std::string, StreamId>;

  explicit SenderClocks(ConnectionLister list_connections)
      : list_connections_(std::move(list_connections)) {}

  /// Returns `source.version_time` less the time by which the sender's clock may be ahead, or 0 if
  /// nothing bounds that. Call it for every message with a source header: a stream's first one
  /// gives the closest bound.
  std::int64_t convert_version_time(const StreamKey& stream, const SourceAttributes& source);

 private:
  /// The sender's clock showed `send_time` at `boot_time` or later. A step of this host's wall
  /// clock does not change that.
  struct ClockSample {
    std::int64_t send_time = 0;
    Instant boot_time;
  };

  /// Returns the sample of `stream`, which it takes first if there is none.
  std::optional<ClockSample> obtain_sample(const StreamKey& stream, const SourceAttributes& source);
  /// Returns an upper bound on the time since the sender has accepted any unconfirmed message
  /// of `stream`. Returns 0 if no connected run has it, or that run reports no age in time.
  Duration measure_max_age(const StreamKey& stream) const;

  ConnectionLister list_connections_;
  std::mutex mutex_;
  std::map<StreamKey, ClockSample> samples_;
};

}  // namespace pullwire::tool
