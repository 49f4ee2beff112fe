// One session's account with the budget: its link credit, and what its packets show of the link.
#pragma once

#include "budget/credit_ledger.hpp"
#include "budget/path_delay.hpp"
#include "receiver/session/unscheduled_account.hpp"
#include "receiver/shard_context.hpp"

namespace pullwire {

/// Closes the account on destruction.
class SessionCredit {
 public:
  SessionCredit(ShardContext& context, SenderRecord& sender, const Budget::OpenedAccount& account);
  ~SessionCredit() { context_.budget.close_account(account_index_); }
  SessionCredit(const SessionCredit&) = delete;
  SessionCredit& operator=(const SessionCredit&) = delete;

  std::uint64_t get_limit() const { return ledger_.get_limit(); }
  /// Returns whether the sender was last told that it may send anything without a grant.
  bool has_offer() const { return !offer_.empty() || unscheduled_.has_offer(); }
  /// Returns whether the next window would make the sender an offer that it lacks.
  bool has_new_offer() const {
    return !has_offer() && (!make_offer().empty() || get_unscheduled_cap() != 0);
  }

  /// Returns whether the sender waits for credit that the link, and not its own rate, limits.
  bool is_congested() const { return is_congested_ && get_target() > ledger_.get_limit(); }

  /// Returns false if the sender has spent credit that it never had. `session_start` is the zero of
  /// the session clock.
  [[nodiscard]] bool record_packet(const SenderPacket& packet, const Datagram& datagram,
                                   std::uint8_t path_index, Instant session_start);
  /// Takes the newest status.
  void handle_status(Instant now, const StatusFrame& status);
  /// Counts messages that were admitted after the newest status as backlog.
  void add_admitted_bytes(std::uint64_t bytes);
  /// Counts a trimmed packet as backlog, so that its grant leaves with the report.
  void add_trimmed_packet();

  /// `active_count` sessions share the sender name's weight and allowance, and `cap_share_count`
  /// its `rate_cap`. `oldest_size` is that of the largest message which another waits for.
  AccountUpdate make_update(Instant now, std::size_t active_count, std::size_t cap_share_count,
                            std::uint64_t oldest_size);
  /// Returns whether the sender is waiting for this grant.
  bool apply_grant(Instant now, const Grant& grant);
  /// Sets the credit fields of `window`, which the sender is about to be told.
  void fill_window(Instant now, WindowFrame& window);

 private:
  void add_delay_sample(const PathDelay::Sample& sample);
  std::uint64_t get_target() const { return spent_ + backlog_; }
  /// Returns the reported round trip, less a queueing delay that has passed.
  Duration get_round_trip_time() const;
  double get_max_unearned_credit() const;
  /// Returns how much more credit the sender name may get, which can be negative.
  double update_allowance(Instant now);
  bool may_offer() const;
  /// Returns nothing for a session that has shown little loss, so that others' loss cannot slow it.
  std::optional<PacingLimits> get_pacing_limits() const;
  ConditionalOffer make_offer() const;
  /// Returns the wire bytes of unscheduled packets that may be in flight.
  std::uint64_t get_unscheduled_cap() const;

  ShardContext& context_;
  SenderRecord& sender_;
  AccountIndex account_index_;
  CreditLedger ledger_;
  UnscheduledAccount unscheduled_;
  /// The counters that SenderRecord::unearned_credit already includes.
  CreditStatistics charged_counters_;
  /// The bytes that arrived in about the last second.
  DecayingSum recent_bytes_{1s};
  std::vector<PathDelay> path_delays_;
  SenderSample sample_;
  /// The bytes that were lost or have arrived, and the lost ones, over about the last megabyte.
  double resolved_bytes_ = 0;
  double missing_bytes_ = 0;

  /// From the newest status.
  bool has_status_ = false;
  std::uint64_t spent_ = 0;
  std::uint64_t backlog_ = 0;
  std::uint64_t unscheduled_target_ = 0;
  double rate_ = kUnmeasuredRate;
  Duration round_trip_time_{};
  Instant unsent_time_;
  std::uint8_t reply_path_ = 0;
  WindowedMinimum min_round_trip_time_;
  Duration latest_queue_delay_{};

  /// From the latest grant and window.
  std::uint64_t standing_credit_;
  bool is_congested_ = false;
  double pacing_rate_ = 0;
  Instant pacing_end_time_;
  CompletionClasses completion_classes_ = 0;
  ConditionalOffer offer_;
  /// See Demand::max_spent.
  std::uint64_t max_spent_ = 0;
};

}  // namespace pullwire
