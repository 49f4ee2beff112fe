// Tells the drops at the ingress from other loss. See journal/ingress-overflow.md.
#pragma once

#include "budget/congestion_meters.hpp"

namespace pullwire {

/// A buffer overflows only while its link is busy. Random loss and the overflows of uplinks occur
/// at any time, so their rate is measured while the link is not busy, and the excess counts.
class OverflowDetector {
 public:
  struct LinkState {
    bool is_busy = false;
    /// Whether the delivery rate is well below its recent peak.
    bool is_load_reduced = false;
    /// The bytes that arrive per round trip.
    double flight_bytes = 0;
    std::size_t sender_count = 0;
  };

  /// Returns the part of the granted bytes that never reaches the link.
  double get_random_loss() const { return random_loss_; }

  void add_gap(const SenderSample& sample) { gaps_.push_back(sample); }
  /// Judges the gaps since the previous call, among `arrived_bytes` of data.
  bool detect_overflow(double arrived_bytes, const LinkState& link);
  /// Forgets the gaps so far, but not the base loss.
  void discard_gaps();

 private:
  std::vector<SenderSample> gaps_;
  /// The loss while the link is busy, and the loss at any time.
  LossMeter buffer_meter_;
  LossMeter policer_meter_;
  /// The loss while the link is not busy, and the bytes over which it is averaged.
  double base_loss_ = 0.01;
  double base_loss_bytes_ = 0;
  /// The part of `base_loss_` that no policer causes.
  double random_loss_ = 0;
};

}  // namespace pullwire
