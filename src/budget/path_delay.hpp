// The queueing delay of the packets on one path, as its receiver sees it.
#pragma once

#include "base/datagram.hpp"
#include "base/windowed_minimum.hpp"

namespace pullwire {

class PathDelay {
 public:
  struct Sample {
    /// The one-way delay above the minimum for a packet of this size.
    Duration queue_delay{};
    /// Whether the previous packet had arrived before this one was due, and so did not delay it.
    bool is_independent = false;
  };

  /// Must be called for every packet, after `add_sample`.
  void record_arrival(Instant arrival_time) { arrival_time_ = arrival_time; }

  /// `one_way_delay` includes the offset between the clocks of the two ends.
  Sample add_sample(Instant arrival_time, Duration one_way_delay, std::uint32_t wire_size) {
    minimum_.add_sample(arrival_time, one_way_delay);
    const Duration excess = one_way_delay - minimum_.get_minimum();
    Sample sample{excess, arrival_time - excess > arrival_time_};
    // A slow uplink takes milliseconds to serialize a large packet.
    if (wire_size > kBaseDatagramSize / 4) {
      large_minimum_.add_sample(arrival_time, one_way_delay);
      sample.queue_delay = one_way_delay - large_minimum_.get_minimum();
    }
    return sample;
  }

 private:
  WindowedMinimum minimum_;
  WindowedMinimum large_minimum_;
  Instant arrival_time_;
};

}  // namespace pullwire
