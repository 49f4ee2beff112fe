#include "sender/congestion/uplink_loss_classifier.hpp"

#include <cmath>
#include <utility>

namespace pullwire {
namespace {

constexpr double kCountDecay = 0.9;
constexpr double kIntervalPackets = 128;
/// The longest queue and the random loss are forgotten with this time constant.
constexpr Duration kMemoryTime = 10s;
constexpr double kFullQueueFraction = 0.7;
constexpr double kHeavyLoss = 0.02;
constexpr double kMaxBaseline = 0.15;
/// In standard deviations of a Poisson count, plus as many packets. Loss comes in runs, so a heavy
/// verdict needs twice this margin.
constexpr double kChanceMargin = 3.5;

}  // namespace

bool UplinkLossClassifier::Counts::exceeds_loss(double loss, double margin) const {
  return lost > loss * total + margin * (std::sqrt(loss * total) + 1);
}

bool UplinkLossClassifier::exceeds_random_loss(double excess) const {
  return recent_.lost > (random_loss_ + excess) * recent_.total + kChanceMargin;
}

bool UplinkLossClassifier::is_loss_excessive() const {
  return exceeds_random_loss(2 * kSevereLoss - random_loss_);
}

void UplinkLossClassifier::update_random_loss(const UplinkRound& round, bool is_uncongested) {
  if (!is_uncongested || is_loss_excessive()) {
    if (const Counts counts = std::exchange(uncongested_, {});
        counts.total != 0 && counts.lost == 0) {
      random_loss_ = 0;
    }
    return;
  }
  uncongested_.add_round(round);
  if (round.lost_count != 0) {
    // The sample is short, and the recent share may include an overflow.
    random_loss_ =
        std::min({kMaxBaseline, kChanceMargin * uncongested_.get_share(), recent_.get_share()});
  }
}

bool UplinkLossClassifier::detect_heavy_loss(const UplinkRound& round) {
  if (!round.is_recovery) {
    interval_.add_round(round);
  }
  const double excess = interval_.get_share() - persistent_loss_;
  const bool is_heavy =
      excess > kHeavyLoss && interval_.exceeds_loss(persistent_loss_, 2 * kChanceMargin);
  if (!is_heavy && interval_.total < kIntervalPackets) {
    return false;
  }
  interval_ = {};
  if (std::exchange(was_heavy_, is_heavy)) {
    persistent_loss_ = std::min(kMaxBaseline, persistent_loss_ + excess / 2);
  } else if (excess < 0) {
    persistent_loss_ += excess / 32;
  }
  // The interval dilutes a loss that began in its last round.
  heavy_loss_ =
      std::max(excess, round.lost_count / (round.lost_count + round.acked_count + kChanceMargin));
  return is_heavy;
}

LossVerdict UplinkLossClassifier::classify_round(const UplinkRound& round, bool is_uncongested) {
  const double decay = std::exp(-to_seconds(round.round_trip_time) / to_seconds(kMemoryTime));
  buffer_seconds_ = std::max(to_seconds(round.get_mean_excess_delay()), buffer_seconds_ * decay);
  random_loss_ *= decay;
  // A back-off has answered the earlier losses, which would outnumber the packets of many rounds.
  const double count_decay = std::exchange(was_recovery_, round.is_recovery) ? 0 : kCountDecay;
  recent_ = {recent_.total * count_decay, recent_.lost * count_decay};
  recent_.add_round(round);
  update_random_loss(round, is_uncongested);
  if (detect_heavy_loss(round)) {
    return LossVerdict::heavy;
  }
  const bool is_queue_full =
      to_seconds(round.max_excess_delay) >= kFullQueueFraction * buffer_seconds_ ||
      exceeds_random_loss(kSevereLoss);
  const bool is_random =
      is_uncongested || (random_loss_ != 0 && !recent_.exceeds_loss(random_loss_, kChanceMargin));
  return round.lost_count != 0 && is_queue_full && !is_random ? LossVerdict::full_queue
                                                              : LossVerdict::none;
}

}  // namespace pullwire
