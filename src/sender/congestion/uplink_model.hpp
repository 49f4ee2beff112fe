// The uplink controller: a model of the bottleneck's rate and queue.
#pragma once

#include <cstdint>

#include "sender/congestion/competing_window.hpp"
#include "sender/congestion/pacing_gain.hpp"
#include "sender/congestion/uplink_controller.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

/// Models the bottleneck as a FIFO queue that drains at the estimated rate, corrects that queue by
/// each measured delay, and sends while it is short. If the link is faster than the estimate, the
/// corrections make room for more, which probes for the rate. Random loss and idle gaps leave the
/// estimate alone. Beside other flows, `CompetingWindow` overrules it.
/// journal/uplink-model.md and journal/uplink-controller.md have the measurements.
class UplinkModel final : public UplinkController {
 public:
  double get_rate() const override { return estimate_.rate; }
  double get_pacing_rate() const override;
  Duration get_queue_delay(Instant now) const override { return std::max(0ns, drain_time_ - now); }
  std::uint64_t get_allowance(Instant now, Duration burst_time,
                              Duration round_trip_time) const override;
  Instant get_next_send_time(Duration burst_time, Duration round_trip_time) const override;
  void mark_limited() override { round_.was_limited = true; }
  UplinkMark add_packet(Instant now, std::uint32_t wire_size) override;
  void remove_from_flight(const SentPacket& packet) override {
    bytes_in_flight_ -= packet.wire_size;
  }
  void handle_acked(const SentPacket& packet) override;
  void handle_lost(const SentPacket& packet) override;
  void add_feedback(Instant now, UplinkFeedback feedback) override;

 private:
  static constexpr double kInitialRate = 100_mbit;
  static constexpr double kInitialWindow = 128 * 1024;

  /// Rates are bytes per second.
  struct Estimate {
    double rate = kInitialRate;
    /// The highest rate that samples support.
    double proven_rate = 0;
    /// Whether a sample has measured the bottleneck. Until then `rate` is a guess.
    bool is_saturated = false;
  };

  Duration get_packet_time() const;
  Duration get_target_delay(Duration round_trip_time) const;
  Duration scale_burst_time(Duration burst_time) const;
  double get_window(Duration round_trip_time) const;
  /// Returns the time from which the modelled queue is short enough for another burst.
  Instant get_queue_release_time(Duration round_trip_time) const;
  void update_rate(const RateSample& sample);
  void check_base_delay(const UplinkFeedback& feedback);
  void correct_queue(const UplinkFeedback& feedback);
  void finish_round(Instant now, const UplinkFeedback& feedback);
  void back_off(double delivered_share);

  Estimate estimate_;
  /// The estimate when a packet last met no queue. It returns if the delay since was not a queue.
  Estimate unqueued_estimate_;
  /// The latest `UplinkFeedback::queue_rate`.
  double queue_rate_ = kInitialRate;
  /// The bytes in flight that need no proven rate.
  double initial_window_ = kInitialWindow;
  /// The queue that the bottleneck held at its last heavy loss. It bounds bursts, and grows back.
  Duration buffer_time_ = kMaxRoundTripTime;
  bool has_overflowed_ = false;
  PacingGain gain_;
  UplinkLossClassifier losses_;
  CompetingWindow competing_window_;
  UplinkRound round_;

  Instant drain_time_;
  Instant pacing_time_;
  Instant busy_start_time_;
  /// Whether sending pauses until the modelled queue is empty.
  bool is_emptying_ = false;
  /// While not 0, one packet is sent at a time, until one with nothing ahead of it is acked.
  std::uint32_t draining_round_count_ = 0;
  /// If not 0, one packet follows the emptying, and then a pause this long. That packet then has an
  /// ack of its own, which reports a delay without any of the sender's queue.
  Duration probe_gap_{};
  /// Positions in the cumulative count of `sent_bytes_`.
  std::uint64_t busy_start_bytes_ = 0;
  std::uint64_t corrected_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t bytes_in_flight_ = 0;
};

}  // namespace pullwire
