// The queueing delay of the packets on one path, as its receiver sees it.
#pragma once

#include "base/datagram.hpp"
#include "base/windowed_minimum.hpp"

namespace pullwire {

class PathDelay {
 public:
  struct Sample {
    /// The one-way delay above the path's minimum.
    Duration queue_delay{};
    /// The part of it that the sender cannot have caused, or Duration::max() if that is unknown.
    Duration foreign_delay = Duration::max();
  };

  /// Must be called for every packet, after `add_sample`.
  void record_arrival(Instant arrival_time) { arrival_time_ = arrival_time; }

  /// `one_way_delay` includes the offset between the clocks of the two ends.
  Sample add_sample(Instant arrival_time, Duration one_way_delay, std::uint32_t wire_size) {
    minimum_.add_sample(arrival_time, one_way_delay);
    Sample sample{one_way_delay - minimum_.get_minimum()};
    Duration foreign_delay = sample.queue_delay;
    // A slow uplink takes milliseconds to serialize a large packet.
    if (wire_size > kBaseDatagramSize / 4) {
      large_minimum_.add_sample(arrival_time, one_way_delay);
      foreign_delay = one_way_delay - large_minimum_.get_minimum();
    }
    // Otherwise the packet may have waited behind its predecessor.
    if (arrival_time - sample.queue_delay > arrival_time_) {
      sample.foreign_delay = foreign_delay;
    }
    return sample;
  }

 private:
  WindowedMinimum minimum_;
  WindowedMinimum large_minimum_;
  Instant arrival_time_;
};

}  // namespace pullwire
