#include "budget/link_estimator.hpp"

#include <algorithm>

#include "base/datagram.hpp"

namespace pullwire {
namespace {

constexpr std::uint32_t kMinSampleCount = 16;
constexpr double kMinRateFraction = 1.0 / 64;
constexpr double kBackoffFactor = 0.96;
constexpr double kMaxDecreaseFactor = 0.75;
/// TCP keeps a queue in a deep buffer whatever the others send. So delay lowers the estimate below
/// this share of the link only soon after an interval that lost 1 / kHeavyLossDivisor.
constexpr double kMinDelayRateFraction = 0.4;
constexpr std::uint64_t kHeavyLossDivisor = 8;
constexpr Duration kHeavyLossMemory = 2s;
constexpr double kBaselineGain = 1.0 / 256;
/// The growth per interval starts here, and rises with each calm interval up to the maximum.
constexpr double kMinGrowth = 0.002;
constexpr double kGrowthStep = 0.0006;
constexpr double kMaxGrowth = 0.1;
/// About the longest common round trip: a lower rate takes this long to show in the losses.
constexpr Duration kLossRound = 100ms;

}  // namespace

LinkObservation& LinkObservation::operator+=(const LinkObservation& other) {
  arrived_bytes += other.arrived_bytes;
  lost_bytes += other.lost_bytes;
  late_bytes += other.late_bytes;
  min_queue_delay = std::min(min_queue_delay, other.min_queue_delay);
  session_change_count += other.session_change_count;
  read_packet_count += other.read_packet_count;
  sent_packet_count += other.sent_packet_count;
  send_time += other.send_time;
  min_socket_wait = std::min(min_socket_wait, other.min_socket_wait);
  return *this;
}

double get_growth_factor(Duration calm_time, Duration elapsed, Duration interval) {
  const double growth =
      std::min(kMaxGrowth, kMinGrowth + kGrowthStep * to_seconds(calm_time) / to_seconds(interval));
  return 1 + growth * to_seconds(elapsed) / to_seconds(interval);
}

LinkEstimator::LinkEstimator(double link_rate, double buffer_bytes)
    : link_rate_(link_rate),
      buffer_time_(from_seconds(buffer_bytes / link_rate)),
      interval_duration_(std::max<Duration>(10ms, 2 * buffer_time_)),
      rate_(link_rate) {}

void LinkEstimator::add_observation(Instant now, const LinkObservation& observation) {
  interval_ += observation;
  const Duration elapsed = now - interval_start_;
  if (elapsed >=
      (interval_.session_change_count >= kMinSampleCount ? 1 : 10) * interval_duration_) {
    finish_interval(now);
    interval_ = {};
    interval_start_ = now;
  }
}

bool LinkEstimator::has_common_delay() {
  const double delay_seconds = to_seconds(interval_.min_queue_delay);
  const double excess_seconds = delay_seconds - baseline_delay_seconds_;
  baseline_delay_seconds_ += excess_seconds * kBaselineGain;
  return excess_seconds > std::max(0.001, to_seconds(buffer_time_) / 2);
}

std::optional<double> LinkEstimator::find_overflow_rate(Instant now, double arrival_rate) {
  if (now < loss_round_start_) {
    return std::nullopt;
  }
  const std::uint64_t lost_bytes =
      interval_.lost_bytes - std::min(interval_.lost_bytes, interval_.late_bytes);
  losses_.count_packets(interval_.arrived_bytes / kBaseDatagramSize,
                        lost_bytes / kBaseDatagramSize);
  max_arrival_rate_ = std::max(max_arrival_rate_, arrival_rate);
  if (now < loss_round_start_ + kLossRound) {
    return std::nullopt;
  }
  const bool is_overflow = losses_.finish_round().has_value();
  loss_round_start_ = is_overflow ? now + kLossRound : now;
  // After a stall of the receiver the backlog arrives at the full rate, which clears the link.
  const double max_arrival_rate = std::exchange(max_arrival_rate_, 0);
  return is_overflow ? std::optional(max_arrival_rate) : std::nullopt;
}

void LinkEstimator::finish_interval(Instant now) {
  const double elapsed_seconds = to_seconds(now - interval_start_);
  const double arrival_rate = static_cast<double>(interval_.arrived_bytes) / elapsed_seconds;
  std::optional<double> limit;
  if (interval_.session_change_count >= kMinSampleCount) {
    limit = find_overflow_rate(now, arrival_rate);
    if (interval_.lost_bytes > interval_.late_bytes + interval_.arrived_bytes / kHeavyLossDivisor) {
      heavy_loss_expiry_ = now + kHeavyLossMemory;
    }
    const double min_rate = now < heavy_loss_expiry_ ? 0 : kMinDelayRateFraction * link_rate_;
    if (has_common_delay() && rate_ > min_rate) {
      limit = std::max(arrival_rate, min_rate);
    }
  }
  if (!limit) {
    rate_ *= get_growth_factor(now - congestion_time_, now - interval_start_, interval_duration_);
  } else if (kBackoffFactor * *limit < rate_) {
    congestion_time_ = now;
    rate_ = std::max(kBackoffFactor * *limit, kMaxDecreaseFactor * rate_);
  }
  rate_ = std::clamp(rate_, link_rate_ * kMinRateFraction, link_rate_);
}

}  // namespace pullwire
