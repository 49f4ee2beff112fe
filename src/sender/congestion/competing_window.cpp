#include "sender/congestion/competing_window.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pullwire {
namespace {

/// A shorter transfer is over before it can starve another flow, and must not pay for a back-off.
constexpr Duration kBulkTime = 2s;
constexpr std::uint32_t kRoundsPerPause = 3;

/// The window aims between the first two shares. Above the third, the sender counts as alone.
constexpr double kMinShare = 0.38;
constexpr double kMaxShare = 0.5;
constexpr double kUnsharedShare = 0.8;
/// The relative change of the window per unit of share outside that range.
constexpr double kDeficitGain = 0.25;
constexpr double kExcessGain = 0.4;
/// While the sender is alone, the window stays below this part of what the path holds.
constexpr double kUnsharedFraction = 0.7;
/// BBR ignores loss, and in a shallow buffer causes about 0.2 of it per unit of the others' share.
/// Below kMinShare, the window tolerates a base plus this slope times its share.
constexpr double kToleratedLoss = 0.035;
constexpr double kToleratedLossSlope = 0.4;

/// The factors for a share above and below kMaxShare.
constexpr double kBackoffFactor = 0.7;
constexpr double kMinorityBackoffFactor = 0.8;
/// A plateau below the previous one is lowered further, which leaves room for a new flow.
constexpr double kConvergenceFactor = 0.9;
/// Losses this many rounds after a back-off belong to the same overflow.
constexpr std::uint32_t kRecoveryRounds = 2;
/// CUBIC's growth: per round trip at least, and per second cubed from the plateau.
constexpr double kMinIncreaseBytes = 800;
constexpr double kCubicBytes = 600;
/// The window grows only while it is below this multiple of what the sender uses.
constexpr double kMaxUnusedFactor = 1.5;
/// Multiples of the plateau: no overflow is expected below one, and the limit is gone above one.
constexpr double kBackedOffFactor = 0.85;
constexpr double kReleaseFactor = 1.2;

double get_pipe_bytes(double link_rate, Duration round_trip_time, Duration queue_delay) {
  return link_rate * to_seconds(round_trip_time - queue_delay);
}

/// Returns whether the queue was well above the delay-based model's target plus its burst.
bool has_long_queue(const UplinkRound& round) {
  return round.queue_delay >
         (round.round_trip_time - round.queue_delay) * 3 / 5 + 4ms + round.jitter;
}

}  // namespace

double CompetingWindow::get_min_bytes() const {
  return kMinWindowBytes * round_scale_;
}

bool CompetingWindow::is_shared() const {
  return share_.get_share() < kUnsharedShare;
}

bool CompetingWindow::is_bulk() const {
  return limited_time_ >= kBulkTime;
}

bool CompetingWindow::is_backed_off() const {
  return is_upper_bound_ && recovery_round_count_ == 0 &&
         bytes_ < kBackedOffFactor * plateau_bytes_;
}

void CompetingWindow::add_feedback(Instant now, const UplinkFeedback& feedback, double link_rate) {
  const bool follows_pause = pause_bytes_ && feedback.sent_bytes > *pause_bytes_;
  if (follows_pause) {
    pause_bytes_.reset();
  }
  if (!share_.add_feedback(feedback, is_upper_bound_ ? rate_ : link_rate, follows_pause) ||
      bytes_ == 0) {
    return;
  }
  unmeasured_round_count_ = 0;
  if (is_shared()) {
    const double excess = std::max(0.0, share_.get_share() - kMaxShare);
    bytes_ = std::max(get_min_bytes(), bytes_ * (1 - kExcessGain * excess));
  } else if (!is_upper_bound_) {
    bytes_ = std::min(bytes_, get_pipe_bytes(kUnsharedFraction * link_rate,
                                             now - feedback.send_time, feedback.queue_delay));
  }
}

Duration CompetingWindow::finish_round(const UplinkRound& round, double link_rate, bool is_overflow,
                                       bool is_policed, const UplinkLossClassifier& losses) {
  const bool has_queue = share_.has_queue(round);
  round_scale_ = sees_congestion(round) ? 1 : round.get_weight();
  share_.finish_round(round, has_queue && round.lost_count != 0 && is_backed_off());
  limited_time_ =
      round.was_limited
          ? std::min(limited_time_ + std::min(round.round_trip_time, kBulkTime / 2), 2 * kBulkTime)
          : limited_time_ / 2;
  if (!is_bulk() && !is_shared()) {
    bytes_ = rate_ = 0;
    is_upper_bound_ = false;
    return {};
  }
  if (bytes_ == 0) {
    bytes_ = get_pipe_bytes(link_rate, round.round_trip_time, round.queue_delay);
    plateau_seconds_ = 0;
  }
  update_window(round, has_queue, is_overflow, is_policed, losses);
  is_buffer_shallow_ = is_buffer_shallow_ && !has_long_queue(round);
  is_upper_bound_ =
      is_upper_bound_ && is_bulk() &&
      (is_shared() || (is_buffer_shallow_ && bytes_ < kReleaseFactor * plateau_bytes_));
  bytes_ = std::max(bytes_, get_min_bytes());
  rate_ = bytes_ / to_seconds(round.round_trip_time + 1us);

  if (++unmeasured_round_count_ < kRoundsPerPause || !has_queue || !round.was_limited ||
      pause_bytes_) {
    return {};
  }
  pause_bytes_ = round.start_bytes + round.sent_bytes;
  unmeasured_round_count_ = 0;
  return share_.choose_pause(round.round_trip_time);
}

void CompetingWindow::update_window(const UplinkRound& round, bool has_queue, bool is_overflow,
                                    bool is_policed, const UplinkLossClassifier& losses) {
  const double share = share_.get_share();
  const bool is_loss_tolerated =
      share < kMinShare &&
      !losses.exceeds_random_loss(kToleratedLoss + kToleratedLossSlope * share);
  const bool is_buffer_full = sees_congestion(round) || losses.is_loss_excessive();
  if (recovery_round_count_ != 0) {
    --recovery_round_count_;
  } else if (is_backed_off() && round.lost_count != 0 && !is_buffer_full) {
    // The loss is random.
    is_upper_bound_ = false;
  } else if (is_overflow && !is_loss_tolerated) {
    back_off(round, is_buffer_full || is_policed);
  } else if (round.was_limited &&
             bytes_ < kMaxUnusedFactor * static_cast<double>(round.sent_bytes) &&
             (share < kMaxShare || !has_queue || (is_upper_bound_ && !is_shared()))) {
    grow(round, has_queue);
  }
}

void CompetingWindow::back_off(const UplinkRound& round, bool is_buffer_full) {
  // Without a queue, a burst overflowed a tiny buffer before the link was full.
  if (is_bulk() && (is_buffer_full || is_upper_bound_)) {
    if (!std::exchange(is_upper_bound_, true)) {
      // Until now the delay-based model may have sent more than the window.
      const Duration length = std::max(round.round_trip_time, round.end_time - round.start_time);
      bytes_ = std::max(is_shared() ? bytes_ : 0, static_cast<double>(round.acked_bytes) *
                                                      to_seconds(round.round_trip_time) /
                                                      to_seconds(length + 1us));
    }
    is_buffer_shallow_ = true;
  }
  plateau_bytes_ = bytes_ < plateau_bytes_ ? kConvergenceFactor * bytes_ : bytes_;
  bytes_ =
      std::max(get_min_bytes(),
               bytes_ * (share_.get_share() > kMaxShare ? kBackoffFactor : kMinorityBackoffFactor));
  plateau_seconds_ = std::cbrt((plateau_bytes_ - bytes_) / kCubicBytes);
  recovery_round_count_ = kRecoveryRounds;
}

void CompetingWindow::grow(const UplinkRound& round, bool has_queue) {
  const double previous_seconds =
      std::exchange(plateau_seconds_, plateau_seconds_ - to_seconds(round.round_trip_time));
  const double cubic_bytes =
      kCubicBytes * (std::pow(previous_seconds, 3) - std::pow(plateau_seconds_, 3));
  const double deficit = has_queue ? std::max(0.0, kMinShare - share_.get_share()) : 0;
  bytes_ += std::max(kMinIncreaseBytes * round_scale_ * round_scale_, cubic_bytes) +
            kDeficitGain * deficit * bytes_;
}

}  // namespace pullwire
