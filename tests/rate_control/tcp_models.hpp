// Simplified CUBIC and BBR (version 1) senders, as competitors in virtual time.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// What a TCP sender knows about a packet when its outcome arrives. Counts are in packets.
struct TcpOutcome {
  Instant send_time;
  bool is_lost = false;
  /// The packets that were acked before it was sent, and by now.
  double prior_delivered_count = 0;
  double delivered_count = 0;
  double flight_count = 0;
};

class TcpModel {
 public:
  virtual ~TcpModel() = default;
  virtual void handle_outcome(Instant now, const TcpOutcome& outcome) = 0;
  /// Returns packets.
  virtual double get_window() const = 0;
  /// Returns packets per second.
  virtual double get_pacing_rate() const = 0;
};

class CubicModel final : public TcpModel {
 public:
  void handle_outcome(Instant now, const TcpOutcome& outcome) override {
    if (outcome.send_time <= backoff_time_) {
      return;
    }
    if (outcome.is_lost) {
      plateau_ = window_ < plateau_ ? 0.85 * window_ : window_;
      window_ = reno_window_ = std::max(2.0, 0.7 * window_);
      plateau_seconds_ = std::cbrt(std::max(0.0, plateau_ - window_) / 0.4);
      backoff_time_ = now;
    } else if (plateau_ == 0) {
      ++window_;
    } else {
      const double cubic_window =
          plateau_ + 0.4 * std::pow(to_seconds(now - backoff_time_) - plateau_seconds_, 3);
      reno_window_ += 0.53 / window_;
      window_ += std::clamp(std::max(cubic_window, reno_window_) / window_ - 1, 0.0, 0.5);
    }
  }
  double get_window() const override { return window_; }
  double get_pacing_rate() const override { return 1e6; }

 private:
  double window_ = 10;
  double reno_window_ = 0;
  /// The window at the last loss, and how long after it the curve returns there.
  double plateau_ = 0;
  double plateau_seconds_ = 0;
  Instant backoff_time_;
};

class BbrModel final : public TcpModel {
 public:
  void handle_outcome(Instant now, const TcpOutcome& outcome) override {
    has_loss_ = has_loss_ || outcome.is_lost;
    if (outcome.is_lost) {
      return;
    }
    const Duration round_trip_time = now - outcome.send_time;
    if (outcome.prior_delivered_count >= round_end_count_) {
      round_end_count_ = outcome.delivered_count;
      start_round();
    }
    double& rate = rates_[round_count_ % rates_.size()];
    rate = std::max(rate, (outcome.delivered_count - outcome.prior_delivered_count) /
                              to_seconds(round_trip_time));
    update_min_round_trip(now, round_trip_time);
    advance_phase(now, outcome.flight_count);
  }
  double get_window() const override {
    return is_probing_delay_ ? 4 : (is_starting() ? kStartGain : 2) * get_pipe_count() + 6;
  }
  double get_pacing_rate() const override {
    return get_rate() * (is_starting() ? kStartGain : phase_ == 0 ? 1.25 : phase_ == 1 ? 0.75 : 1);
  }

 private:
  static constexpr double kStartGain = 2.89;

  bool is_starting() const { return flat_round_count_ < 3; }
  double get_rate() const { return std::max(100.0, std::ranges::max(rates_)); }
  double get_pipe_count() const { return get_rate() * to_seconds(min_round_trip_time_); }

  void start_round() {
    if (is_starting()) {
      flat_round_count_ = get_rate() > 1.25 * start_rate_ ? 0 : flat_round_count_ + 1;
      start_rate_ = flat_round_count_ == 0 ? get_rate() : start_rate_;
    }
    if (!is_probing_delay_) {
      rates_[++round_count_ % rates_.size()] = 0;
    }
  }

  void update_min_round_trip(Instant now, Duration round_trip_time) {
    const bool has_expired = now > min_round_trip_expiry_ && round_count_ > 1;
    if (round_trip_time < min_round_trip_time_ || has_expired) {
      min_round_trip_time_ = round_trip_time;
      min_round_trip_expiry_ = now + 10s;
    }
    if (has_expired) {
      probe_end_time_ = now + round_trip_time + 200ms;
    }
    is_probing_delay_ = now < probe_end_time_;
  }

  void advance_phase(Instant now, double flight_count) {
    const bool is_due = now > phase_time_ + min_round_trip_time_;
    if (phase_ == 0 ? is_due && (has_loss_ || flight_count >= 1.25 * get_pipe_count())
                    : is_due || (phase_ == 1 && flight_count <= get_pipe_count())) {
      phase_ = (phase_ + 1) % 8;
      phase_time_ = now;
      has_loss_ = false;
    }
  }

  /// The highest delivery rate in each of the last rounds.
  std::array<double, 10> rates_{};
  std::size_t round_count_ = 0;
  double round_end_count_ = 0;
  double start_rate_ = 0;
  int flat_round_count_ = 0;
  Duration min_round_trip_time_ = 1s;
  Instant min_round_trip_expiry_;
  Instant probe_end_time_;
  bool is_probing_delay_ = false;
  int phase_ = 1;
  Instant phase_time_;
  bool has_loss_ = false;
};

}  // namespace pullwire
