#include "receiver/session/session_credit.hpp"

#include "base/datagram.hpp"

namespace pullwire {
namespace {

/// A grant up to this size may wait for the outcome if conditional credit covers it.
constexpr std::uint64_t kMaxDeferredGrant = 16_KiB;
constexpr double kLargeMessageSize = 512_KiB;
constexpr double kMaxSizeWeight = 8;
constexpr std::uint64_t kTypicalPacketSize = 1500;
/// One session's unscheduled flight may take these parts of the buffer and of the link, so that
/// several fit at once. Its early rate is safe even without a rule, and can exceed the latter.
constexpr double kFlightBufferShare = 0.125;
constexpr double kFlightLinkShare = 0.0625;
/// One grant puts a session at most this far ahead of its rate cap. Any further credit was reserved
/// before the cap, or under a larger share of it, and must not delay the next session.
constexpr Duration kMaxRateCapLead = 500ms;
/// A session with less loss than this, among at least this many bytes, has no PacingLimits.
/// A shorter history often has no loss by chance, even if a tenth of all packets is dropped.
constexpr double kMaxExemptLoss = 0.02;
constexpr double kMinLossHistoryBytes = 64_KiB;
constexpr double kMaxLossHistoryBytes = 1_MiB;

}  // namespace

SessionCredit::SessionCredit(ShardContext& context, SenderRecord& sender,
                             const Budget::OpenedAccount& account)
    : context_(context),
      sender_(sender),
      account_index_(account.index),
      ledger_(context.statistics.credit),
      unscheduled_(context.unscheduled_credit),
      charged_counters_{.granted = account.first_window},
      sample_{.sender = &sender},
      standing_credit_(account.first_window) {
  ledger_.raise_limit(account.first_window);
}

bool SessionCredit::record_packet(const SenderPacket& packet, const Datagram& datagram,
                                  std::uint8_t path_index, Instant session_start) {
  const auto wire_size = static_cast<std::uint32_t>(datagram.bytes.size() + kPacketCreditOverhead);
  path_delays_.resize(std::max<std::size_t>(path_delays_.size(), path_index + 1));
  PathDelay& path_delay = path_delays_[path_index];
  // The delay of a TCP path includes retransmissions and the wait in the sender's socket.
  if (packet.status && !datagram.route.is_tcp) {
    const Instant send_time = session_start + packet.status->timestamp;
    add_delay_sample(
        path_delay.add_sample(datagram.arrival_time, datagram.arrival_time - send_time, wire_size));
  }
  path_delay.record_arrival(datagram.arrival_time);
  LinkObservation& observation = context_.report.observation;
  (packet.truncated_spend ? observation.data_bytes : observation.control_bytes) += wire_size;
  observation.data_packet_count += packet.truncated_spend && !datagram.route.is_tcp ? 1 : 0;
  observation.record_arrival(datagram.arrival_time);
  if (packet.truncated_spend && has_unscheduled_mark(datagram.bytes)) {
    if (!unscheduled_.get_ledger().record_arrival(path_index, *packet.truncated_spend, wire_size)) {
      return false;
    }
  } else if (packet.truncated_spend) {
    const CreditStatistics& counters = ledger_.get_counters();
    const std::uint64_t previous_lost = counters.lost - counters.late;
    if (!ledger_.record_arrival(path_index, *packet.truncated_spend, wire_size)) {
      return false;
    }
    sample_.arrived_bytes += datagram.route.is_tcp ? 0 : wire_size;
    // A long run of losses is typical of one sender's burst into its uplink, and counts as a short
    // one.
    sample_.lost_bytes +=
        datagram.route.is_tcp
            ? 0
            : std::min<std::int64_t>(
                  static_cast<std::int64_t>(counters.lost - counters.late - previous_lost),
                  2 * kBaseDatagramSize);
  }
  return std::ranges::all_of(packet.write_offs,
                             [&](const WriteOffFrame& frame) {
                               return ledger_.record_write_off(frame.path_index,
                                                               frame.path_spend) &&
                                      unscheduled_.get_ledger().record_write_off(
                                          frame.path_index, frame.unscheduled_spend);
                             }) &&
         (!packet.status || ledger_.record_forfeited(packet.status->forfeited));
}

void SessionCredit::add_delay_sample(const PathDelay::Sample& sample) {
  latest_queue_delay_ = std::min(sample.queue_delay, kMaxRoundTripTime);
  // The first samples of a path are their own minimum.
  if (latest_queue_delay_ > Duration()) {
    sample_.min_queue_delay = std::min(sample_.min_queue_delay, latest_queue_delay_);
    sample_.has_independent_delay |= sample.is_independent;
  }
}

void SessionCredit::handle_status(Instant now, const StatusFrame& status) {
  has_status_ = true;
  spent_ = status.spent;
  backlog_ = status.backlog;
  unscheduled_target_ = status.unscheduled_target;
  unscheduled_.handle_counts(status.burst_counts);
  rate_ = status.rate != 0 ? static_cast<double>(status.rate) : kUnmeasuredRate;
  round_trip_time_ = status.round_trip_time;
  unsent_time_ = now - std::min<Duration>(status.unsent_age, kReceiverIdleTimeout);
  if (std::exchange(reply_path_, status.reply_path) != status.reply_path) {
    // Another path may be several times as long as the former one.
    const Duration former_minimum = std::exchange(min_round_trip_time_, {}).get_minimum();
    min_round_trip_time_.add_sample(now, 4 * std::min(former_minimum, kMaxRoundTripTime));
  }
  min_round_trip_time_.add_sample(now, status.round_trip_time);
}

void SessionCredit::add_admitted_bytes(std::uint64_t bytes) {
  backlog_ += bytes + bytes / 16 + kBaseDatagramSize;
}

void SessionCredit::add_trimmed_packet() {
  // The header is not authenticated and has no size. The bytes only change their kind.
  const std::uint64_t resolved = unscheduled_.get_ledger().get_counters().arrived;
  const std::uint64_t bytes =
      std::min(kTypicalPacketSize, unscheduled_target_ - std::min(unscheduled_target_, resolved));
  unscheduled_target_ -= bytes;
  backlog_ += bytes;
}

Duration SessionCredit::get_round_trip_time() const {
  // A sender's smoothed value remembers a queue or a delay spike for many samples.
  return has_status_ ? std::min(round_trip_time_, min_round_trip_time_.get_minimum() * 5 / 4 +
                                                      2 * latest_queue_delay_)
                     : Duration();
}

double SessionCredit::get_max_unearned_credit() const {
  return std::max<double>(kMinUnearnedCredit,
                          context_.budget_state.link_rate * to_seconds(kUnearnedCreditTime));
}

double SessionCredit::update_allowance(Instant now) {
  const CreditStatistics& counters = ledger_.get_counters();
  const CreditStatistics previous = std::exchange(charged_counters_, counters);
  const auto granted = static_cast<double>(counters.granted - previous.granted);
  const auto arrived =
      static_cast<double>(counters.arrived + counters.late - previous.arrived - previous.late);
  recent_bytes_.add_value(now, arrived);
  const auto missing_bytes =
      static_cast<std::int64_t>(count_lost_bytes(counters) - count_lost_bytes(previous));
  sample_.missing_bytes += missing_bytes;
  const double decay = resolved_bytes_ > kMaxLossHistoryBytes ? 0.5 : 1;
  missing_bytes_ = decay * missing_bytes_ + static_cast<double>(missing_bytes);
  resolved_bytes_ = decay * resolved_bytes_ + static_cast<double>(missing_bytes) + arrived;
  if (const auto rate_cap = static_cast<double>(sender_.policy.rate_cap); rate_cap != 0) {
    const Instant start_time = std::max(sender_.rate_cap_time, now);
    const Instant max_time =
        std::max(start_time, now + kMaxRateCapLead * std::ssize(sender_.sessions));
    sender_.rate_cap_time = std::min(max_time, start_time + from_seconds(granted / rate_cap));
  }
  context_.report.observation.expired_bytes += counters.expired - previous.expired;
  return get_max_unearned_credit() -
         sender_.unearned_credit.add_value(now, granted - kCreditPerArrivedByte * arrived);
}

AccountUpdate SessionCredit::make_update(Instant now, std::size_t active_count,
                                         std::size_t cap_share_count, std::uint64_t oldest_size) {
  const SenderPolicy& policy = sender_.policy;
  const BudgetState& state = context_.budget_state;
  const double name_share = 1 / static_cast<double>(active_count);
  const double allowance = update_allowance(now);
  const UnscheduledSample unscheduled = unscheduled_.take_sample();
  recent_bytes_.add_value(now, static_cast<double>(unscheduled.arrived_bytes));
  const auto max_target = static_cast<std::uint64_t>(std::max(
      0.0, static_cast<double>(ledger_.get_limit()) + std::min(allowance, allowance * name_share)));
  // A large message gets more of the link while memory is short, so that its reservation returns
  // sooner, and after a burst, whose last messages are those behind a large one.
  const double size_weight =
      state.is_memory_open && !state.is_draining_burst
          ? 1
          : std::clamp(static_cast<double>(oldest_size) / kLargeMessageSize, 1.0, kMaxSizeWeight);
  const std::optional<PacingLimits> limits = get_pacing_limits();
  return {.index = account_index_,
          .demand = {.spent = spent_,
                     .target = std::min(get_target(), max_target),
                     .backlog = backlog_,
                     .message_size = oldest_size,
                     .rate = limits ? std::min(rate_, limits->max_rate) : rate_,
                     .round_trip_time = get_round_trip_time(),
                     .unsent_time = unsent_time_,
                     .weight = policy.weight * name_share * size_weight,
                     .name_share = name_share,
                     .rate_cap = static_cast<double>(policy.rate_cap) /
                                 static_cast<double>(cap_share_count),
                     .offer = offer_,
                     .unscheduled_target = unscheduled_target_,
                     .max_spent = max_spent_},
          .sample = std::exchange(sample_, {.sender = &sender_}),
          .unscheduled = unscheduled};
}

bool SessionCredit::apply_grant(Instant now, const Grant& grant) {
  // Conditional credit becomes usable before a grant could arrive.
  const bool is_awaited =
      grant.credit_limit > ledger_.get_limit() &&
      get_target() > ledger_.get_limit() + std::min(offer_.credit, kMaxDeferredGrant);
  ledger_.raise_limit(grant.credit_limit);
  update_allowance(now);
  standing_credit_ = grant.standing_credit;
  is_congested_ = grant.is_congested;
  pacing_rate_ = grant.pacing_rate;
  completion_classes_ = grant.completion_classes;
  pacing_end_time_ = grant.pacing_end_time;
  return is_awaited;
}

std::optional<PacingLimits> SessionCredit::get_pacing_limits() const {
  const bool is_exempt =
      resolved_bytes_ >= kMinLossHistoryBytes && missing_bytes_ < kMaxExemptLoss * resolved_bytes_;
  return is_exempt ? std::nullopt : context_.budget_state.pacing_limits;
}

bool SessionCredit::may_offer() const {
  return context_.budget_state.offers_conditional_credit && sender_.policy.rate_cap == 0 &&
         sender_.unearned_credit.get_sum() <= get_max_unearned_credit();
}

std::uint64_t SessionCredit::get_unscheduled_cap() const {
  const BudgetState& state = context_.budget_state;
  if (!state.has_ingress_rule || !has_status_ || !may_offer()) {
    return 0;
  }
  // The limit moves only with the acks.
  const Duration time = get_round_trip_time() + get_max_ack_delay(get_round_trip_time());
  const ConditionalOffer safe_offer =
      state.delay_profile.make_offer(get_round_trip_time(), rate_, recent_bytes_.get_sum());
  const double link_bytes =
      kFlightBufferShare * state.buffer_bytes +
      std::max(static_cast<double>(safe_offer.early_rate), kFlightLinkShare * state.link_rate) *
          to_seconds(time);
  return 4 * kTypicalPacketSize +
         static_cast<std::uint64_t>(std::min(rate_ * to_seconds(time), link_bytes));
}

ConditionalOffer SessionCredit::make_offer() const {
  const BudgetState& state = context_.budget_state;
  if (state.has_ingress_rule || !may_offer()) {
    return {};
  }
  // An offer to senders that are already waiting would release them all at once.
  if (!has_offer() && (!has_status_ || get_target() > ledger_.get_limit())) {
    return {};
  }
  return state.delay_profile.make_offer(get_round_trip_time(), rate_, recent_bytes_.get_sum(),
                                        completion_classes_);
}

void SessionCredit::fill_window(Instant now, WindowFrame& window) {
  offer_ = make_offer();
  ledger_.allow_overdraft(offer_.get_max_overdraft());
  max_spent_ = std::max(max_spent_, ledger_.get_limit() + offer_.get_max_overdraft());
  window.credit_limit = ledger_.get_limit();
  window.standing_credit = standing_credit_;
  window.is_congested = is_congested_;
  window.conditional_credit = offer_.credit;
  window.conditional_delay = offer_.delay;
  window.unscheduled_limit = unscheduled_.make_offer(get_unscheduled_cap());
  window.early_rate = offer_.early_rate;
  window.completion_classes = offer_.completion_classes;
  window.max_rate = static_cast<std::uint64_t>(
      std::max(context_.budget_state.min_pacing_rate,
               now < pacing_end_time_ || backlog_ > kMaxDeferredGrant ? pacing_rate_ : 0));
  window.max_burst = context_.budget_state.max_burst_bytes;
  window.control_interval = context_.budget_state.control_interval;
  if (const std::optional<PacingLimits> limits = get_pacing_limits()) {
    window.max_rate = std::min(window.max_rate, static_cast<std::uint64_t>(limits->max_rate));
    window.max_burst = limits->max_burst_bytes;
    window.control_interval = std::max(window.control_interval, limits->min_control_interval);
  }
  // About what a distant sender needs for a message that waits for conditional credit.
  window.latency_target = context_.budget_state.delay_profile.distant_round_trip_time * 8 / 5;
}

}  // namespace pullwire
