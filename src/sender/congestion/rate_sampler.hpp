// Turns one path's arrival times into measurements of its uplink's queue and rate.
#pragma once

#include <optional>

#include "base/windowed_minimum.hpp"
#include "path/delay_estimator.hpp"
#include "path/sent_packets.hpp"

namespace pullwire {

/// How fast a run of packets came out of the uplink's bottleneck. Rates are bytes per second.
struct RateSample {
  /// Bounds that allow for the path's jitter. Lost packets do not count.
  double min_rate = 0;
  double max_rate = 0;
  /// Set if the run is long against the jitter and the bottleneck was its limit.
  std::optional<double> saturated_rate;
};

/// What the ack of one packet says about the uplink.
struct UplinkFeedback {
  Instant send_time;
  /// `UplinkMark::sent_bytes` of the packet.
  std::uint64_t sent_bytes = 0;
  /// Its time in the bottleneck, correct to within `jitter`.
  Duration queue_delay{};
  Duration jitter{};
  /// From the packet's `UplinkMark`.
  Duration expected_delay{};
  bool is_alone = false;
  /// The path's recent minimum.
  Duration round_trip_time{};
  /// Its delay above the path's minimum. It includes jitter, and a short queue of other flows.
  Duration excess_delay{};
  /// For the first ack after the modelled queue was empty: the delay that the model did not expect.
  std::optional<Duration> foreign_delay;
  /// Whether the path's minimum delay fell, so that the queue may not have been empty before.
  bool has_lower_minimum = false;
  /// Whether the delay without the sender's queue rose, so that earlier samples may be too low.
  bool has_higher_base = false;
  /// The rate that explains its delay, if all of that was the queue of its own run.
  std::optional<double> queue_rate;
  std::optional<RateSample> rate_sample;
};

/// The bottleneck is a FIFO queue, so everything that the uplink sent between two packets of this
/// path passed it between their arrivals, whichever connection it belonged to.
class RateSampler {
 public:
  /// Returns Duration::max() before the first arrival.
  Duration get_minimum_round_trip_time() const { return minimum_round_trip_.get_minimum(); }
  void count_acked_packet() { ++acked_count_; }
  /// Call for each ack that has a new highest packet, after counting its packets.
  /// `one_way_delay` is that of `packet`, clock offset included.
  UplinkFeedback add_arrival(Instant now, const SentPacket& packet, std::uint64_t packet_number,
                             Duration one_way_delay);

 private:
  /// A packet's passage, and the path's counts up to it.
  struct Anchor {
    Instant send_time = Instant::min();
    Duration one_way_delay{};
    std::uint64_t sent_bytes = 0;
    std::uint64_t sent_count = 0;
    std::uint64_t acked_count = 0;
  };

  Duration get_queue_delay(const Anchor& anchor) const {
    return anchor.one_way_delay - base_delay_;
  }
  /// Returns whether the base delay stepped up.
  bool update_base_delay(Instant now, const UplinkMark& mark, Duration one_way_delay,
                         Duration noise);
  void update_run_start(const UplinkMark& mark, const Anchor& end, Duration round_trip_time);
  std::optional<RateSample> measure_run(const UplinkMark& mark, const Anchor& end, Duration jitter,
                                        Duration round_trip_time);

  Anchor run_start_;
  Anchor previous_;
  WindowedMinimum minimum_delay_;
  /// The same minimum, but restarted when a packet shows that the route or a foreign queue grew.
  WindowedMinimum minimum_base_delay_;
  WindowedMinimum minimum_round_trip_;
  /// The delay of packets that had none of the sender's own ahead of them.
  DelayEstimator idle_delay_;
  /// The one-way delay without a queue.
  Duration base_delay_{};
  std::uint64_t acked_count_ = 0;
};

}  // namespace pullwire
