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

/// Returns the time after which a measurement ends, however few packets it has.
Duration get_measurement_timeout(Duration round_trip_time);

/// The ingress queue shifts every sender's delay, while jitter and uplink queues spread the delays.
/// So it is the lower edge of the distribution of the senders' minimum delays.
class QueueMeter {
 public:
  /// Ignores a `delay` of Duration::max().
  void add_sample(const void* sender, Duration delay);
  /// Returns the queueing delay if a measurement ends at `now`; 0 if too few senders were heard.
  std::optional<Duration> finish_measurement(Instant now, Duration round_trip_time);

 private:
  struct Entry {
    const void* sender;
    Duration min_delay;
  };

  std::vector<Entry> entries_;
  Instant start_time_;
};

/// Measures the fraction of lost bytes in rounds, without the sender that lost most.
class LossMeter {
 public:
  struct Round {
    double loss = 0;
    /// Whether `loss` is significantly above the base loss, and spread over several senders.
    bool is_excessive = false;
  };

  /// The sample's packets arrived, or were lost, after `start_time`.
  void add_sample(const SenderSample& sample, Instant start_time);
  /// Returns the round if it has lasted half a round trip and has enough packets for a verdict.
  std::optional<Round> finish_round(Instant now, Duration round_trip_time, double base_loss);
  /// Discards the round in progress, and ignores the samples that begin before `time`.
  void ignore_until(Instant time);

 private:
  struct Entry {
    const void* sender;
    std::int64_t lost_bytes;
  };

  void start_round(Instant time);

  std::vector<Entry> entries_;
  std::uint64_t arrived_bytes_ = 0;
  std::int64_t lost_bytes_ = 0;
  Instant start_time_;
  Instant valid_time_;
};

}  // namespace pullwire
