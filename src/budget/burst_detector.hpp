// Recognises, from its nearest senders, a burst that many senders began together.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// Two leaky buckets of new demand. Each message counts up to a cap, so that many messages fill
/// a bucket and one large message does not. The bucket of the nearest senders gives the earliest
/// warning; that of all senders catches a burst in which the nearest take no part.
class BurstDetector {
 public:
  /// Returns whether a burst is under way. `detection_time` is the one-way delay up to which a
  /// sender counts as near. `share` scales what the message counts.
  bool add_demand(Instant now, std::uint64_t bytes, double share, Duration one_way_delay,
                  Duration detection_time, double link_rate);

 private:
  double total_level_ = 0;
  double near_level_ = 0;
  /// The usual inflow of the near bucket, in bytes per second.
  double near_rate_ = 0;
  Instant update_time_;
};

}  // namespace pullwire
