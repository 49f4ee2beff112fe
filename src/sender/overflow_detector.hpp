// Tells the few losses of a shared buffer's overflow from random loss.
#pragma once

#include <algorithm>
#include <cmath>

#include "sender/uplink_round.hpp"

namespace pullwire {

/// `LossClassifier` needs 2% of loss, which starves CUBIC. Here one lost packet is an overflow,
/// unless the queue has been much longer or the path also loses packets without a queue.
class OverflowDetector {
 public:
  void add_queue_delay(const UplinkRound& round) {
    buffer_seconds_ = std::max(to_seconds(round.get_mean_excess_delay()),
                               buffer_seconds_ * get_decay_factor(round, kBufferMemory));
  }

  void add_losses(const UplinkRound& round) {
    packet_count_ = packet_count_ * kCountDecay + round.acked_count + round.lost_count;
    lost_count_ = lost_count_ * kCountDecay + round.lost_count;
    random_loss_ *= get_decay_factor(round, kRandomLossMemory);
  }

  /// Returns whether the loss in `round` came from a full buffer.
  bool is_overflow(const UplinkRound& round) const {
    if (round.lost_count == 0 ||
        (to_seconds(round.max_excess_delay) < kFullFraction * buffer_seconds_ &&
         !exceeds_random_loss(kHeavyLoss))) {
      return false;
    }
    const double expected_count = random_loss_ * packet_count_;
    return random_loss_ == 0 || lost_count_ > kRandomLossMargin * expected_count +
                                                  kDeviationFactor * std::sqrt(expected_count) +
                                                  kMinLossCount;
  }

  /// Returns whether the recent share of lost packets is more than `excess` above the random one.
  bool exceeds_random_loss(double excess) const {
    return lost_count_ > packet_count_ * (random_loss_ + excess) + kMinLossCount;
  }

  /// Returns whether the recent loss is too high to be random. A buffer that has been full for
  /// longer than the minimum delay is remembered shows no queue, but only this.
  bool is_loss_excessive() const { return exceeds_random_loss(kMaxRandomLoss - random_loss_); }

  /// `loss` is the share of packets lost after a back-off, while there was no queue.
  void set_random_loss(double loss) {
    // Its sample is short, and the recent share may include an overflow.
    random_loss_ = std::min(
        {kMaxRandomLoss, kSampleMargin * loss, lost_count_ / std::max(1.0, packet_count_)});
  }

 private:
  static constexpr double kCountDecay = 0.9;
  static constexpr Duration kBufferMemory = 20s;
  static constexpr Duration kRandomLossMemory = 10s;
  static constexpr double kMaxDecayPerRound = 0.01;
  static constexpr double kFullFraction = 0.7;
  /// This much loss is an overflow at any delay, as the buffer may have shrunk.
  static constexpr double kHeavyLoss = 0.1;
  static constexpr double kRandomLossMargin = 1.25;
  static constexpr double kDeviationFactor = 3;
  static constexpr double kMinLossCount = 4;
  static constexpr double kSampleMargin = 3;
  static constexpr double kMaxRandomLoss = 0.2;

  static double get_decay_factor(const UplinkRound& round, Duration memory) {
    return 1 - std::min(kMaxDecayPerRound, to_seconds(round.round_trip_time) / to_seconds(memory));
  }

  /// The longest recent queue, which the buffer is known to hold.
  double buffer_seconds_ = 0;
  double random_loss_ = 0;
  /// Decaying sums over the recent rounds.
  double packet_count_ = 0;
  double lost_count_ = 0;
};

}  // namespace pullwire
