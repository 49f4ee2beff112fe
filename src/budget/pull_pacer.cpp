#include "budget/pull_pacer.hpp"

#include <algorithm>
#include <cmath>

#include "base/datagram.hpp"
#include "base/tune.hpp"

namespace pullwire {
namespace {

/// The part of the link left for control packets and for errors in arrival times, when the buffer
/// holds kReferenceBufferRatio of a distant round trip. A shallower buffer absorbs fewer errors.
const double kHeadroom = TUNE(hr, 0.025);
constexpr double kMaxHeadroom = 0.08;
constexpr double kReferenceBufferRatio = 0.125;
/// The part of the buffer that grants may fill; the rest absorbs errors in arrival times.
const double kQueueFraction = TUNE(qf, 0.2);
/// Fair shares sum to more than the link, so that the calendar always has a grant to place.
const double kOvercommitment = TUNE(over, 1.4);
const double kCongestedGrantBytes = TUNE(cgb, 32 * 1024);
/// While an account is refused this often, the sum of the shares falls towards kMinCommitment.
constexpr std::uint32_t kStarvedRefusalCount = 16;
constexpr double kMinCommitment = 0.95;
constexpr double kReductionPerSecond = 0.3;
/// A burst that is only presumed holds back grants for no longer than this.
constexpr Duration kMaxBurstTime = 250ms;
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
  // Earlier grants will be spent at the new rate, so they must not delay the next one.
  const double speedup = std::max(kMinRate, demand.rate) / std::max(kMinRate, account.demand.rate);
  const Instant earliest_arrival = now + demand.round_trip_time;
  if (speedup > 1.5 && account.arrival_end_time > earliest_arrival) {
    account.arrival_end_time =
        earliest_arrival +
        from_seconds(to_seconds(account.arrival_end_time - earliest_arrival) / speedup);
    account.schedule_time = kNever;
  }
  account.demand = demand;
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

Instant PullPacer::grant_credit(Instant now, Account& account) {
  const Demand& demand = account.demand;
  const std::uint64_t target = account.get_target_limit();
  if (account.credit_limit >= target) {
    return kNever;
  }
  const Duration slot_duration = calendar_.get_slot_duration();
  const double path_rate = std::clamp(demand.rate, kMinRate, std::max(kMinRate, capacity_));
  const double share_rate = std::min(fair_rate_ * demand.weight, capacity_ * kOvercommitment);
  const double fair_rate =
      demand.rate_cap != 0 ? std::min(share_rate, demand.rate_cap) : share_rate;
  const Duration interval = std::clamp<Duration>(
      from_seconds(to_seconds(demand.round_trip_time) * TUNE(gi, 0.25)), 1ms, 25ms);
  const Duration lead = demand.round_trip_time + interval;
  account.is_congested =
      fair_rate < path_rate / TUNE(cg, 1) || (TUNE(cr, 1) != 0 && account.refusal_count != 0);

  // A sender that does not spend what it has gets no more until it reports again.
  const double max_held = path_rate * to_seconds(3 * lead + 4ms) + 4 * kCongestedGrantBytes +
                          static_cast<double>(account.standing_credit);
  if (static_cast<double>(account.get_held_credit()) > max_held) {
    return kNever;
  }
  if (const Instant allowed_time = std::max(account.fair_time, account.arrival_end_time - lead);
      allowed_time > now && account.unreserved_credit == 0) {
    return allowed_time;
  }

  const double max_queue_bytes = std::max(buffer_bytes_ * kQueueFraction, 2 * kMinGrantBytes);
  const double batch_bytes =
      std::min({kCongestedGrantBytes, max_queue_bytes / 2, fair_rate * 0.25, path_rate * 0.1});
  double quantum = std::max(
      {kMinGrantBytes, batch_bytes, std::min(path_rate, fair_rate) * to_seconds(interval)});
  if (account.refusal_count != 0) {
    quantum =
        std::max(kMinGrantBytes,
                 std::min(quantum, std::max(batch_bytes, quantum / (1 + account.refusal_count))));
  }
  // A remainder of less than half a grant is not worth a control packet of its own.
  const std::uint64_t needed = target - account.credit_limit;
  std::uint64_t bytes =
      static_cast<double>(needed) <= 1.5 * quantum ? needed : static_cast<std::uint64_t>(quantum);
  Instant start = std::max(account.arrival_end_time, now + demand.round_trip_time);

  if (account.unreserved_credit != 0) {
    // The sender spends this whether or not it is granted.
    bytes = std::min(needed, std::exchange(account.unreserved_credit, 0));
    start = std::max(account.arrival_end_time, now + demand.conditional_delay);
    calendar_.force_reserve(start, from_seconds(static_cast<double>(bytes) / path_rate),
                            static_cast<double>(bytes));
  } else {
    // Distant senders reserve first. Small grants and those refused before may queue deeper.
    const bool is_top_up = account.get_ungranted_demand() == 0;
    const double priority = is_top_up ? (has_starved_account_ ? 0 : TUNE(tp, 0.5))
                                      : std::min(1.0, account.refusal_count / TUNE(rc, 16));
    if (!calendar_.try_reserve(
            TUNE(even, 0) != 0 ? now : start,
            TUNE(even, 0) != 0 ? Duration() : from_seconds(static_cast<double>(bytes) / path_rate),
            static_cast<double>(bytes), max_queue_bytes * (1 + priority))) {
      ++account.refusal_count;
      return now + 2 * slot_duration;
    }
  }
  account.refusal_count = static_cast<std::uint32_t>(account.refusal_count * TUNE(keep, 0.75));
  account.credit_limit += bytes;
  account.arrival_end_time = start + from_seconds(static_cast<double>(bytes) / path_rate);
  account.fair_time = std::max(account.fair_time, now - interval / 2) +
                      from_seconds(static_cast<double>(bytes) / fair_rate);
  return account.credit_limit < target ? now : kNever;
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
      if (get_max_rate(demand) <= level * demand.weight) {
        remaining_rate -= get_max_rate(demand);
      } else {
        total_weight += demand.weight;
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
  if (queue_sample_count_ < TUNE(qs, 16)) {
    return;
  }
  // Only many senders heard at nearly the same time show the link's queue apart from their own.
  if (TUNE(fb, 1) != 0 && now - queue_sample_time_ <= 4 * calendar_.get_slot_duration()) {
    calendar_.advance_to(now);
    calendar_.raise_queue(std::min(buffer_bytes_, to_seconds(queue_delay_) * capacity_));
  }
  queue_delay_ = Duration::max();
  queue_sample_count_ = 0;
  queue_sample_time_ = now;
}

void PullPacer::reserve_standing_credit(Instant now, Instant start) {
  calendar_.advance_to(now);
  for (const Account& account : accounts_) {
    if (account.is_open) {
      const double bytes = std::min(static_cast<double>(account.standing_credit),
                                    get_max_rate(account.demand) * to_seconds(kMaxBurstTime));
      calendar_.force_reserve(start + account.demand.round_trip_time / 2,
                              from_seconds(bytes / get_max_rate(account.demand)), bytes);
    }
  }
}

}  // namespace pullwire
