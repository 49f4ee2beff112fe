#include "receiver/ownership/move_admission.hpp"

#include <algorithm>

namespace pullwire {
namespace {

/// Bounds the attaches of a receiver, and with them its share of the database's time.
constexpr int kMaxMovesPerSettlingTime = 128;
/// The bases rise by the elapsed time divided by these.
constexpr int kBaseWaitDivisor = 100;
constexpr int kBaseStoreTimeDivisor = 10'000;
/// A longer wait for the I/O thread or the database shows that it has no CPU time to spare.
constexpr Duration kMaxQueueTime = 10ms;
/// A receiver with a longer queue is overloaded itself, so more lanes there gain nothing.
constexpr Duration kMaxPlacementQueueTime = 1s;
/// At a busy store, one batch can stop a member's outcomes for seconds. A required move must then
/// accept this wait, as that from a draining member or from one that hangs does.
constexpr Duration kMinWaitAtBusyStore = 4s;
/// A move stops a worker at each end for about ten requests to the store. So two moves are this
/// many times as far apart as a request waits in the store's queue.
constexpr int kStoreWaitsPerMove = 50;
/// The part of the link that a rebalancing move may fill.
constexpr double kMaxLinkUtilization = 0.9;
/// The application's capacity is not known, so rebalancing adds at most this part of the load.
constexpr double kMaxLoadGrowth = 0.25;
/// The part of the link that a busy receiver gives to the other moves.
constexpr double kMinLinkShare = 0.25;

}  // namespace

void MoveAdmission::add_sample(Instant now, const ReceiverLoad& load) {
  const Duration elapsed = std::min(now - std::exchange(sample_time_, now), kLastingWaitPeriod);
  delivery_rate_ +=
      (load.delivery_rate - delivery_rate_) * to_seconds(elapsed) / to_seconds(kLastingWaitPeriod);
  if (load.delays.idle_time < elapsed || load.delays.peak_wait > base_wait_) {
    base_wait_ = std::min(base_wait_ + elapsed / kBaseWaitDivisor, load.delays.peak_wait);
  }
  const double decay = 1 - to_seconds(elapsed) / to_seconds(kMinPeakHoldTime);
  peak_store_time_ = std::max(from_seconds(to_seconds(peak_store_time_) * decay), load.store_time);
  if (load.store_time != Duration()) {
    base_store_time_ =
        std::min(base_store_time_ + elapsed / kBaseStoreTimeDivisor, load.store_time);
  }
}

Duration MoveAdmission::get_store_queue_time(const ReceiverLoad& load) const {
  return std::max(load.store_time - base_store_time_ - kMaxQueueTime, Duration());
}

bool MoveAdmission::has_spare_capacity(const MoveRequest& request, const ReceiverLoad& load) const {
  return load.is_memory_open && load.delays.peak_wait <= 2 * base_wait_ + kSlowWait &&
         delivery_rate_ + static_cast<double>(request.rate) <= kMaxLinkUtilization * load.link_rate;
}

bool MoveAdmission::is_too_busy(const MoveRequest& request, const ReceiverLoad& load) const {
  const bool is_rebalancing = request.kind == MoveKind::rebalancing;
  // At the limit of the database no move gains, although a member with little load has a shorter
  // wait than the others.
  const bool is_store_busy =
      load.delays.peak_wait > (is_rebalancing ? kSlowWait : 2 * base_wait_ + kSlowWait) &&
      get_store_queue_time(load) != Duration();
  if (request.kind == MoveKind::required) {
    return is_store_busy && request.max_wait < kMinWaitAtBusyStore;
  }
  if (request.kind == MoveKind::placement) {
    // A receiver without messages, as after a drain, holds its former peak for up to 30 s.
    const Duration wait = load.is_idle ? load.store_time : load.delays.peak_wait;
    return is_store_busy || wait > 2 * base_wait_ + kMaxPlacementQueueTime;
  }
  return is_store_busy || load.socket_wait > kMaxQueueTime ||
         (is_rebalancing && !has_spare_capacity(request, load));
}

bool MoveAdmission::exceeds_store_share(Instant now, const MoveRequest& request,
                                        const ReceiverLoad& load) const {
  // A draining member, or one that hangs, accepts any wait.
  if (request.kind == MoveKind::required && request.max_wait == kMaxReportedDelay) {
    return false;
  }
  const Duration store_wait = peak_store_time_ - base_store_time_ - kMaxQueueTime;
  return store_wait > Duration() &&
         admission_time_ > now - kStoreWaitsPerMove * store_wait * load.shard_count;
}

std::optional<Duration> MoveAdmission::admit_move(Instant now, const MoveRequest& request,
                                                  const ReceiverLoad& load) {
  const Duration settling_time =
      std::min(kLastingWaitPeriod + 2 * load.delays.peak_wait, kMaxMoveRetryDelay);
  const bool is_rebalancing = request.kind == MoveKind::rebalancing;
  if (reservation_end_time_ >= now + settling_time || !request.accepts_waits(load.delays) ||
      load.delays.idle_time > request.max_idle_time || exceeds_store_share(now, request, load) ||
      load.peak_stall_time > request.max_stall_time || is_too_busy(request, load)) {
    return settling_time;
  }
  const auto rate = static_cast<double>(request.rate);
  const double spare_rate = kMaxLinkUtilization * load.link_rate - delivery_rate_;
  // The backlog of any other move has to be carried somewhere, and would delay all later moves.
  const double load_share =
      is_rebalancing
          ? std::max(
                (rate + static_cast<double>(request.backlog_size) / to_seconds(settling_time)) /
                    std::max(spare_rate, 1.0),
                rate / std::max(kMaxLoadGrowth * delivery_rate_, 1.0))
          : rate / std::max({spare_rate, kMinLinkShare * load.link_rate, 1.0});
  const double share = std::max(load_share, 1.0 / kMaxMovesPerSettlingTime);
  admission_time_ = now;
  reservation_end_time_ =
      std::max(reservation_end_time_, now) +
      from_seconds(to_seconds(settling_time) * std::min(share * load.shard_count, 2.0));
  return std::nullopt;
}

}  // namespace pullwire
