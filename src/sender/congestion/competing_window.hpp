// Shares a bottleneck with flows that fill its buffer.
#pragma once

#include <cstdint>
#include <optional>

#include "sender/congestion/share_estimator.hpp"
#include "sender/congestion/uplink_loss_classifier.hpp"

namespace pullwire {

/// A sender that yields to delay starves beside TCP in a deep buffer, and one that ignores a little
/// loss starves CUBIC in a shallow one. This window follows CUBIC's curve and aims at a little
/// under half of the bottleneck. It is a lower bound on the bytes that may be in flight, and after
/// an overflow an upper bound too. It is off until the uplink has limited the sender for seconds,
/// or another flow's queue was measured.
class CompetingWindow {
 public:
  /// Returns 0 while the window is off.
  double get_bytes() const { return bytes_; }
  /// Returns the bytes per second that fill the window.
  double get_rate() const { return rate_; }
  bool is_upper_bound() const { return is_upper_bound_; }
  bool is_shared() const;
  bool is_bulk() const;
  /// Returns whether the window is so far below its last overflow that it cannot cause another.
  bool is_backed_off() const;
  /// Returns whether the round had a queue, or other flows are known to fill one.
  bool sees_congestion(const UplinkRound& round) const {
    return share_.has_queue(round) || is_shared();
  }

  /// Calls are in the order of `feedback.sent_bytes`. `link_rate` is the estimate of the
  /// delay-based model in bytes per second.
  void add_feedback(Instant now, const UplinkFeedback& feedback, double link_rate);
  /// Returns how long the sender should pause after its latest packet, to measure its share.
  Duration finish_round(const UplinkRound& round, double link_rate, bool is_overflow,
                        bool is_policed, const UplinkLossClassifier& losses);

 private:
  double get_min_bytes() const;
  void update_window(const UplinkRound& round, bool has_queue, bool is_overflow, bool is_policed,
                     const UplinkLossClassifier& losses);
  void back_off(const UplinkRound& round, bool is_buffer_full);
  void grow(const UplinkRound& round, bool has_queue);

  ShareEstimator share_;
  double bytes_ = 0;
  double rate_ = 0;
  /// Below 1 on a short path without a queue, where a few packets per round are already a high
  /// rate.
  double round_scale_ = 1;
  /// The window at the last overflow, and the time until the curve returns to it.
  double plateau_bytes_ = 0;
  double plateau_seconds_ = 0;
  bool is_upper_bound_ = false;
  /// Whether, since the last overflow, no queue was longer than the delay-based model's own.
  bool is_buffer_shallow_ = false;
  std::uint32_t recovery_round_count_ = 0;
  Duration limited_time_{};
  /// `UplinkMark::sent_bytes` at the start of the pause whose effect is not yet measured.
  std::optional<std::uint64_t> pause_bytes_;
  std::uint32_t unmeasured_round_count_ = 0;
};

}  // namespace pullwire
