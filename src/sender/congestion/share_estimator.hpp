// Measures the sender's part of the traffic in a bottleneck.
#pragma once

#include <algorithm>

#include "sender/congestion/rate_sampler.hpp"
#include "sender/congestion/uplink_round.hpp"

namespace pullwire {

/// A pause drains a queue by the pause's length times the sender's share of its traffic: fully if
/// the sender is alone, and not at all if the delay is that of other flows or of a longer route.
class ShareEstimator {
 public:
  /// Returns a value in [0, 1].
  double get_share() const { return std::clamp(share_, 0.0, 1.0); }
  /// Returns whether the round's queue was long enough to measure the share.
  bool has_queue(const UplinkRound& round) const;
  /// Returns a pause that gives a precise sample and does not idle the link.
  Duration choose_pause(Duration round_trip_time) const;

  /// Returns whether `feedback` gave a sample. Calls are in the order of its `sent_bytes`.
  /// `send_rate` is the sender's usual rate in bytes per second. `follows_pause` marks the first
  /// feedback after a pause; an idle period needs no mark.
  bool add_feedback(const UplinkFeedback& feedback, double send_rate, bool follows_pause);
  /// `is_full_after_backoff` is whether the buffer overflowed although the sender had backed off.
  void finish_round(const UplinkRound& round, bool is_full_after_backoff);

 private:
  /// Returns the typical error of the difference of two delays.
  Duration get_noise() const;

  UplinkFeedback previous_;
  double share_ = 1;
  double mean_error_seconds_ = 0.001;
  std::uint32_t empty_round_count_ = 0;
};

}  // namespace pullwire
