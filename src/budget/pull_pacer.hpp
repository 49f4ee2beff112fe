// Decides who gets link credit, and when.
#pragma once

#include <queue>

#include "budget/account.hpp"
#include "budget/arrival_calendar.hpp"
#include "budget/link_estimator.hpp"

namespace pullwire {

/// A grant needs three things: the account's weighted max-min share of the link allows it, its
/// paths can carry it, and the arrival calendar has room for it one round trip from now.
class PullPacer {
 public:
  /// `buffer_bytes` is the smallest buffer between the link and the application.
  PullPacer(AccountTable& accounts, double link_rate, double buffer_bytes);

  /// Sets the part of `link_rate` that is available.
  void set_available_rate(double rate, Duration distant_round_trip_time);
  /// Makes each grant large enough for `interval` of its account's share.
  void set_min_grant_interval(Duration interval) { min_grant_interval_ = interval; }
  void update_demand(Instant now, AccountIndex index, const Demand& demand);
  /// Considers the account anew after its standing credit changed.
  void schedule_account(Instant now, AccountIndex index);
  /// Appends to `granted` the accounts whose `credit_limit` it raised.
  void issue_grants(Instant now, std::vector<AccountIndex>& granted);
  /// Corrects the calendar by the queue that the senders' one-way delays show.
  void observe_queue(Instant now, const LinkObservation& observation);
  /// Reserves link time for the standing credit and the early rate of every sender, as if each had
  /// sent a message of `message_size` at `start`. Returns the reserved bytes.
  double reserve_burst(Instant now, Instant start, std::uint64_t message_size);

  Instant get_deadline() const { return schedule_.empty() ? kNever : schedule_.top().first; }
  /// Returns how long the link needs for the demand that only the link holds back.
  Duration get_backlog_time() const { return backlog_time_; }

 private:
  using ScheduleEntry = std::pair<Instant, AccountIndex>;

  /// In bytes per second.
  struct Rates {
    double path_rate;
    double fair_rate;
    /// The time between grants while the link is not congested.
    Duration grant_interval;
  };

  Rates get_rates(const Demand& demand) const;
  double get_max_queue_bytes() const;
  std::uint64_t choose_grant_size(const Account& account, const Rates& rates) const;
  void set_schedule_time(AccountIndex index, Instant time);
  /// Returns when to consider the account again.
  Instant grant_credit(Instant now, Account& account);
  /// Returns the sum of the fair shares as a multiple of the capacity. The calendar takes the
  /// excess from the nearest and the heaviest senders, so it must shrink where that matters.
  double update_overcommitment(Instant now);
  void update_fair_rate(Instant now);

  AccountTable& accounts_;
  double buffer_bytes_;
  double capacity_ = 0;
  Duration distant_round_trip_time_{};
  Duration min_grant_interval_{};
  ArrivalCalendar calendar_;
  /// Entries whose time is not the account's `schedule_time` are stale.
  std::priority_queue<ScheduleEntry, std::vector<ScheduleEntry>, std::greater<>> schedule_;
  /// The accounts with ungranted demand, and some that had it at the last update.
  std::vector<AccountIndex> waiting_indexes_;
  std::vector<bool> is_waiting_;
  /// Bytes per second and unit of weight.
  double fair_rate_ = 0;
  Instant fair_rate_time_;
  bool has_starved_account_ = false;
  double share_reduction_ = 0;
  Duration backlog_time_{};
  /// The measurement of the queue in progress, and its start.
  Duration queue_delay_ = Duration::max();
  std::uint32_t queue_sample_count_ = 0;
  Instant queue_sample_time_;
};

}  // namespace pullwire
