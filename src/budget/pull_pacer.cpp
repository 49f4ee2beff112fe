#include "budget/pull_pacer.hpp"

#include <algorithm>
#include <cmath>

#include "base/datagram.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// The part of the link left for control packets and for errors in arrival times, when the buffer
/// holds kReferenceBufferRatio of a distant round trip. A shallower buffer absorbs fewer errors.
constexpr double kHeadroom = 0.025;
constexpr double kMaxHeadroom = 0.08;
constexpr double kReferenceBufferRatio = 0.125;
/// The part of the buffer that grants may fill; the rest absorbs errors in arrival times.
constexpr double kQueueFraction = 0.2;
/// Fair shares sum to more than the link, so that the calendar always has a grant to place.
constexpr double kOvercommitment = 1.4;
constexpr double kCongestedGrantBytes = 32 * 1024;
/// While an account is refused this often, the sum of the shares falls towards kMinCommitment.
constexpr std::uint32_t kStarvedRefusalCount = 16;
constexpr double kMinCommitment = 0.95;
constexpr double kReductionPerSecond = 1;
/// A burst that is only presumed holds back grants for no longer than this.
constexpr Duration kMaxBurstTime = 250ms;
/// A batch takes a slow sender at most this long.
constexpr double kMaxBatchSeconds = 0.15;
/// A priority of 1 doubles the queue that a grant may cause.
constexpr double kTopUpPriority = 0.4;
constexpr double kMaxPriority = 1;
constexpr double kMinNearness = 0.25;
constexpr double kRefusalsForPriority = 8;

constexpr std::uint32_t kQueueSampleCount = 16;
constexpr double kMinGrantBytes = 2 * kBaseDatagramSize;
constexpr double kMinRate = 4'000;
constexpr int kWaterFillingRounds = 4;

Duration choose_slot_duration(double link_rate, double buffer_bytes) {
  return std::clamp<Duration>(from_seconds(buffer_bytes / link_rate / 8), 250us, 10ms);
}

double get_max_rate(const Demand& demand) {
  return std::max(kMinRate,
                  demand.rate_cap != 0 ? std::min(demand.rate, demand.rate_cap) : demand.rate);
}

}  // namespace

PullPacer::PullPacer(AccountTable& accounts, double link_rate, double buffer_bytes)
    : accounts_(accounts),
      buffer_bytes_(buffer_bytes),
      calendar_(choose_slot_duration(link_rate, buffer_bytes), link_rate, buffer_bytes) {
  set_available_rate(link_rate, {});
  fair_rate_ = capacity_;
}

void PullPacer::set_available_rate(double rate, Duration distant_round_trip_time) {
  distant_round_trip_time_ = distant_round_trip_time;
  const double shallowness =
      kReferenceBufferRatio * rate * to_seconds(distant_round_trip_time) / buffer_bytes_;
  capacity_ = rate * (1 - std::clamp(kHeadroom * std::sqrt(shallowness), kHeadroom, kMaxHeadroom));
  calendar_.set_rate(capacity_);
}

void PullPacer::set_schedule_time(AccountIndex index, Instant time) {
  accounts_[index].schedule_time = time;
  if (time != kNever) {
    schedule_.emplace(time, index);
  }
}

void PullPacer::update_demand(Instant now, AccountIndex index, const Demand& demand) {
  Account& account = accounts_[index];
  // A grant under a rate cap that has been lifted or raised must not delay the next one.
  if (const double old_cap = account.demand.rate_cap;
      old_cap != 0 && (demand.rate_cap == 0 || demand.rate_cap > old_cap) &&
      account.fair_time > now) {
    const double scale = demand.rate_cap == 0 ? 0 : old_cap / demand.rate_cap;
    account.fair_time = now + from_seconds(to_seconds(account.fair_time - now) * scale);
    account.schedule_time = kNever;
  }
  account.demand = demand;
  // Nor must grants that have expired, or are spent faster than they were reserved.
  const Instant latest_arrival = now + demand.round_trip_time +
                                 from_seconds(static_cast<double>(account.get_held_credit()) /
                                              std::max(kMinRate, std::min(demand.rate, capacity_)));
  if (account.arrival_end_time > latest_arrival) {
    account.arrival_end_time = latest_arrival;
    account.schedule_time = kNever;
  }
  schedule_account(now, index);
}

void PullPacer::schedule_account(Instant now, AccountIndex index) {
  const Account& account = accounts_[index];
  if (account.schedule_time == kNever && account.credit_limit < account.get_target_limit()) {
    set_schedule_time(index, now);
  }
  is_waiting_.resize(accounts_.size());
  if (account.get_ungranted_demand() != 0 && !is_waiting_[index]) {
    is_waiting_[index] = true;
    waiting_indexes_.push_back(index);
  }
}

void PullPacer::issue_grants(Instant now, std::vector<AccountIndex>& granted) {
  calendar_.advance_to(now);
  if (now >= fair_rate_time_) {
    update_fair_rate(now);
  }
  while (get_deadline() <= now) {
    const auto [time, index] = schedule_.top();
    schedule_.pop();
    Account& account = accounts_[index];
    if (account.is_open && account.schedule_time == time) {
      const std::uint64_t previous_limit = account.credit_limit;
      set_schedule_time(index, grant_credit(now, account));
      if (account.credit_limit != previous_limit) {
        granted.push_back(index);
      }
    }
  }
}

PullPacer::Rates PullPacer::get_rates(const Demand& demand) const {
  const double share_rate =
      std::min(fair_rate_ * demand.get_total_weight(), capacity_ * kOvercommitment);
  return {.path_rate = std::clamp(demand.rate, kMinRate, std::max(kMinRate, capacity_)),
          .fair_rate = demand.rate_cap != 0 ? std::min(share_rate, demand.rate_cap) : share_rate,
          .grant_interval = std::clamp<Duration>(demand.round_trip_time / 4, 1ms, 25ms)};
}

double PullPacer::get_max_queue_bytes() const {
  return std::max(buffer_bytes_ * kQueueFraction, 2 * kMinGrantBytes);
}

std::uint64_t PullPacer::choose_grant_size(const Account& account, const Rates& rates) const {
  const double rate = std::min(rates.fair_rate, rates.path_rate);
  const double batch_bytes = std::min(
      get_max_queue_bytes() / 2, std::max(std::min(kCongestedGrantBytes, rate * kMaxBatchSeconds),
                                          rate * to_seconds(min_grant_interval_)));
  // After a refusal, a smaller grant is more likely to fit.
  const double interval_bytes =
      rate * to_seconds(rates.grant_interval) / (1 + account.refusal_count);
  const double quantum = std::max({kMinGrantBytes, batch_bytes, interval_bytes});
  // A remainder of less than half a grant is not worth a control packet of its own.
  const std::uint64_t needed = account.get_target_limit() - account.credit_limit;
  return static_cast<double>(needed) <= 1.5 * quantum ? needed
                                                      : static_cast<std::uint64_t>(quantum);
}

Instant PullPacer::grant_credit(Instant now, Account& account) {
  const Demand& demand = account.demand;
  const Rates rates = get_rates(demand);
  const Duration lead = demand.round_trip_time + rates.grant_interval;
  account.is_congested = rates.fair_rate < rates.path_rate || account.refusal_count != 0;
  // A sender that does not spend what it has gets no more until it reports again.
  const double max_held = rates.path_rate * to_seconds(3 * lead + 4ms) + 4 * kCongestedGrantBytes +
                          static_cast<double>(account.standing_credit);
  if (account.credit_limit >= account.get_target_limit() ||
      static_cast<double>(account.get_held_credit()) > max_held) {
    return kNever;
  }
  // The sender spends conditional credit whether or not it is granted, and earlier.
  const bool is_conditional = account.unreserved_credit != 0;
  if (const Instant allowed_time = std::max(account.fair_time, account.arrival_end_time - lead);
      allowed_time > now && !is_conditional) {
    return allowed_time;
  }
  const std::uint64_t bytes = is_conditional
                                  ? std::min(account.get_target_limit() - account.credit_limit,
                                             std::exchange(account.unreserved_credit, 0))
                                  : choose_grant_size(account, rates);
  const auto size = static_cast<double>(bytes);
  const Instant start =
      std::max(account.arrival_end_time,
               now + std::min(demand.round_trip_time,
                              is_conditional ? demand.offer.delay : Duration::max()));
  // What has been spent ahead of this grant takes no more link time.
  const auto unspent_size = static_cast<double>(bytes - std::min(bytes, account.get_overdraft()));
  const Duration duration = from_seconds(unspent_size / rates.path_rate);
  // Distant senders reserve first. So a top-up or a refused grant may queue deeper, and the more
  // so the nearer its sender is.
  const double nearness =
      std::max(kMinNearness,
               1 - to_seconds(demand.round_trip_time) / to_seconds(distant_round_trip_time_ + 1us));
  const double priority =
      account.get_ungranted_demand() == 0
          ? kTopUpPriority
          : kMaxPriority * nearness * std::min(1.0, account.refusal_count / kRefusalsForPriority);
  if (is_conditional) {
    calendar_.force_reserve(start, duration, unspent_size);
  } else if (!calendar_.try_reserve(start, duration, unspent_size,
                                    get_max_queue_bytes() * (1 + priority))) {
    ++account.refusal_count;
    return now + 2 * calendar_.get_slot_duration();
  }
  account.refusal_count = account.refusal_count * 3 / 4;
  account.credit_limit += bytes;
  account.arrival_end_time = start + duration;
  account.fair_time = std::max(account.fair_time, now - rates.grant_interval / 2) +
                      from_seconds(size / rates.fair_rate);
  return account.credit_limit < account.get_target_limit() ? now : kNever;
}

double PullPacer::update_overcommitment(Instant now) {
  has_starved_account_ = false;
  bool has_unequal_weights = false;
  for (const AccountIndex index : waiting_indexes_) {
    const Account& account = accounts_[index];
    has_starved_account_ |= account.refusal_count >= kStarvedRefusalCount;
    has_unequal_weights |= account.demand.weight != accounts_[waiting_indexes_[0]].demand.weight;
  }
  const Duration elapsed =
      std::min<Duration>(now - fair_rate_time_, 10ms) + 2 * calendar_.get_slot_duration();
  share_reduction_ +=
      kReductionPerSecond * to_seconds(elapsed) * (has_starved_account_ ? 1 : -0.25);
  share_reduction_ = std::clamp(share_reduction_, 0.0, kOvercommitment - kMinCommitment);
  return std::min(kOvercommitment - share_reduction_, has_unequal_weights ? 1.0 : kOvercommitment);
}

void PullPacer::update_fair_rate(Instant now) {
  std::erase_if(waiting_indexes_, [&](AccountIndex index) {
    const Account& account = accounts_[index];
    const bool is_waiting = account.is_open && account.get_ungranted_demand() != 0;
    is_waiting_[index] = is_waiting;
    return !is_waiting;
  });
  const double shared_rate = capacity_ * update_overcommitment(now);
  // Weighted max-min fairness: senders that are slower than the level leave the rest to the others.
  double level = 0;
  double backlog_bytes = 0;
  for (int round = 0; round < kWaterFillingRounds; ++round) {
    double remaining_rate = shared_rate;
    double total_weight = 0;
    backlog_bytes = 0;
    for (const AccountIndex index : waiting_indexes_) {
      const Demand& demand = accounts_[index].demand;
      if (get_max_rate(demand) <= level * demand.get_total_weight()) {
        remaining_rate -= get_max_rate(demand);
      } else {
        total_weight += demand.get_total_weight();
        backlog_bytes += std::min(static_cast<double>(accounts_[index].get_ungranted_demand()),
                                  get_max_rate(demand) * to_seconds(demand.round_trip_time));
      }
    }
    level = total_weight == 0 ? capacity_ * kOvercommitment : remaining_rate / total_weight;
    if (total_weight == 0) {
      break;
    }
  }
  fair_rate_ = std::max(level, 1.0);
  backlog_time_ = from_seconds(backlog_bytes / capacity_);
  fair_rate_time_ = now + calendar_.get_slot_duration() * (2 + waiting_indexes_.size() / 256);
}

void PullPacer::observe_queue(Instant now, const LinkObservation& observation) {
  queue_delay_ = std::min(queue_delay_, observation.min_queue_delay);
  queue_sample_count_ += observation.session_change_count;
  if (queue_sample_count_ < kQueueSampleCount) {
    return;
  }
  // Only many senders heard at nearly the same time show the link's queue apart from their own.
  if (now - queue_sample_time_ <= 4 * calendar_.get_slot_duration()) {
    calendar_.advance_to(now);
    calendar_.raise_queue(std::min(buffer_bytes_, to_seconds(queue_delay_) * capacity_));
  }
  queue_delay_ = Duration::max();
  queue_sample_count_ = 0;
  queue_sample_time_ = now;
}

double PullPacer::reserve_burst(Instant now, Instant start, std::uint64_t message_size) {
  calendar_.advance_to(now);
  double total_bytes = 0;
  for (const Account& account : accounts_) {
    if (account.is_open) {
      const Demand& demand = account.demand;
      const Instant arrival_time = start + demand.round_trip_time / 2;
      const double bytes = std::min(static_cast<double>(account.standing_credit),
                                    get_max_rate(demand) * to_seconds(kMaxBurstTime));
      calendar_.force_reserve(arrival_time, from_seconds(bytes / get_max_rate(demand)), bytes);
      const Duration early_time = std::min(demand.offer.delay, kMaxBurstTime);
      const double early_bytes = std::clamp(
          static_cast<double>(message_size) - bytes, 0.0,
          static_cast<double>(demand.offer.early_rate) * to_seconds(early_time + kEarlyBucketTime));
      calendar_.force_reserve(arrival_time, early_time, early_bytes);
      total_bytes += bytes + early_bytes;
    }
  }
  return total_bytes;
}

}  // namespace pullwire
