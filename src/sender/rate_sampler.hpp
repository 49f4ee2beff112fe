// Turns one path's arrival times into samples of its uplink's rate.
#pragma once

#include <optional>

#include "base/windowed_minimum.hpp"
#include "path/delay_estimator.hpp"
#include "sender/uplink_model.hpp"

namespace pullwire {

/// The bottleneck is a FIFO queue, so everything that the uplink sent between two packets of this
/// path passed it between their arrivals, whichever connection it belonged to.
class RateSampler {
 public:
  void count_packet(bool is_lost) { ++(is_lost ? lost_count_ : acked_count_); }
  /// `one_way_delay` is that of `packet`, clock offset included.
  std::optional<RateSample> add_arrival(Instant now, const SentPacket& packet,
                                        Duration one_way_delay, Duration round_trip_time);

 private:
  struct Anchor {
    Instant send_time = Instant::min();
    Duration one_way_delay{};
    std::uint64_t sent_bytes = 0;
  };

  Anchor anchor_;
  WindowedMinimum minimum_delay_;
  /// The delay of packets that had none of the sender's own ahead of them.
  DelayEstimator idle_delay_;
  std::uint32_t acked_count_ = 0;
  std::uint32_t lost_count_ = 0;
};

}  // namespace pullwire
