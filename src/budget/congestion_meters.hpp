// Measure the queueing delay and the loss that many senders have in common.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "budget/link_observation.hpp"

namespace pullwire {

/// The signals of fewer sender names cannot be told from those of their uplinks, and are left to
/// their uplink controllers.
inline constexpr std::size_t kMinSenderCount = 4;

/// The time constant with which measurements of the link are forgotten.
inline constexpr Duration kLinkMemoryTime = 20s;

/// Returns the part of a value that remains after `elapsed`.
double get_decay_factor(Duration elapsed, Duration time_constant);

/// Returns the time after which a measurement ends, however few packets it has.
Duration get_measurement_timeout(Duration round_trip_time);

/// The ingress queue shifts every sender's delay, while jitter and uplink queues spread the delays.
/// So it is the lower edge of the distribution of the senders' minimum delays.
class QueueMeter {
 public:
  void add_sample(const SenderSample& sample);
  /// Returns the queueing delay if a measurement ends at `now`; 0 if too few senders were heard.
  std::optional<Duration> finish_measurement(Instant now, Duration round_trip_time);

 private:
  struct Entry {
    const void* sender;
    Duration min_delay;
    bool is_independent = false;
  };

  std::vector<Entry> entries_;
  /// The entries with a sample that the sender's own packets have not delayed.
  std::size_t independent_count_ = 0;
  Instant start_time_;
};

/// No train of packets arrives faster than the link carries it, and one that has queued arrives
/// exactly as fast. So the fastest train measures the link, even under a light load.
class CapacityMeter {
 public:
  /// Returns the bytes per second of the train that `observation` ends, or 0.
  double add_observation(const LinkObservation& observation);
  /// Returns the bytes per second of the fastest recent train.
  double get_peak_rate() const { return peak_rate_; }
  /// Returns whether the latest packets have arrived at nearly that rate.
  bool is_link_busy() const;

 private:
  double peak_rate_ = 0;
  Instant peak_time_;
  Instant train_start_time_;
  Instant train_end_time_;
  double train_bytes_ = 0;
  /// The queue of a link that is a little slower than `peak_rate_`.
  double virtual_queue_bytes_ = 0;
};

/// A pause of the link or of its host is a gap between arrivals that raises the queueing delay.
/// A gap that a lack of demand or of grants causes does not raise it.
class PauseMeter {
 public:
  void add_observation(const LinkObservation& observation, Duration min_gap);
  /// Returns the latest gap, once, if the delay rises within a round trip after it; otherwise 0.
  Duration take_pause(Duration delay_increase, Duration round_trip_time);

 private:
  /// The latest of all shards.
  Instant last_arrival_time_;
  Duration gap_{};
  Instant gap_end_time_;
};

/// A cumulative sum of the lost bytes beyond a tolerance.
class LossMeter {
 public:
  void add_loss(const void* sender, double bytes);
  void add_tolerance(double bytes) { excess_bytes_ -= bytes; }
  /// Returns whether the excess is significant, and common to enough of `sender_count` senders.
  bool detect_excess(std::size_t sender_count, double threshold_bytes);

 private:
  struct Entry {
    const void* sender;
    double lost_bytes;
  };

  std::vector<Entry> entries_;
  double excess_bytes_ = 0;
};

}  // namespace pullwire
