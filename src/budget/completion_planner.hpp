// Chooses the senders that may send a backlog of each size without a grant.
// See journal/completion-credit.md.
#pragma once

#include "budget/account.hpp"

namespace pullwire {

/// A burst of messages of one size uses only the completion credit of that size class. So each
/// class gets all the room that standing credit and early rates leave in such a burst, and gives it
/// to the senders whose latency it lowers most.
class CompletionPlanner {
 public:
  explicit CompletionPlanner(AccountTable& accounts) : accounts_(accounts) {}

  /// Updates the accounts' message rates, and their `completion_classes` for a few classes. The
  /// calls take the classes in turn, which keeps each of them short.
  void plan_next_classes(Instant now, const DelayProfile& profile, double link_rate,
                         double buffer_bytes);

 private:
  void plan_class(std::size_t class_index, const DelayProfile& profile, double link_rate,
                  double buffer_bytes);

  AccountTable& accounts_;
  std::size_t next_class_index_ = 0;
  Instant plan_time_;
};

}  // namespace pullwire
