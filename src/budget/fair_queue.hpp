// The order in which accounts get link time. See journal/grant-scheduler.md.
#pragma once

#include <queue>
#include <vector>

#include "budget/account.hpp"

namespace pullwire {

template <typename Entry>
using MinHeap = std::priority_queue<Entry, std::vector<Entry>, std::greater<>>;

/// Start-time fair queueing in two classes. Accounts with young data go first until they lead their
/// fair share by a bounded amount; the others share a guaranteed part of the link. Tags and the
/// virtual time are in bytes per unit of weight.
class FairQueue {
 public:
  struct Request {
    AccountIndex index = 0;
    bool is_young = false;
    /// Its part of `get_queued_bytes`.
    std::uint64_t bytes = 0;
    /// See Demand.
    std::uint64_t backlog = 0;
    double name_share = 1;
    /// See Demand. It counts as at least `backlog`.
    std::uint64_t pending_bytes = 0;
  };

  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  std::uint64_t get_queued_bytes() const { return queued_bytes_; }
  /// Returns the number of sender names that the requests stand for.
  double get_name_count() const { return name_count_; }
  /// Returns the sum of the backlogs, in which each name counts with at most 1 MiB.
  std::uint64_t get_common_backlog() const { return common_backlog_; }
  /// Returns the account's pending bytes as a multiple of the mean. Requires `contains(index)`.
  double get_relative_backlog(AccountIndex index) const;
  bool contains(AccountIndex index) const {
    return index < flows_.size() && flows_[index].entry_number != 0;
  }
  /// Returns whether the account has had no more than its fair share.
  bool is_within_share(AccountIndex index) const {
    return index >= flows_.size() || flows_[index].total_tag <= virtual_time_;
  }

  /// Requires `!contains(request.index)`.
  void push_request(const Request& request);
  /// Returns the account to serve next. Requires `!empty()`.
  AccountIndex find_next();
  /// Removes the result of `find_next`, which was served `bytes`.
  void pop_next(double bytes, double weight);
  /// Counts `bytes` that an account was served without a request.
  void charge_account(AccountIndex index, double bytes, double weight);
  /// Forgets the account's request and its tags.
  void remove_account(AccountIndex index);

 private:
  struct Flow {
    /// The finish tags of all its service, and of that in the backlog class.
    double total_tag = 0;
    double backlog_tag = 0;
    /// Identifies its entry; 0 if it has none.
    std::uint64_t entry_number = 0;
    /// Meaningful while it has an entry.
    Request request;
  };
  struct Entry {
    double tag;
    std::uint64_t number;
    AccountIndex index;
    auto operator<=>(const Entry&) const = default;
  };

  Flow& get_flow(AccountIndex index);
  bool is_backlog_next() const;
  void clear_request(Flow& flow);

  std::vector<Flow> flows_;
  /// The entries of removed accounts are skipped.
  MinHeap<Entry> young_entries_;
  MinHeap<Entry> backlog_entries_;
  std::uint64_t last_entry_number_ = 0;
  std::size_t size_ = 0;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t total_backlog_ = 0;
  std::uint64_t common_backlog_ = 0;
  double name_count_ = 0;
  double virtual_time_ = 0;
  /// The bytes that the backlog class is owed.
  double backlog_deficit_ = 0;
};

}  // namespace pullwire
