// BBR version 3, after draft-ietf-ccwg-bbr, without its undo of spurious losses.
#pragma once

#include <array>
#include <limits>

#include "sender/uplink_controller.hpp"

namespace pullwire {

/// It starts from the same window and rate as `UplinkModel`, and a timeout is no loss to it,
/// because a timeout may belong to another receiver's path.
class BbrController final : public UplinkController {
 public:
  double get_rate() const override;
  bool is_rate_measured() const override { return has_full_bandwidth_; }
  double get_pacing_rate() const override { return pacing_rate_; }
  Duration get_queue_delay(Instant now) const override { return std::max(0ns, pacing_time_ - now); }
  std::uint64_t get_allowance(Instant now, Duration burst_time, Duration) const override;
  Instant get_next_send_time(Duration burst_time, Duration) const override;
  void mark_limited() override;
  UplinkMark add_packet(Instant now, std::uint32_t wire_size) override;
  void handle_acked(const SentPacket& packet) override;
  void handle_lost(const SentPacket& packet, bool is_timeout) override;
  void add_feedback(Instant now, UplinkFeedback feedback) override;

 private:
  enum class State : std::uint8_t { startup, drain, down, cruise, refill, up, probe_rtt };
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  double get_bandwidth() const;
  double get_bdp() const { return get_bandwidth() * to_seconds(min_rtt_); }
  double get_headroom_bound() const;
  void enter_state(State state);
  void check_full_bandwidth(double delivery_rate);
  void finish_loss_round();
  void update_state(double delivery_rate, bool is_round_start);
  void update_min_rtt(Duration sample, bool is_round_start);
  void update_window_and_pacing();

  State state_ = State::startup;
  Instant now_;
  Instant state_time_;
  Instant pacing_time_;
  double pacing_rate_ = 200_mbit;
  double window_ = 128_KiB;
  double flight_ = 0;
  std::uint64_t sent_bytes_ = 0;
  DeliveryMark delivery_;
  SentPacket newest_;
  double newly_acked_ = 0;
  bool is_limited_ = false;
  bool was_window_limited_ = false;
  double app_limited_end_ = 0;
  double round_end_ = 0;
  double rounds_since_probe_ = 0;
  std::array<double, 2> max_bandwidths_{};
  bool is_probe_ending_ = false;
  bool is_probe_sample_ = false;
  Duration min_rtt_ = Duration::max();
  Instant min_rtt_time_;
  double full_bandwidth_ = 0;
  int plateau_count_ = 0;
  bool has_full_bandwidth_ = false;
  double long_term_flight_ = kInfinity;
  double short_term_flight_ = kInfinity;
  double short_term_bandwidth_ = kInfinity;
  double latest_bandwidth_ = 0;
  double latest_flight_ = 0;
  double round_loss_count_ = 0;
  bool was_round_loss_high_ = false;
  double probe_growth_ = 0;
  bool was_probe_too_high_ = false;
  bool was_probe_precautionary_ = false;
  Instant aggregation_time_;
  double aggregation_bytes_ = 0;
  std::array<double, 10> extra_acked_{};
  std::size_t round_count_ = 0;
};

}  // namespace pullwire
