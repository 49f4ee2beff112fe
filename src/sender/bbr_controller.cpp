#include "sender/bbr_controller.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {
namespace {

constexpr double kSegmentSize = 1500;
constexpr double kMinWindow = 4 * kSegmentSize;
constexpr double kLossThreshold = 0.02;
constexpr double kBeta = 0.7;
constexpr double kHeadroom = 0.15;
/// By `State`.
constexpr std::array kPacingGains = {2.77, 0.5, 0.9, 1.0, 1.0, 1.25, 1.0};
constexpr std::array kWindowGains = {2.0, 2.0, 2.0, 2.0, 2.0, 2.25, 0.5};

}  // namespace

double BbrController::get_bandwidth() const {
  return std::min(std::ranges::max(max_bandwidths_), short_term_bandwidth_);
}

double BbrController::get_rate() const {
  return has_full_bandwidth_ ? std::max(get_bandwidth(), 8'000.0) : pacing_rate_ / 2;
}

double BbrController::get_headroom_bound() const {
  return std::max(kMinWindow, (1 - kHeadroom) * long_term_flight_);
}

std::uint64_t BbrController::get_allowance(Instant now, Duration burst_time, Duration) const {
  const Duration lead = get_queue_delay(now);
  const Duration burst = std::min<Duration>(burst_time, 1ms);
  return flight_ >= window_ || lead > burst / 2
             ? 0
             : static_cast<std::uint64_t>(
                   1 + std::min(window_ - flight_, to_seconds(burst - lead) * pacing_rate_));
}

Instant BbrController::get_next_send_time(Duration, Duration) const {
  return flight_ >= window_ ? kNever : pacing_time_;
}

void BbrController::mark_limited() {
  is_limited_ = true;
  was_window_limited_ |= flight_ >= window_;
}

UplinkMark BbrController::add_packet(Instant now, std::uint32_t wire_size) {
  if (flight_ == 0) {
    delivery_.first_send_time = delivery_.time = aggregation_time_ = now;
  }
  if (!std::exchange(is_limited_, false) && now > pacing_time_) {
    app_limited_end_ = delivery_.delivered + flight_ + 1;
  }
  flight_ += wire_size;
  sent_bytes_ += wire_size;
  pacing_time_ = std::max(pacing_time_, now) + from_seconds(wire_size / pacing_rate_);
  delivery_.flight = flight_;
  delivery_.is_app_limited = delivery_.delivered < app_limited_end_;
  return {sent_bytes_, now, sent_bytes_ - wire_size, from_seconds(wire_size / get_rate()),
          delivery_};
}

void BbrController::handle_acked(const SentPacket& packet) {
  flight_ -= packet.state == SentPacket::State::in_flight ? packet.wire_size : 0;
  delivery_.delivered += packet.wire_size;
  newly_acked_ += packet.wire_size;
  newest_ = packet;
}

void BbrController::handle_lost(const SentPacket& packet, bool is_timeout) {
  flight_ -= packet.wire_size;
  if (is_timeout) {
    return;
  }
  delivery_.lost += packet.wire_size;
  ++round_loss_count_;
  const DeliveryMark& mark = packet.uplink_mark.delivery;
  const bool is_too_high = delivery_.lost - mark.lost > kLossThreshold * mark.flight;
  was_round_loss_high_ |= is_too_high;
  if (is_too_high && std::exchange(is_probe_sample_, false)) {
    was_probe_too_high_ = true;
    if (!mark.is_app_limited) {
      long_term_flight_ = std::max(mark.flight, kBeta * std::min(get_bdp(), window_));
    }
    if (state_ == State::up) {
      enter_state(State::down);
    }
  }
}

void BbrController::enter_state(State state) {
  state_ = state;
  if (state == State::cruise) {
    return;
  }
  state_time_ = now_;
  round_end_ = delivery_.delivered;
  rounds_since_probe_ = 0;
  if (state == State::down) {
    is_probe_ending_ = true;
    round_loss_count_ = 0;
  } else if (state == State::refill) {
    short_term_bandwidth_ = short_term_flight_ = kInfinity;
    was_probe_precautionary_ = false;
  } else if (state == State::up) {
    is_probe_sample_ = true;
    probe_growth_ = kSegmentSize;
    full_bandwidth_ = plateau_count_ = 0;
  }
}

void BbrController::check_full_bandwidth(double delivery_rate) {
  if (delivery_rate >= 1.25 * full_bandwidth_) {
    full_bandwidth_ = delivery_rate;
    plateau_count_ = 0;
  } else if (++plateau_count_ >= 3) {
    has_full_bandwidth_ = true;
  }
}

void BbrController::finish_loss_round() {
  if (state_ == State::startup && was_round_loss_high_ && round_loss_count_ >= 6) {
    has_full_bandwidth_ = true;
    long_term_flight_ = std::max(get_bdp(), latest_flight_);
  } else if (round_loss_count_ != 0 && state_ != State::startup && state_ != State::refill &&
             state_ != State::up) {
    short_term_bandwidth_ = std::max(latest_bandwidth_, kBeta * get_bandwidth());
    short_term_flight_ = std::max(latest_flight_, kBeta * std::min(short_term_flight_, window_));
  }
  round_loss_count_ = latest_bandwidth_ = latest_flight_ = 0;
  was_round_loss_high_ = false;
}

void BbrController::add_feedback(Instant now, UplinkFeedback /*feedback*/) {
  now_ = delivery_.time = now;
  const DeliveryMark& mark = newest_.uplink_mark.delivery;
  delivery_.first_send_time = newest_.send_time;
  const double delivered = delivery_.delivered - mark.delivered;
  const double delivery_rate =
      delivered / to_seconds(std::max(
                      {now - mark.time, newest_.send_time - mark.first_send_time, Duration(1us)}));
  const bool is_round_start = mark.delivered >= round_end_;
  latest_bandwidth_ = std::max(latest_bandwidth_, delivery_rate);
  latest_flight_ = std::max(latest_flight_, delivered);
  if (!mark.is_app_limited || delivery_rate >= std::ranges::max(max_bandwidths_)) {
    max_bandwidths_[1] = std::max(max_bandwidths_[1], delivery_rate);
  }
  if (is_round_start) {
    round_end_ = delivery_.delivered;
    ++rounds_since_probe_;
    extra_acked_[++round_count_ % extra_acked_.size()] = 0;
    finish_loss_round();
    if (!mark.is_app_limited) {
      check_full_bandwidth(delivery_rate);
    }
  }
  double expected = get_bandwidth() * to_seconds(now - aggregation_time_);
  if (aggregation_bytes_ <= expected) {
    aggregation_bytes_ = expected = 0;
    aggregation_time_ = now;
  }
  aggregation_bytes_ += newly_acked_;
  double& extra = extra_acked_[round_count_ % extra_acked_.size()];
  extra = std::max(extra, std::min(aggregation_bytes_ - expected, window_));
  update_min_rtt(now - newest_.send_time, is_round_start);
  update_state(delivery_rate, is_round_start);
  update_window_and_pacing();
  newly_acked_ = 0;
  was_window_limited_ &= !is_round_start;
}

void BbrController::update_min_rtt(Duration sample, bool is_round_start) {
  const bool has_expired = min_rtt_ != Duration::max() && now_ > min_rtt_time_ + 10s;
  if (has_expired && newest_.uplink_mark.delivery.flight > newest_.wire_size) {
    enter_state(State::probe_rtt);
    app_limited_end_ = delivery_.delivered + flight_ + 1;
  } else if (state_ == State::probe_rtt && is_round_start && now_ > state_time_ + 200ms) {
    short_term_bandwidth_ = short_term_flight_ = kInfinity;
    enter_state(has_full_bandwidth_ ? State::down : State::startup);
  }
  if (sample < min_rtt_ || has_expired) {
    min_rtt_ = sample;
    min_rtt_time_ = now_;
  }
}

void BbrController::update_state(double delivery_rate, bool is_round_start) {
  const DeliveryMark& mark = newest_.uplink_mark.delivery;
  if (is_round_start && std::exchange(is_probe_ending_, false)) {
    is_probe_sample_ = false;
    if (!mark.is_app_limited) {
      max_bandwidths_ = {max_bandwidths_[1], delivery_rate};
    }
    if (was_probe_precautionary_ && !was_probe_too_high_) {
      enter_state(State::refill);
      return;
    }
  }
  const bool is_bound = was_window_limited_ && window_ >= long_term_flight_;
  if (delivery_.lost - mark.lost <= kLossThreshold * mark.flight) {
    long_term_flight_ = std::max(long_term_flight_, mark.flight);
    if (state_ == State::up && is_bound) {
      long_term_flight_ += probe_growth_ * newly_acked_ / window_;
      probe_growth_ = std::min(window_, probe_growth_ * (is_round_start ? 2 : 1));
    }
  }
  switch (state_) {
    case State::startup:
      if (has_full_bandwidth_) {
        enter_state(State::drain);
      }
      break;
    case State::drain:
      if (flight_ <= get_bdp() || rounds_since_probe_ > 3) {
        enter_state(State::down);
      }
      break;
    case State::down:
    case State::cruise:
      // The sender's byte count stands in for the draft's random part of the wait.
      if (now_ > state_time_ + 2s + 1ms * (sent_bytes_ % 997) ||
          rounds_since_probe_ >= std::min(std::min(get_bdp(), window_) / kSegmentSize, 63.0)) {
        enter_state(State::refill);
      } else if (flight_ <= std::min(get_headroom_bound(), get_bdp())) {
        enter_state(State::cruise);
      }
      break;
    case State::refill:
      if (is_round_start) {
        enter_state(State::up);
      }
      break;
    case State::up:
      plateau_count_ = is_bound ? 0 : plateau_count_;
      was_probe_precautionary_ = was_probe_too_high_ && flight_ >= long_term_flight_;
      if (was_probe_precautionary_ || plateau_count_ >= 3) {
        was_probe_too_high_ = false;
        enter_state(State::down);
      }
      break;
    case State::probe_rtt:
      break;
  }
}

void BbrController::update_window_and_pacing() {
  const auto index = static_cast<std::size_t>(state_);
  const double rate = std::max(0.99 * kPacingGains[index] * get_bandwidth(), 8'000.0);
  pacing_rate_ = has_full_bandwidth_ ? rate : std::max(pacing_rate_, rate);
  const double target =
      kWindowGains[index] * get_bdp() + (state_ == State::up ? 2 * kSegmentSize : 0) +
      (state_ == State::probe_rtt ? 0 : std::ranges::max(extra_acked_) + pacing_rate_ / 1000);
  if (has_full_bandwidth_) {
    window_ = std::min(window_ + newly_acked_, target);
  } else if (window_ < target) {
    window_ += newly_acked_;
  }
  const bool has_headroom = state_ == State::cruise || state_ == State::probe_rtt;
  window_ =
      std::max(kMinWindow, std::min({window_, short_term_flight_,
                                     has_headroom ? get_headroom_bound() : long_term_flight_}));
}

}  // namespace pullwire
