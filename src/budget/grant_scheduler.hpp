// Decides who gets link credit, and when. See journal/grant-scheduler.md.
#pragma once

#include "budget/arrival_calendar.hpp"
#include "budget/backlog_recovery.hpp"
#include "budget/fair_queue.hpp"

namespace pullwire {

/// The ingress link as the scheduler may use it.
struct LinkLimits {
  /// Bytes per second.
  double rate = 0;
  double buffer_bytes = 0;
  /// The queue that grants may cause.
  double max_queue_bytes = 0;
  /// The pacing rate at which the buffer absorbs a sender's errors in arrival time.
  double min_pacing_rate = 0;
  double max_pacing_rate = 0;
  Duration distant_round_trip_time{};
  /// Each grant is large enough for this much time of its account's share.
  Duration min_grant_interval{};
  std::size_t session_count = 0;
};

/// Serves the accounts in the order of a FairQueue. Each reserves the first arrival time at which
/// the calendar has room, and its grant is released one round trip before that time. No request is
/// refused or passed, so an account's share does not depend on its round trip.
class GrantScheduler {
 public:
  explicit GrantScheduler(AccountTable& accounts) : accounts_(accounts) {}

  /// Must precede the other calls at `now`.
  void set_limits(Instant now, const LinkLimits& limits);
  void update_demand(Instant now, AccountIndex index, const Demand& demand);
  /// Considers the account again after its standing credit changed.
  void schedule_account(Instant now, AccountIndex index);
  void remove_account(AccountIndex index) { queue_.remove_account(index); }
  /// Appends to `granted` the accounts whose `credit_limit` it raised.
  void issue_grants(Instant now, std::vector<AccountIndex>& granted);
  /// Corrects the calendar by a measured queueing delay, so that later grants drain that queue.
  void correct_queue(Duration queue_delay) { calendar_.raise_queue(queue_delay); }
  /// Enters bytes that have just arrived without a reservation, so that later grants make up for
  /// them.
  void add_unscheduled_bytes(Instant now, std::uint64_t bytes) {
    calendar_.force_reserve({now, {}, static_cast<double>(bytes)}, limits_.buffer_bytes);
  }
  /// Reserves link time for the standing credit and the early rate of every sender, as if each had
  /// sent a message of `message_size` at `start`. Returns the reserved bytes.
  double reserve_burst(Instant start, std::uint64_t message_size);

  /// Returns whether a later `issue_grants` may grant to the account without a new demand.
  bool is_pending(AccountIndex index) const;
  Instant get_deadline(Instant now) const;
  double get_min_pacing_rate() const { return limits_.min_pacing_rate; }
  /// Returns when a grant last waited for the link.
  Instant get_wait_time() const { return wait_time_; }
  /// Returns since when the queue has served none of its accounts; kNever if it is empty.
  Instant get_blocked_time() const { return blocked_time_; }
  /// Returns how long the link needs for the demand that only the link holds back.
  Duration get_backlog_time() const {
    return from_seconds(static_cast<double>(queue_.get_queued_bytes()) / limits_.rate);
  }

 private:
  struct Release {
    Instant time;
    AccountIndex index;
    std::uint64_t credit_limit;
    auto operator<=>(const Release&) const = default;
  };

  /// Returns the bytes per second at which a grant's data arrives.
  double get_arrival_rate(const Demand& demand) const;
  /// Returns that rate, bounded by the account's rate cap.
  double get_max_rate(const Demand& demand) const;
  double get_equal_share() const;
  /// Returns whether the account has a small backlog and has had no more than its share.
  bool is_light(AccountIndex index) const;
  /// Senders that take turns at the link's rate overflow a shallow buffer whenever two overlap. So
  /// they send side by side, each at its share.
  double choose_pacing_rate(Instant now, const Account& account, Instant start);
  std::uint64_t choose_grant_size(const Account& account, double arrival_rate) const;
  void set_schedule_time(AccountIndex index, Instant time);
  /// Conditional credit is offered at the rates of its time. After those have fallen, this grants
  /// the spent part that would take too long to repay, without charging the account for it.
  void grant_excess_overdraft(Instant now, AccountIndex index);
  /// Queues the account if it can use a grant now, or else sets its `schedule_time`.
  void queue_account(Instant now, AccountIndex index);
  /// Reserves link time for conditional credit, which is spent whether or not it is granted.
  void reserve_conditional_credit(Instant now, AccountIndex index);
  /// Returns false if the calendar has no room for the next account.
  bool serve_next_account(Instant now);
  void add_grant(Instant now, AccountIndex index, std::uint64_t bytes, Instant release_time);

  AccountTable& accounts_;
  LinkLimits limits_;
  ArrivalCalendar calendar_;
  FairQueue queue_;
  BacklogRecovery recovery_;
  /// When to queue each account. Entries whose time is not its `schedule_time` are stale.
  MinHeap<std::pair<Instant, AccountIndex>> schedule_;
  MinHeap<Release> releases_;
  Instant wait_time_ = Instant::min();
  Instant blocked_time_ = kNever;
};

}  // namespace pullwire
