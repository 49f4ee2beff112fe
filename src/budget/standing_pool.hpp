// Divides the credit that idle senders hold.
#pragma once

#include <optional>

#include "budget/account.hpp"

namespace pullwire {

/// By default the shares are as large as they can be while the queue, if every sender spent its
/// share at the same moment, still fits the buffer. Unequal delays spread those arrivals.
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

  /// Returns how long a burst of all senders takes to become evident at the receiver.
  Duration get_detection_time() const { return detection_time_; }

 private:
  double find_safe_share(double link_rate) const;
  std::uint64_t get_free_bytes() const { return total_ - std::min(total_, charged_bytes_); }

  AccountTable& accounts_;
  std::optional<std::uint64_t> configured_total_;
  double buffer_bytes_;
  std::uint64_t total_;
  std::uint64_t charged_bytes_ = 0;
  /// The open accounts' one-way delays in seconds, ascending.
  std::vector<double> delays_;
  Duration detection_time_{};
};

}  // namespace pullwire
