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
/// backlogs and keep the order of their arrival. Each sender's messages of one priority are
/// always in the order of their tickets.
///
/// Urgent messages go first in their sender's turn. A sender may also borrow up to one turn for
/// them, which puts them ahead of the other senders, and repays that out of its next turns.
/// Not thread-safe.
class ReadyQueue {
 public:
  using Deliveries = std::deque<std::unique_ptr<Delivery>>;

  bool empty() const { return selection_.empty() && rotation_.empty() && arrivals_.empty(); }
  /// Returns the next messages to hand over. The caller may remove them from the front.
  Deliveries& get_selection() { return selection_; }
  const Deliveries& get_selection() const { return selection_; }

  /// The ticket of `delivery` must be the highest so far.
  void push_delivery(std::unique_ptr<Delivery> delivery) {
    has_urgent_arrival_ |= delivery->source->priority == Priority::high;
    arrivals_.push_back(std::move(delivery));
  }
  /// Takes back `deliveries`, which were queued before. Up to one batch of them joins the
  /// selection.
  void merge_deliveries(DeliveryList deliveries);
  /// Extends the selection to at most `count` messages. Each sender's turn takes as many of its
  /// messages as fit, because a batch costs the store more for each connection in it. With
  /// `separates_urgent`, the messages of borrowed turns share the selection with no others.
  void select_deliveries(std::size_t count, const SenderBatchLimits* limits,
                         bool separates_urgent = false);
  /// With a `batch_count` above 1, a turn takes all messages that its sender had at its start, in
  /// up to that many batches. Otherwise the busiest senders would wait longest after a backlog.
  void set_turn_batch_count(std::size_t batch_count) { turn_batch_count_ = batch_count; }

  /// Calls `visit` for each message, with those of each connection in order. It may move the
  /// message out.
  template <typename Visitor>
  void visit_deliveries(const Visitor& visit) {
    const auto visit_stage = [&](Deliveries& deliveries) {
      std::ranges::for_each(deliveries, visit);
      std::erase(deliveries, nullptr);
    };
    visit_stage(selection_);
    for (auto backlog = rotation_.begin(); backlog != rotation_.end();) {
      visit_stage(backlog->urgent);
      visit_stage(backlog->normal);
      backlog = backlog->is_finished() ? erase_backlog(backlog) : std::next(backlog);
    }
    forgive_debts_if_idle();
    visit_stage(arrivals_);
  }

 private:
  struct Backlog {
    std::string sender_name;
    Deliveries urgent;
    Deliveries normal;
    /// The urgent messages that were selected ahead of its turns.
    std::size_t borrowed_count = 0;
    /// What is left of a turn that continues in the next batch.
    std::size_t remaining_turn_size = 0;
    PriorityShare share;
    /// Whether it is in `borrowers_`.
    bool is_borrower = false;

    Deliveries& get_deliveries(Priority priority) {
      return priority == Priority::high ? urgent : normal;
    }
    std::size_t size() const { return urgent.size() + normal.size(); }
    /// A backlog stays in the rotation until this holds, or no backlog has a message.
    bool is_finished() const { return size() + borrowed_count == 0; }
  };
  using Rotation = std::list<Backlog>;

  /// Returns the queue that `delivery` is about to join. Appends a backlog to the rotation if its
  /// sender has none.
  Deliveries& access_backlog(const Delivery& delivery);
  /// Returns the next position.
  Rotation::iterator erase_backlog(Rotation::iterator backlog);
  void forgive_debts_if_idle();
  void add_borrower(Backlog& backlog);
  void distribute_arrivals();
  /// Selects up to `count` urgent messages ahead of their senders' turns, and returns their number.
  std::size_t lend_turns(std::size_t count, const SenderBatchLimits* limits);
  void take_turn(Backlog& backlog, std::size_t turn_size);
  /// Starts or resumes the turn of `backlog` in a batch of `count` messages. Returns whether the
  /// turn continues in the next batch.
  bool continue_turn(Backlog& backlog, std::size_t count, const SenderBatchLimits* limits);
  /// Moves the backlogs that have begun since the latest selection, and have no more than an equal
  /// share of `count` messages, to the front. They take up to half of `count`.
  void promote_short_backlogs(std::size_t count);

  Deliveries selection_;
  /// The next turn is first.
  Rotation rotation_;
  std::unordered_map<std::string_view, Rotation::iterator> backlogs_by_name_;
  Deliveries arrivals_;
  /// False only if `arrivals_` has no urgent message.
  bool has_urgent_arrival_ = false;
  /// The backlogs that may have urgent messages to borrow a turn for, the next one first.
  std::deque<Backlog*> borrowers_;
  /// Between the borrowed turns and the regular ones.
  PriorityShare share_;
  /// The number of backlogs that were appended to `rotation_` since the latest selection.
  std::size_t new_backlog_count_ = 0;
  /// The `count` of the latest selection.
  std::size_t batch_size_ = 1;
  std::size_t turn_batch_count_ = 1;
};

}  // namespace pullwire
