#include "budget/pacing_backoff.hpp"

#include <algorithm>
#include <utility>

#include "base/datagram.hpp"
#include "budget/congestion_meters.hpp"

namespace pullwire {
namespace {

/// The part of all bytes, beyond the random loss, that makes an interval lossy.
constexpr double kHeavyLoss = 0.15;
/// The factor falls in large steps down to kCoarseMinFactor. Below it, each step lengthens the
/// transfers noticeably, so it falls by kFineStep, and only for severe or persistent loss.
constexpr double kCoarseMinFactor = 1.0 / 32;
constexpr double kMinFactor = 1.0 / 64;
constexpr double kFineStep = 0.8;
constexpr std::uint32_t kPersistentIntervalCount = 3;
/// Bytes per second.
constexpr double kMinPacingRate = 64e3;
/// The time in which the factor grows e-fold without heavy loss.
constexpr Duration kRecoveryTime = 3s;
/// Loss that has not fallen after this many lossy intervals does not depend on the pacing.
constexpr std::uint32_t kMaxLossyIntervalCount = 8;
/// The initial loss falls by this factor in each further lossy interval, so that one outlier does
/// not keep up the backoff under random loss.
constexpr double kInitialLossDecay = 0.95;
/// The number of intervals at the full rate in which heavy loss resumes a suspended backoff.
constexpr std::uint32_t kSuspensionIntervalCount = 3;
constexpr double kMinIntervalBytes = 64 * kBaseDatagramSize;
/// An interval with heavy loss waits this long for further senders to lose packets.
constexpr Duration kMaxIntervalLength = 5s;
constexpr Duration kCheckInterval = 10ms;
/// Half of kMaxPollInterval, so that no lease expires because of it.
constexpr Duration kMaxControlInterval = 100ms;

}  // namespace

std::optional<PacingLimits> PacingBackoff::get_limits(double max_rate,
                                                      std::uint64_t max_burst_bytes) const {
  if (factor_ == 1) {
    return std::nullopt;
  }
  return PacingLimits{
      .max_rate = std::max(kMinPacingRate, factor_ * max_rate),
      .max_burst_bytes = static_cast<std::uint64_t>(
          std::max(2.0 * kBaseDatagramSize, factor_ * static_cast<double>(max_burst_bytes))),
      .min_control_interval = from_seconds(to_seconds(kMaxControlInterval) * (1 - factor_))};
}

void PacingBackoff::add_sample(const SenderSample& sample) {
  const auto missing_bytes = static_cast<double>(sample.missing_bytes);
  arrived_bytes_ += static_cast<double>(sample.arrived_bytes);
  missing_bytes_ += missing_bytes;
  if (missing_bytes != 0) {
    missing_bytes_by_sender_[sample.sender] += missing_bytes;
  }
}

bool PacingBackoff::is_loss_common() const {
  // One sender's loss is not common because others lose a packet now and then.
  const double min_bytes =
      missing_bytes_ / 20 /
      static_cast<double>(std::max(kMinSenderCount, missing_bytes_by_sender_.size()));
  const auto sender_count = std::ranges::count_if(
      missing_bytes_by_sender_, [&](const auto& entry) { return entry.second > min_bytes; });
  return std::cmp_greater_equal(sender_count, kMinSenderCount);
}

void PacingBackoff::update_factor(Instant now, Duration round_trip_time) {
  if (now < check_time_) {
    return;
  }
  const double bytes = arrived_bytes_ + missing_bytes_;
  const double loss = missing_bytes_ / std::max(bytes, 1.0);
  const bool has_sample = bytes >= kMinIntervalBytes;
  const bool is_heavy = loss > random_loss_ + kHeavyLoss;
  if (has_sample && is_heavy && is_loss_common()) {
    handle_heavy_loss(loss);
  } else if ((has_sample && !is_heavy) || now >= start_time_ + kMaxIntervalLength) {
    handle_light_loss(loss, now - start_time_);
  } else {
    check_time_ = now + kCheckInterval;
    return;
  }
  start_time_ = now;
  check_time_ = now + 2 * get_measurement_timeout(round_trip_time);
  arrived_bytes_ = missing_bytes_ = 0;
  missing_bytes_by_sender_.clear();
}

void PacingBackoff::handle_light_loss(double loss, Duration interval_length) {
  factor_ /= std::max(factor_, get_decay_factor(interval_length, kRecoveryTime));
  // Random loss near kHeavyLoss has light intervals too, which must not hide that it persists.
  if (factor_ == 1 || loss < random_loss_ + kHeavyLoss / 2) {
    lossy_interval_count_ = 0;
  }
  random_loss_ = std::clamp(loss, random_loss_ * get_decay_factor(interval_length, kLinkMemoryTime),
                            random_loss_);
  if (suspended_backoff_ && --suspended_backoff_->remaining_interval_count == 0) {
    suspended_backoff_.reset();
  }
}

void PacingBackoff::handle_heavy_loss(double loss) {
  if (const auto backoff = std::exchange(suspended_backoff_, std::nullopt)) {
    factor_ = backoff->factor;
    random_loss_ = backoff->random_loss;
  }
  if (++lossy_interval_count_ == 1) {
    initial_loss_ = loss;
  } else if (lossy_interval_count_ > kMaxLossyIntervalCount) {
    if (loss > 0.75 * initial_loss_) {
      suspended_backoff_ = {.factor = factor_,
                            .random_loss = random_loss_,
                            .remaining_interval_count = kSuspensionIntervalCount};
      factor_ = 1;
      random_loss_ = loss;
      lossy_interval_count_ = 0;
      return;
    }
    initial_loss_ *= kInitialLossDecay;
  }
  // A cut path or a stall loses packets in one interval only.
  if (lossy_interval_count_ > 1 || factor_ < 1) {
    decrease_factor(loss - random_loss_);
  }
}

void PacingBackoff::decrease_factor(double excess_loss) {
  const bool is_severe = excess_loss > 2 * kHeavyLoss;
  const double coarse_factor = std::max(kCoarseMinFactor, factor_ / (is_severe ? 8 : 2));
  if (is_severe) {
    factor_ *= kFineStep * kFineStep;
  } else if (lossy_interval_count_ >= kPersistentIntervalCount) {
    factor_ *= kFineStep;
  }
  factor_ = std::clamp(factor_, kMinFactor, coarse_factor);
}

}  // namespace pullwire
