#include "budget/drain_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/datagram.hpp"

namespace pullwire {
namespace {

constexpr Duration kInterval = 10ms;
/// A socket wait above this, or one for this part of the socket buffer, is a backlog.
constexpr Duration kMaxIdleWait = 1ms;
constexpr double kMaxIdleBufferFraction = 0.25;
/// The rate is lowered so that a backlog drains in this time.
constexpr Duration kDrainTime = 100ms;
constexpr double kMinBacklogFactor = 0.5;
/// The time constants of a shard's share of the work, and of its rate during a backlog.
constexpr Duration kShareTime = 300ms;
constexpr Duration kBacklogRateTime = 40ms;
constexpr double kCapacityGain = 0.25;
/// The capacity rises as control packets are spaced out, so it is probed faster than the link.
constexpr int kGrowthSpeed = 3;
constexpr double kMinRateFraction = 1.0 / 1024;
/// Sending a packet costs about as much as reading this many.
constexpr std::uint64_t kSendCostFactor = 3;
/// Data is entitled to this part of a thread's work, whatever needs no credit.
constexpr double kMinDataFraction = 0.5;
/// A gap shows about a round trip after the drop.
constexpr Duration kLossDetectionTime = 200ms;

/// The reply interval rises by this much per second, and leaves zero after 100 ms of overload.
constexpr double kReplyIntervalIncrease = 0.25;
/// Above zero it falls by this much plus its value per second. A faster fall restores the overload.
constexpr double kMinReplyIntervalDecrease = 0.04;
constexpr Duration kMinReplyInterval = -25ms;
constexpr Duration kMaxReplyInterval = 500ms;
/// Threads that spend more than this part of their time sending get a short interval.
constexpr double kMaxSendFraction = 0.3;
constexpr double kSendFractionGain = 0.15;
constexpr Duration kSendBoundReplyInterval = 20ms;
/// At the longest useful reply interval, the threads read this many packets per reply.
constexpr double kPacketsPerReply = 32;
/// Arrivals above this part of the capacity show that it limits the senders.
constexpr double kSaturatedFraction = 0.7;

double get_work_bytes(const LinkObservation& observation) {
  const std::uint64_t packet_count =
      observation.read_packet_count + kSendCostFactor * observation.sent_packet_count;
  return std::max(static_cast<double>(observation.arrived_bytes),
                  kMinDataFraction * static_cast<double>(packet_count * kBaseDatagramSize));
}

double get_decay_factor(Duration elapsed, Duration time_constant) {
  return std::exp(-to_seconds(elapsed) / to_seconds(time_constant));
}

}  // namespace

DrainEstimator::DrainEstimator(const BudgetConfig& config)
    : link_rate_(static_cast<double>(config.link_rate)),
      socket_buffer_(static_cast<double>(config.socket_buffer) / config.shard_count),
      capacity_(link_rate_),
      reply_interval_(kMinReplyInterval),
      shards_(config.shard_count) {}

bool DrainEstimator::explains_losses(Instant now) const {
  return now < backlog_time_ + kLossDetectionTime;
}

void DrainEstimator::add_observation(Instant now, std::size_t shard_index,
                                     const LinkObservation& observation,
                                     std::size_t session_count) {
  shards_[shard_index].observation += observation;
  if (now >= interval_start_ + kInterval) {
    const Duration elapsed = now - std::exchange(interval_start_, now);
    update_capacity(elapsed);
    update_reply_interval(elapsed, session_count);
    for (ShardState& shard : shards_) {
      shard.observation = {};
    }
  }
}

void DrainEstimator::update_capacity(Duration elapsed) {
  const double seconds = to_seconds(elapsed);
  double total_work_bytes = 0;
  for (ShardState& shard : shards_) {
    shard.work_bytes = shard.work_bytes * get_decay_factor(elapsed, kShareTime) +
                       get_work_bytes(shard.observation);
    total_work_bytes += shard.work_bytes;
  }
  std::optional<double> limit;
  Duration max_wait{};
  for (ShardState& shard : shards_) {
    const double work_bytes = get_work_bytes(shard.observation);
    const Duration wait = shard.observation.min_socket_wait;
    const bool is_backlogged = work_bytes != 0 && wait != Duration::max() &&
                               (wait > kMaxIdleWait || to_seconds(wait) / seconds * work_bytes >
                                                           kMaxIdleBufferFraction * socket_buffer_);
    max_wait = is_backlogged ? std::max(max_wait, wait) : max_wait;
    // A thread with spare capacity clears a preemption or a page fault within an interval.
    if (!std::exchange(shard.was_backlogged, is_backlogged) || !is_backlogged) {
      continue;
    }
    const double decay = get_decay_factor(elapsed, kBacklogRateTime);
    shard.backlog_work_bytes = shard.backlog_work_bytes * decay + work_bytes;
    shard.backlog_seconds = shard.backlog_seconds * decay + seconds;
    // The total at which this shard, with its usual share, has as much as it can read.
    limit = std::min(limit.value_or(link_rate_), shard.backlog_work_bytes / shard.backlog_seconds *
                                                     total_work_bytes / shard.work_bytes);
  }
  if (limit) {
    backlog_time_ = interval_start_;
    capacity_ += (*limit - capacity_) * kCapacityGain;
  } else {
    capacity_ *=
        get_growth_factor(kGrowthSpeed * (interval_start_ - backlog_time_), elapsed, kInterval);
  }
  capacity_ = std::clamp(capacity_, kMinRateFraction * link_rate_, link_rate_);
  backlog_factor_ = std::max(kMinBacklogFactor, 1 - to_seconds(max_wait) / to_seconds(kDrainTime));
}

void DrainEstimator::update_reply_interval(Duration elapsed, std::size_t session_count) {
  const double seconds = to_seconds(elapsed);
  LinkObservation total;
  for (const ShardState& shard : shards_) {
    total += shard.observation;
  }
  const bool is_overloaded =
      backlog_time_ == interval_start_ ||
      (capacity_ < link_rate_ && get_work_bytes(total) > kSaturatedFraction * capacity_ * seconds);
  const double useful_seconds = kPacketsPerReply * static_cast<double>(session_count) * seconds /
                                static_cast<double>(total.read_packet_count + 1);
  // The send time includes preemptions, so one interval must not decide.
  const double send_fraction =
      std::min(1.0, to_seconds(total.send_time) / seconds / static_cast<double>(shards_.size()));
  send_fraction_ += (send_fraction - send_fraction_) * kSendFractionGain;
  const bool is_send_bound = send_fraction_ > kMaxSendFraction;
  Duration target = kMinReplyInterval;
  if (is_overloaded || is_send_bound) {
    const Duration limit = is_overloaded ? kMaxReplyInterval : kSendBoundReplyInterval;
    target = from_seconds(std::min(useful_seconds, to_seconds(limit)));
  }
  if (is_send_bound) {
    reply_interval_ = get_reply_interval();
  }
  const double decrease = reply_interval_ > 0s
                              ? kMinReplyIntervalDecrease + to_seconds(reply_interval_)
                              : kReplyIntervalIncrease;
  reply_interval_ = std::clamp(target, reply_interval_ - from_seconds(decrease * seconds),
                               reply_interval_ + from_seconds(kReplyIntervalIncrease * seconds));
}

}  // namespace pullwire
