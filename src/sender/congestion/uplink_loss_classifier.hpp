// Tells the overflow of a buffer or policer from a path's random loss.
#pragma once

#include "sender/congestion/uplink_round.hpp"

namespace pullwire {

enum class LossVerdict : std::uint8_t {
  none,
  /// A few packets, at a queue as long as the longest recent one. CUBIC backs off at these.
  full_queue,
  /// Enough packets to show that the sender is too fast, at any delay.
  heavy,
};

/// Overflow stops when the sender backs off, and other loss does not. What remains after a back-off
/// is therefore the baseline, and only loss well above it is overflow. There are two baselines,
/// because the loss that other flows cause remains too: it is not heavy, but it is not random.
class UplinkLossClassifier {
 public:
  /// `is_uncongested` is whether the sender is far below its last overflow and sees no queue.
  LossVerdict classify_round(const UplinkRound& round, bool is_uncongested);
  /// Returns whether the recent share of lost packets is more than `excess` above the random one.
  bool exceeds_random_loss(double excess) const;
  /// Returns whether the recent loss is too high to be random. A buffer that has been full for
  /// longer than the minimum delay is remembered shows no queue, but only this.
  bool is_loss_excessive() const;
  /// Returns the share of packets that overflowed at the last heavy verdict.
  double get_heavy_loss() const { return heavy_loss_; }

 private:
  struct Counts {
    void add_round(const UplinkRound& round) {
      total += round.acked_count + round.lost_count;
      lost += round.lost_count;
    }
    double get_share() const { return lost / std::max(1.0, total); }
    /// Returns whether chance does not explain the losses at a mean of `loss`.
    bool exceeds_loss(double loss, double margin) const;

    double total = 0;
    double lost = 0;
  };

  void update_random_loss(const UplinkRound& round, bool is_uncongested);
  bool detect_heavy_loss(const UplinkRound& round);

  /// What remained after a heavy verdict, and what remained without a queue.
  double persistent_loss_ = 0;
  double random_loss_ = 0;
  double heavy_loss_ = 0;
  /// The longest recent queue, which the buffer is known to hold.
  double buffer_seconds_ = 0;
  /// Decaying sums over the recent rounds.
  Counts recent_;
  Counts interval_;
  Counts uncongested_;
  bool was_heavy_ = false;
  bool was_recovery_ = false;
};

/// This much loss is an overflow at any delay, as the buffer may have shrunk or be a policer.
inline constexpr double kSevereLoss = 0.1;

}  // namespace pullwire
