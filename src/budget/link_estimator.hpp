// Estimates how much of the configured link rate is really available.
#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "path/loss_classifier.hpp"

namespace pullwire {

/// What a shard saw since its previous exchange with the budget.
struct LinkObservation {
  std::uint64_t arrived_bytes = 0;
  std::uint64_t lost_bytes = 0;
  /// Arrivals that an earlier gap had counted as lost: reordering, not loss.
  std::uint64_t late_bytes = 0;
  /// The smallest one-way delay above its path's minimum, over all paths.
  Duration min_queue_delay = Duration::max();
  /// How many delay samples came from another session than the one before.
  std::uint32_t session_change_count = 0;
  /// Datagrams of any kind.
  std::uint64_t read_packet_count = 0;
  std::uint64_t sent_packet_count = 0;
  Duration send_time{};
  /// The minimum of ShardContext::socket_wait.
  Duration min_socket_wait = Duration::max();

  LinkObservation& operator+=(const LinkObservation& other);
};

/// Returns the factor by which an estimate grows in `elapsed`, `calm_time` after it last met its
/// limit. The growth accelerates, so that the estimate lingers near a limit but leaves a stale one.
double get_growth_factor(Duration calm_time, Duration elapsed, Duration interval);

/// Delay or loss that all paths share is the link's: foreign traffic, a degraded link or other
/// receivers. That of one path is its sender's concern.
class LinkEstimator {
 public:
  LinkEstimator(double link_rate, double buffer_bytes);

  /// Returns bytes per second.
  double get_rate() const { return rate_; }
  void add_observation(Instant now, const LinkObservation& observation);

 private:
  void finish_interval(Instant now);
  bool has_common_delay();
  /// If a round with overflow losses has ended, returns the highest rate that arrived in it.
  std::optional<double> find_overflow_rate(Instant now, double arrival_rate);

  double link_rate_;
  Duration buffer_time_;
  Duration interval_duration_;
  double rate_;
  LinkObservation interval_;
  Instant interval_start_;
  Instant congestion_time_;
  Instant heavy_loss_expiry_;
  /// What the paths show whatever the load.
  double baseline_delay_seconds_ = 0;
  LossClassifier losses_;
  Instant loss_round_start_;
  double max_arrival_rate_ = 0;
};

}  // namespace pullwire
