// The messages that no release delays, and the order in which their senders take turns.
#pragma once

#include <algorithm>
#include <deque>
#include <list>
#include <string_view>
#include <unordered_map>

#include "receiver/delivery/retry_queue.hpp"

namespace pullwire {

/// The maximum number of messages in one batch, by sender name. Other senders have no limit.
using SenderBatchLimits = std::unordered_map<std::string, std::size_t>;

/// A message passes through three stages: the arrivals, its sender's backlog, and the selection
/// from which batches are handed over. If all messages fit into the selection, they skip the
/// backlogs and keep the order of their arrival. Each sender's messages are always in the order of
/// their tickets. Not thread-safe.
class ReadyQueue {
 public:
  using Deliveries = std::deque<std::unique_ptr<Delivery>>;

  bool empty() const { return selection_.empty() && rotation_.empty() && arrivals_.empty(); }
  /// Returns the next messages to hand over. The caller may remove them from the front.
  Deliveries& get_selection() { return selection_; }
  const Deliveries& get_selection() const { return selection_; }

  /// The ticket of `delivery` must be the highest so far.
  void push_delivery(std::unique_ptr<Delivery> delivery) {
    arrivals_.push_back(std::move(delivery));
  }
  /// Takes back `deliveries`, which were queued before. Up to one batch of them joins the
  /// selection.
  void merge_deliveries(DeliveryList deliveries);
  /// Extends the selection to at most `count` messages. Each sender's turn takes as many of its
  /// messages as fit, because a batch costs the store more for each connection in it.
  void select_deliveries(std::size_t count, const SenderBatchLimits* limits);

  /// Calls `visit` for each message, with each sender's in order. It may move the message out.
  template <typename Visitor>
  void visit_deliveries(const Visitor& visit) {
    const auto visit_stage = [&](Deliveries& deliveries) {
      std::ranges::for_each(deliveries, visit);
      std::erase(deliveries, nullptr);
    };
    visit_stage(selection_);
    for (auto backlog = rotation_.begin(); backlog != rotation_.end();) {
      visit_stage(backlog->deliveries);
      backlog = backlog->deliveries.empty() ? erase_backlog(backlog) : std::next(backlog);
    }
    visit_stage(arrivals_);
  }

 private:
  struct Backlog {
    std::string sender_name;
    /// Never empty.
    Deliveries deliveries;
  };
  using Rotation = std::list<Backlog>;

  /// Appends a backlog to the rotation if the sender of `delivery` has none.
  Deliveries& access_backlog(const Delivery& delivery);
  /// Returns the next position.
  Rotation::iterator erase_backlog(Rotation::iterator backlog);
  void distribute_arrivals();
  /// Moves the backlogs that have begun since the latest selection, and have no more than an equal
  /// share of `count` messages, to the front. They take up to half of `count`.
  void promote_short_backlogs(std::size_t count);

  Deliveries selection_;
  /// The next turn is first.
  Rotation rotation_;
  std::unordered_map<std::string_view, Rotation::iterator> backlogs_by_name_;
  Deliveries arrivals_;
  /// The number of backlogs that were appended to `rotation_` since the latest selection.
  std::size_t new_backlog_count_ = 0;
  /// The `count` of the latest selection.
  std::size_t batch_size_ = 1;
};

}  // namespace pullwire
