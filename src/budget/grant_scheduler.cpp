#include "budget/grant_scheduler.hpp"

#include <algorithm>
#include <utility>

#include "base/datagram.hpp"
#include "budget/budget_config.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// Data is young until it has waited this long, plus a round trip, for its first transmission.
constexpr Duration kMaxYoungAge = 1s;
constexpr double kMinGrantBytes = 2 * kBaseDatagramSize;
/// On a congested link, a grant has this size, unless that is over kMaxBatchTime of its share.
constexpr double kBatchBytes = 32 * 1024;
constexpr Duration kMaxBatchTime = 150ms;
/// An overdraft delays an account for at most this long, at its share of the link or its rate cap.
constexpr Duration kMaxRepaymentTime = 1s;
/// A longer queue has to be measured. A prediction of it may rest on a rate that is far too low,
/// which cannot rise while no grant is issued.
constexpr Duration kMaxPredictedQueue = 100ms;

/// Returns the time between an account's grants while the link is not congested.
Duration get_grant_interval(const Demand& demand) {
  return std::clamp<Duration>(demand.round_trip_time / 4, 1ms, 25ms);
}

/// Returns the part of a grant of `bytes` that was not spent ahead of it, and needs link time.
double get_unspent_bytes(const Account& account, std::uint64_t bytes) {
  // Completion credit that a grant repays is spent again, like standing credit.
  const bool is_spent_again = account.demand.offer.completion_classes != 0;
  return static_cast<double>(bytes - std::min(bytes, is_spent_again ? 0 : account.get_overdraft()));
}

}  // namespace

void GrantScheduler::set_limits(Instant now, const LinkLimits& limits) {
  limits_ = limits;
  limits_.max_queue_bytes = std::max(limits.max_queue_bytes, 2 * kMinGrantBytes);
  limits_.buffer_bytes = std::min(
      limits.buffer_bytes,
      limits.rate * to_seconds(std::max(kMaxPredictedQueue, limits.distant_round_trip_time)));
  calendar_.advance_to(now, limits.rate);
}

double GrantScheduler::get_arrival_rate(const Demand& demand) const {
  return std::min(limits_.rate, std::max<double>(demand.rate, kMinLinkRate));
}

double GrantScheduler::get_max_rate(const Demand& demand) const {
  const double rate = get_arrival_rate(demand);
  return demand.rate_cap != 0 ? std::min(rate, demand.rate_cap) : rate;
}

double GrantScheduler::get_equal_share() const {
  return limits_.rate / static_cast<double>(std::max<std::size_t>(1, queue_.size()));
}

void GrantScheduler::set_schedule_time(AccountIndex index, Instant time) {
  accounts_[index].schedule_time = time;
  schedule_.emplace(time, index);
}

void GrantScheduler::update_demand(Instant now, AccountIndex index, const Demand& demand) {
  Account& account = accounts_[index];
  // A grant under a rate cap that has been lifted or raised must not delay the next one.
  if (const double old_cap = account.demand.rate_cap;
      old_cap != 0 && (demand.rate_cap == 0 || demand.rate_cap > old_cap) &&
      account.rate_cap_time > now) {
    const double scale = demand.rate_cap == 0 ? 0 : old_cap / demand.rate_cap;
    account.rate_cap_time = now + from_seconds(to_seconds(account.rate_cap_time - now) * scale);
    account.schedule_time = kNever;
  }
  if (account.get_ungranted_demand() == 0) {
    account.is_young.reset();
    account.demand_time = now;
  }
  account.demand = demand;
  // A rate cap must not be charged for an offer from before it.
  account.unreserved_credit = demand.rate_cap != 0 ? 0 : account.unreserved_credit;
  // Nor must grants that have expired, or are spent faster than they were reserved.
  const auto unspent_bytes =
      static_cast<double>(account.reserved_limit - std::min(account.reserved_limit, demand.spent));
  const Instant latest_arrival =
      std::max(now, account.release_time) + demand.round_trip_time +
      from_seconds(unspent_bytes /
                   std::min(get_arrival_rate(demand),
                            std::max(account.pacing_rate, limits_.min_pacing_rate)));
  if (account.arrival_end_time > latest_arrival) {
    account.arrival_end_time = latest_arrival;
    account.schedule_time = kNever;
  }
  schedule_account(now, index);
}

void GrantScheduler::schedule_account(Instant now, AccountIndex index) {
  const Account& account = accounts_[index];
  if (account.schedule_time == kNever && !queue_.contains(index) &&
      account.get_unreserved_demand() != 0) {
    set_schedule_time(index, now);
  }
}

bool GrantScheduler::is_pending(AccountIndex index) const {
  const Account& account = accounts_[index];
  return account.schedule_time != kNever || queue_.contains(index) ||
         account.credit_limit < account.reserved_limit;
}

Instant GrantScheduler::get_deadline(Instant now) const {
  return std::min({schedule_.empty() ? kNever : schedule_.top().first,
                   releases_.empty() ? kNever : releases_.top().time,
                   queue_.empty() ? kNever : now + from_seconds(kMinGrantBytes / limits_.rate)});
}

void GrantScheduler::issue_grants(Instant now, std::vector<AccountIndex>& granted) {
  while (!schedule_.empty() && schedule_.top().first <= now) {
    const auto [time, index] = schedule_.top();
    schedule_.pop();
    if (accounts_[index].schedule_time == time) {
      accounts_[index].schedule_time = kNever;
      reserve_conditional_credit(now, index);
      queue_account(now, index);
    }
  }
  recovery_.update_state(
      now, queue_.get_name_count(), limits_.session_count,
      from_seconds(static_cast<double>(queue_.get_common_backlog()) / limits_.rate));
  while (!queue_.empty() && serve_next_account(now)) {
    blocked_time_ = now;
  }
  blocked_time_ = queue_.empty() ? kNever : std::min(blocked_time_, now);
  for (; !releases_.empty() && releases_.top().time <= now; releases_.pop()) {
    const Release& release = releases_.top();
    Account& account = accounts_[release.index];
    // The index may belong to a newer account.
    const std::uint64_t limit = std::min(release.credit_limit, account.reserved_limit);
    if (limit > account.credit_limit) {
      account.credit_limit = limit;
      granted.push_back(release.index);
    }
  }
}

void GrantScheduler::reserve_conditional_credit(Instant now, AccountIndex index) {
  Account& account = accounts_[index];
  const Demand& demand = account.demand;
  const std::uint64_t bytes =
      std::min(account.get_unreserved_demand(), std::exchange(account.unreserved_credit, 0));
  if (bytes == 0) {
    return;
  }
  const double unspent_bytes = get_unspent_bytes(account, bytes);
  const Duration duration =
      from_seconds(unspent_bytes / std::min(limits_.min_pacing_rate, get_arrival_rate(demand)));
  const Instant start = std::max(account.arrival_end_time,
                                 now + std::min(demand.round_trip_time, demand.offer.delay));
  calendar_.force_reserve({start, duration, unspent_bytes}, limits_.buffer_bytes);
  account.arrival_end_time = start + duration;
  queue_.charge_account(index, static_cast<double>(bytes), demand.weight);
  add_grant(now, index, bytes, now);
}

void GrantScheduler::grant_excess_overdraft(Instant now, AccountIndex index) {
  Account& account = accounts_[index];
  const Demand& demand = account.demand;
  const double rate = std::min(get_equal_share(), get_max_rate(demand));
  // The current offer stays owed, so that this grant lets the sender transmit nothing.
  const std::uint64_t max_overdraft =
      demand.offer.get_max_overdraft() +
      static_cast<std::uint64_t>(rate * to_seconds(kMaxRepaymentTime));
  const std::uint64_t spent = std::min(demand.spent, demand.max_spent);
  if (spent > account.reserved_limit + max_overdraft) {
    account.reserved_limit = spent - max_overdraft;
    add_grant(now, index, 0, now);
  }
}

void GrantScheduler::queue_account(Instant now, AccountIndex index) {
  grant_excess_overdraft(now, index);
  Account& account = accounts_[index];
  const Demand& demand = account.demand;
  const Duration lead = demand.round_trip_time + get_grant_interval(demand);
  // A sender that does not spend what it has gets no more until it reports again.
  const double max_held_bytes = get_arrival_rate(demand) * to_seconds(3 * lead + 4ms) +
                                4 * kBatchBytes + static_cast<double>(account.standing_credit);
  if (account.get_unreserved_demand() == 0 ||
      static_cast<double>(account.get_held_credit()) > max_held_bytes) {
    return;
  }
  // A near sender may reserve as far ahead as a distant one, which would otherwise take that time.
  const Duration max_lead = std::max(lead, limits_.distant_round_trip_time);
  if (const Instant allowed_time =
          std::max(account.rate_cap_time, account.arrival_end_time - max_lead);
      allowed_time > now) {
    set_schedule_time(index, allowed_time);
    return;
  }
  const Duration age = account.get_ungranted_demand() == 0 ? 0s : now - demand.unsent_time;
  // In a recovery all backlogs have about the same age. Those that crossed the limit first would
  // starve the others.
  if (!account.is_young || !recovery_.is_active()) {
    account.is_young = age < kMaxYoungAge + demand.round_trip_time;
  }
  queue_.push_request(
      {.index = index,
       .is_young = *account.is_young,
       .bytes = std::min(
           account.get_ungranted_demand(),
           static_cast<std::uint64_t>(get_max_rate(demand) * to_seconds(demand.round_trip_time))),
       // The end of a large message must not get less than its start, or it would keep its memory.
       .backlog = std::max(demand.backlog, demand.message_size),
       .name_share = demand.name_share,
       .pending_bytes = demand.pending_bytes});
}

bool GrantScheduler::is_light(AccountIndex index) const {
  const std::uint64_t bytes = accounts_[index].get_ungranted_demand();
  return bytes != 0 && static_cast<double>(bytes) <= kBatchBytes / 2 &&
         queue_.is_within_share(index);
}

std::uint64_t GrantScheduler::choose_grant_size(const Account& account, double arrival_rate) const {
  const double rate = std::min(get_equal_share(), get_max_rate(account.demand));
  // Among thousands of senders, a share of that time would be a grant for every few packets.
  const double min_batch_rate = std::min(get_max_rate(account.demand), limits_.rate / 200);
  const double preferred_bytes = std::max(
      std::min(kBatchBytes, std::max(rate, min_batch_rate) * to_seconds(kMaxBatchTime)),
      rate * to_seconds(std::max(get_grant_interval(account.demand), limits_.min_grant_interval)));
  // A grant that arrives at the link's rate must fit the queue; a slower one may be larger.
  const double bytes =
      std::clamp(preferred_bytes, kMinGrantBytes,
                 limits_.max_queue_bytes * std::min(4.0, limits_.rate / arrival_rate));
  // A remainder of less than half a grant is not worth a control packet of its own.
  const std::uint64_t needed_bytes = account.get_unreserved_demand();
  return static_cast<double>(needed_bytes) <= 1.5 * bytes ? needed_bytes
                                                          : static_cast<std::uint64_t>(bytes);
}

double GrantScheduler::choose_pacing_rate(Instant now, const Account& account, Instant start) {
  // A lasting transfer grows into its share even if the others leave no spare rate.
  const double claimed_rate = account.arrival_end_time > now ? 1.25 * account.pacing_rate : 0;
  const double rate = std::max(calendar_.get_spare_rate(start), claimed_rate);
  return std::max(limits_.min_pacing_rate,
                  std::min({rate, get_equal_share(), limits_.max_pacing_rate}));
}

bool GrantScheduler::serve_next_account(Instant now) {
  const AccountIndex index = queue_.find_next();
  Account& account = accounts_[index];
  const Demand& demand = account.demand;
  const Instant earliest_start = std::max(account.arrival_end_time, now + demand.round_trip_time);
  const double pacing_rate = choose_pacing_rate(now, account, earliest_start);
  const double arrival_rate = std::min(pacing_rate, get_arrival_rate(demand));
  const std::uint64_t bytes = choose_grant_size(account, arrival_rate);
  if (bytes == 0) {
    queue_.pop_next(0, 1);
    return true;
  }
  // While an offer stands, the sender spends again whatever conditional credit a grant repays.
  const std::uint64_t backlog = demand.target - std::min(demand.target, demand.spent);
  const double unspent_bytes =
      std::max(get_unspent_bytes(account, bytes),
               static_cast<double>(demand.offer.credit != 0 ? std::min(bytes, backlog) : 0));
  const Duration duration = from_seconds(unspent_bytes / arrival_rate);
  // A later horizon reacts later to a queue that nobody predicted. It is used only when the wait of
  // this account would leave the link idle while others wait.
  const Instant horizon = calendar_.is_underbooked() && queue_.size() > 1
                              ? earliest_start + limits_.distant_round_trip_time
                              : now + limits_.distant_round_trip_time / 2;
  // A light sender may queue deeper, so that it passes the reservations of the backlogs.
  const Instant start =
      calendar_.reserve_first_fit({earliest_start, duration, unspent_bytes}, horizon,
                                  limits_.max_queue_bytes * (is_light(index) ? 2 : 1));
  // The grants of a sender that is faster than the link wait for it before the calendar is full.
  if (start != earliest_start ||
      (start > now + demand.round_trip_time && arrival_rate < demand.rate)) {
    wait_time_ = now;
  }
  if (start == kNever) {
    return false;
  }
  // A sender that is still transmitting its previous grant may receive this one early.
  const Duration lead =
      demand.round_trip_time +
      (start != account.arrival_end_time
           ? Duration()
           : std::min(get_grant_interval(demand),
                      from_seconds(limits_.max_queue_bytes / 2 / get_arrival_rate(demand))));
  account.arrival_end_time = start + duration;
  account.pacing_rate = pacing_rate;
  account.is_congested =
      std::min(get_equal_share(), get_max_rate(demand)) < get_arrival_rate(demand);
  queue_.pop_next(
      static_cast<double>(bytes),
      demand.weight * recovery_.get_weight_factor(queue_.get_relative_backlog(index),
                                                  demand.message_size, account.demand_time));
  add_grant(now, index, bytes, start - lead);
  queue_account(now, index);
  return true;
}

void GrantScheduler::add_grant(Instant now, AccountIndex index, std::uint64_t bytes,
                               Instant release_time) {
  Account& account = accounts_[index];
  account.reserved_limit += bytes;
  account.release_time = std::max(account.release_time, release_time);
  releases_.push({account.release_time, index, account.reserved_limit});
  if (const double rate_cap = account.demand.rate_cap; rate_cap != 0) {
    account.rate_cap_time =
        std::max(account.rate_cap_time, now - get_grant_interval(account.demand) / 2) +
        from_seconds(static_cast<double>(bytes) / rate_cap);
  }
}

double GrantScheduler::reserve_burst(Instant start, std::uint64_t message_size) {
  double total_bytes = 0;
  for (const Account& account : accounts_) {
    if (account.is_open) {
      const Demand& demand = account.demand;
      const Instant arrival_time = start + demand.round_trip_time / 2;
      const double rate = get_max_rate(demand);
      const double bytes =
          std::min(static_cast<double>(account.standing_credit), rate * to_seconds(kMaxBatchTime));
      calendar_.force_reserve({arrival_time, from_seconds(bytes / rate), bytes},
                              limits_.buffer_bytes);
      const double excess_bytes = std::max(0.0, static_cast<double>(message_size) - bytes);
      const bool is_completed =
          has_completion_class(demand.offer.completion_classes,
                               find_completion_class(static_cast<std::uint64_t>(excess_bytes)));
      Duration early_time = std::min(demand.offer.delay, kMaxBatchTime);
      const double early_rate = is_completed ? rate : static_cast<double>(demand.offer.early_rate);
      const double early_bytes =
          std::min(excess_bytes, early_rate * to_seconds(early_time + kEarlyBucketTime));
      early_time =
          is_completed ? std::min(early_time, from_seconds(early_bytes / rate)) : early_time;
      calendar_.force_reserve({arrival_time, early_time, early_bytes}, limits_.buffer_bytes);
      total_bytes += bytes + early_bytes;
    }
  }
  return total_bytes;
}

}  // namespace pullwire
