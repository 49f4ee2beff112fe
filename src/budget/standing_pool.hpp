// Divides the credit that idle senders hold.
#pragma once

#include <optional>

#include "budget/account.hpp"

namespace pullwire {

/// What the senders' round trips mean for all of them.
struct DelayProfile {
  /// How long a burst of all senders takes to become evident at the receiver.
  Duration detection_time{};
  /// The round trip of the distant senders, which set the tail of the latency.
  Duration distant_round_trip_time{};
};

/// Distant senders get larger shares, because waiting for a grant costs them more. By default the
/// shares are as large as they can be while the queue, if every sender spent its share at the same
/// moment, still fits the buffer. Unequal delays spread those arrivals.
class StandingPool {
 public:
  StandingPool(AccountTable& accounts, std::optional<std::uint64_t> configured_total,
               double buffer_bytes);

  /// Sets the first window of a new account, out of what is free.
  void open_account(Account& account, std::size_t account_count);
  void close_account(Account& account);
  /// Frees what the account has reported spent since its share was lowered.
  void settle_account(Account& account);
  /// Recomputes the shares, and appends the accounts whose share changed to `changed`.
  void rebalance(double link_rate, std::vector<AccountIndex>& changed);

  const DelayProfile& get_profile() const { return profile_; }
  std::uint64_t get_total() const { return total_; }

 private:
  struct Member {
    double delay_seconds = 0;
    /// What it counts in the DelayProfile. A name counts once, and an unknown delay not at all.
    double rank_share = 0;
    double weight = 0;
    /// What the link can have carried of a burst by the time that this member's share arrives.
    double drained_bytes = 0;
  };

  double get_weight(Duration round_trip_time) const;
  void update_members(double link_rate);
  /// Returns the share per unit of weight.
  double find_safe_share() const;
  std::uint64_t get_free_bytes() const { return total_ - std::min(total_, charged_bytes_); }

  AccountTable& accounts_;
  std::optional<std::uint64_t> configured_total_;
  double buffer_bytes_;
  std::uint64_t total_;
  std::uint64_t charged_bytes_ = 0;
  /// The open accounts, nearest first.
  std::vector<Member> members_;
  DelayProfile profile_;
};

}  // namespace pullwire
