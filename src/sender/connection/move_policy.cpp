#include "sender/connection/move_policy.hpp"

#include <algorithm>

#include "sender/connection/failover_policy.hpp"

namespace pullwire {
namespace {

/// A connection may move after a lasting wait between this and kSlowWait.
constexpr Duration kMinSlowWait = 100ms;
/// The target's peak wait must be this many times shorter than the connection's own wait, or than
/// the median at its receiver, which varies less.
constexpr int kOwnWaitFactor = 4;
constexpr int kMedianWaitFactor = 2;
/// A wait is falling once it has lost its recent maximum divided by this.
constexpr int kFallingWaitDivisor = 4;
/// A move discards what has arrived of the first message, and a busy link has only a part of its
/// rate to spare. The size of that message therefore counts this many times more.
constexpr std::uint64_t kRestartPenaltyFactor = 3;
/// A receiver makes no progress if it has had no outcome for any sender for the first time, or none
/// for this connection for the second.
constexpr Duration kReceiverStallTime = 1s;
constexpr Duration kConnectionStallTime = 4s;
/// After this time without an outcome, the receiver's queue no longer counts as the cause.
constexpr Duration kMaxStallTime = 30s;
/// An idle receiver has not shown that it is fast, and all may wait for their common store.
constexpr Duration kMinWaitForIdleReceiver = 5s;
/// After `postpone_moves`, only an own wait of this length causes a move.
constexpr Duration kMinWaitForPostponedMove = 2s;
/// Messages that have caused a takeover may cause the next after this time, which doubles with
/// each.
constexpr Duration kRepeatedTakeoverDelay = 45s;

constexpr Duration kReturnBackoff = 1s;
constexpr std::uint32_t kMaxReturnExponent = 5;
/// A primary without load cannot show that it is fast again, so a return to a slow one starts at
/// this backoff.
constexpr std::uint32_t kSlowReturnExponent = 3;
/// A primary without load may never show spare capacity: its link estimate does not rise, and its
/// memory may be too small to count as open. A return that is refused for this long needs none.
constexpr Duration kMaxRefusalTime = 30s;

/// Returns the wait that a receiver has recently imposed on its senders.
Duration get_peak_wait(const DelayReport& delays) {
  return std::max(delays.peak_wait, delays.peak_median_wait);
}

/// `rate` is in bytes per second.
Duration get_transfer_time(std::uint64_t size, double rate) {
  return from_seconds(
      std::min(static_cast<double>(size) / std::max(rate, 1.0), to_seconds(kMaxReportedDelay)));
}

/// A connection in a long queue has no outcome either, but neither has the median sender.
bool must_leave(const PendingMessages& messages, const ReceiverState& source) {
  return MovePolicy::is_stalled(messages, source) &&
         (source.delays.idle_time >= kReceiverStallTime ||
          messages.stall_time >=
              std::min(kOwnWaitFactor * source.delays.lasting_wait, kMaxStallTime));
}

bool is_hung(const PendingMessages& messages, const ReceiverState& source) {
  return std::min(messages.stall_time, source.delays.idle_time) >= kConnectionStallTime;
}

}  // namespace

MovePolicy::MovePolicy(RandomSource& random, std::uint64_t connection_hash)
    : random_(random),
      min_slow_wait_(kMinSlowWait +
                     Duration(connection_hash % (kSlowWait - kMinSlowWait).count())) {}

bool MovePolicy::is_contended(const DelayReport& delays) {
  return get_peak_wait(delays) >= kMinSlowWait;
}

bool MovePolicy::is_stalled(const PendingMessages& messages, const ReceiverState& source) {
  const Duration timeout =
      source.delays.idle_time >= kReceiverStallTime ? kReceiverStallTime : kConnectionStallTime;
  return messages.stall_time >=
         std::max(timeout, FailoverPolicy::get_suspicion_time(source.delays.recurring_pause));
}

bool MovePolicy::is_possible_target(Instant now, const MoveRequest& request,
                                    const ReceiverState& target) {
  return target.is_answering && target.has_working_store &&
         (target.report_time < now - kMinPeakHoldTime || request.accepts_waits(target.delays));
}

void MovePolicy::update_rate(Instant now, std::uint64_t offered_size) {
  auto& [older, newer] = load_samples_;
  if (newer.time <= now - kMinPeakHoldTime) {
    older = std::exchange(newer, {now, offered_size});
    older = older.time == Instant::min() ? newer : older;
  }
  rate_ = static_cast<std::uint64_t>(static_cast<double>(offered_size - older.offered_size) /
                                     to_seconds(std::max(now - older.time, kLastingWaitPeriod)));
}

Duration MovePolicy::get_own_wait(const PendingMessages& messages,
                                  const ReceiverState& source) const {
  // A pause of the receiver's host delays every message, and then ends.
  const Duration pause = source.delays.recurring_pause;
  const Duration wait =
      messages.wait - std::max(kLastingWaitPeriod, FailoverPolicy::get_suspicion_time(pause));
  return wait >= std::max(min_slow_wait_, pause) ? wait : Duration();
}

Duration MovePolicy::get_median_wait(Instant now, const ReceiverState& source) const {
  const Duration wait = source.delays.lasting_wait;
  // A host that pauses needs several times a pause to work off the messages that it has delayed.
  const Duration pause = source.delays.recurring_pause;
  const Duration min_wait = std::max(pause, FailoverPolicy::get_suspicion_time(pause));
  return source.report_time >= now - kLastingWaitPeriod &&
                 wait >= std::max(min_slow_wait_, min_wait)
             ? wait
             : Duration();
}

bool MovePolicy::is_receiver_slow(Instant now, const PendingMessages& messages,
                                  const ReceiverState& source) const {
  return messages.is_active &&
         std::max(get_own_wait(messages, source), get_median_wait(now, source)) != Duration();
}

void MovePolicy::record_wait(Instant now, const PendingMessages& messages,
                             const ReceiverState& source) {
  const Duration wait = std::max(messages.wait, source.delays.lasting_wait);
  if (wait >= peak_wait_ || peak_time_ < now - kMinPeakHoldTime) {
    peak_wait_ = wait;
    peak_time_ = now;
  }
}

bool MovePolicy::is_wait_falling(Instant now, const PendingMessages& messages,
                                 const ReceiverState& source) const {
  return peak_time_ >= now - kMinPeakHoldTime &&
         std::max(messages.wait, source.delays.lasting_wait) <
             peak_wait_ - peak_wait_ / kFallingWaitDivisor;
}

bool MovePolicy::has_recovered(Instant now, const PendingMessages& messages,
                               const ReceiverState& source) const {
  return source.report_time >= now - kLastingWaitPeriod && !is_receiver_slow(now, messages, source);
}

bool MovePolicy::may_move_messages(Instant now, const PendingMessages& messages,
                                   const ReceiverState& source, const ReceiverState& target) const {
  return !has_taken_over(messages) ||
         (is_stalled(messages, source) &&
          (!takeover_.has_failed_drain || now >= takeover_.time + takeover_.delay) &&
          std::ranges::count(takeover_.receiver_names, target.name) != 0);
}

std::optional<MoveRequest> MovePolicy::plan_move(Instant now, const PendingMessages& messages,
                                                 const ReceiverState& source,
                                                 const ReceiverState& target) const {
  if (!is_receiver_slow(now, messages, source) ||
      (is_wait_falling(now, messages, source) && !must_leave(messages, source)) ||
      !may_move_messages(now, messages, source, target) ||
      (now < move_time_ && messages.wait < kMinWaitForPostponedMove)) {
    return std::nullopt;
  }
  // A backlog or a large message would wait for the link of any receiver.
  const auto link_rate = static_cast<double>(target.delays.link_rate);
  const Duration median_wait = get_median_wait(now, source);
  const std::uint64_t size = messages.is_in_transfer ? messages.size : 0;
  MoveRequest request{
      .kind = must_leave(messages, source) ? MoveKind::required : MoveKind::rebalancing,
      .max_wait = median_wait / kMedianWaitFactor - get_transfer_time(size, link_rate),
      .rate = rate_,
      .backlog_size = messages.size};
  request.max_median_wait = request.max_wait;
  // The own wait may be due to the own uplinks or messages, which the target would not change.
  const Duration own_limit =
      get_own_wait(messages, source) / kOwnWaitFactor -
      get_transfer_time(size != 0 ? size + kRestartPenaltyFactor * messages.first_size : 0,
                        std::min(link_rate, target.uplink_rate));
  if (own_limit > target.connection_wait) {
    request.max_wait = std::max(request.max_wait, own_limit);
    // The uplinks of other senders do not concern a message that has arrived.
    request.max_median_wait = messages.is_in_transfer ? request.max_wait : kMaxReportedDelay;
  }
  // Any receiver that makes progress is better than one that hangs, however long its queue is.
  if (is_hung(messages, source) && target.delays.idle_time < kReceiverStallTime) {
    request.max_wait = request.max_median_wait = kMaxReportedDelay;
    request.max_stall_time = messages.stall_time / kOwnWaitFactor;
  }
  // The median may be the senders' own transfers, which show nothing about an idle receiver.
  if (const Duration wait = std::max(
          messages.wait, std::min(median_wait, source.delays.peak_wait) + kLastingWaitPeriod);
      wait < kMinWaitForIdleReceiver) {
    request.max_idle_time = wait / 2;
  }
  return request.max_wait > Duration() && is_possible_target(now, request, target)
             ? std::optional(request)
             : std::nullopt;
}

std::optional<MoveRequest> MovePolicy::plan_return(Instant now, const PendingMessages& messages,
                                                   const ReceiverState& source,
                                                   const ReceiverState& target,
                                                   bool is_required) const {
  if (!may_move_messages(now, messages, source, target)) {
    return std::nullopt;
  }
  MoveRequest request{.rate = rate_, .backlog_size = messages.size};
  if (has_new_primary_ && !is_required) {
    request.kind = MoveKind::placement;
  } else if (!is_required) {
    request.kind = is_receiver_slow(now, messages, source) && must_leave(messages, source)
                       ? MoveKind::required
                   : has_left_slow_receiver_ ? MoveKind::rebalancing
                                             : MoveKind::failback;
    // A full link serves a heavy sender last, which the standby's report does not show.
    request.max_wait = request.max_median_wait =
        std::max({kMinSlowWait, get_peak_wait(source.delays),
                  get_own_wait(messages, source) / kMedianWaitFactor});
    // Only a wait that would make the connection leave again then prevents the return.
    if (first_refusal_time_ <= now - kMaxRefusalTime) {
      request.kind = std::max(request.kind, MoveKind::placement);
      request.max_wait = request.max_median_wait = kMedianWaitFactor * request.max_wait;
    }
  }
  return request;
}

Duration MovePolicy::get_drain_timeout(const ReceiverState& source, bool is_slow) {
  return (is_slow ? kConnectionStallTime : kReceiverStallTime) +
         2 * std::min(source.delays.peak_wait, kConnectionStallTime);
}

bool MovePolicy::may_take_over(Instant now, const PendingMessages& messages,
                               const ReceiverState& source, const ReceiverState& target) const {
  const Duration target_wait = is_hung(messages, source)
                                   ? std::min(target.delays.peak_wait, target.delays.idle_time)
                                   : target.delays.peak_wait;
  // A message that is slow everywhere cannot be told from one whose next receiver hangs too. The
  // doubling delay lets the first finish, and the second leave.
  return is_stalled(messages, source) && messages.stall_time >= kOwnWaitFactor * target_wait &&
         (!has_taken_over(messages) || now >= takeover_.time + takeover_.delay);
}

void MovePolicy::record_takeover(Instant now, const PendingMessages& messages,
                                 std::uint64_t end_sequence, const ReceiverState& source,
                                 const ReceiverState& target) {
  if (has_taken_over(messages)) {
    takeover_.delay *= 2;
  } else {
    takeover_.receiver_names = {std::string(source.name), std::string(target.name)};
    takeover_.delay = kRepeatedTakeoverDelay;
  }
  takeover_.end_sequence = end_sequence;
  takeover_.time = now;
  takeover_.has_failed_drain = false;
}

void MovePolicy::record_withdrawal(Instant now) {
  takeover_.has_failed_drain = true;
  raise_return_backoff();
  postpone_return(now);
}

void MovePolicy::record_move(bool was_receiver_slow) {
  has_left_slow_receiver_ |= was_receiver_slow;
  first_refusal_time_ = kNever;
  return_failure_count_ =
      std::max(return_failure_count_ + 1, was_receiver_slow ? kSlowReturnExponent : 0);
}

void MovePolicy::record_refused_return(Instant now, Instant retry_time, const MoveRequest& request,
                                       const ReceiverState& target) {
  return_time_ = retry_time;
  first_refusal_time_ = std::min(first_refusal_time_, now);
  if (get_peak_wait(target.delays) > kMedianWaitFactor * request.max_wait) {
    return_failure_count_ = std::max(return_failure_count_, kSlowReturnExponent);
    postpone_return(now);
  }
}

Instant MovePolicy::update_return_time(Instant now, bool is_slow) {
  // The primary may be idle while the connections that have left it overload their standbys, and
  // the sender may have no session to any other receiver.
  if (is_slow && return_time_ > now + kMaxMoveRetryDelay) {
    return_time_ = now + from_seconds(to_seconds(kMaxMoveRetryDelay) * random_.draw_fraction());
  }
  return return_time_;
}

void MovePolicy::postpone_return(Instant now) {
  const Duration backoff =
      kReturnBackoff * (1U << std::min(return_failure_count_, kMaxReturnExponent));
  return_time_ = now + backoff + from_seconds(to_seconds(backoff) * random_.draw_fraction());
}

}  // namespace pullwire
