#include "receiver/delivery/ready_queue.hpp"

#include <utility>

namespace pullwire {
namespace {

/// A sender may borrow one batch, but at least this many messages.
constexpr std::size_t kMinBorrowLimit = 8;

std::uint64_t get_ticket(const std::unique_ptr<Delivery>& delivery) {
  return delivery->retry.ticket;
}

void move_front(ReadyQueue::Deliveries& source, std::size_t count, ReadyQueue::Deliveries& target) {
  if (target.empty() && count == source.size()) {
    target.swap(source);
    return;
  }
  const auto end = source.begin() + static_cast<std::ptrdiff_t>(count);
  std::move(source.begin(), end, std::back_inserter(target));
  source.erase(source.begin(), end);
}

/// Returns how many of `count` messages the sender may have in one batch.
std::size_t limit_turn(const SenderBatchLimits* limits, const std::string& sender_name,
                       std::size_t count) {
  return limits != nullptr && !limits->empty() && limits->contains(sender_name)
             ? std::min(std::max<std::size_t>(limits->at(sender_name), 1), count)
             : count;
}

}  // namespace

ReadyQueue::Deliveries& ReadyQueue::access_backlog(const Delivery& delivery) {
  const std::string& name = delivery.source->key.sender_name;
  auto found = backlogs_by_name_.find(name);
  if (found == backlogs_by_name_.end()) {
    const auto added = rotation_.insert(rotation_.end(), {name});
    found = backlogs_by_name_.emplace(added->sender_name, added).first;
    ++new_backlog_count_;
  }
  Backlog& backlog = *found->second;
  if (delivery.source->priority == Priority::high) {
    add_borrower(backlog);
  }
  return backlog.get_deliveries(delivery.source->priority);
}

void ReadyQueue::add_borrower(Backlog& backlog) {
  if (!std::exchange(backlog.is_borrower, true)) {
    borrowers_.push_back(&backlog);
  }
}

ReadyQueue::Rotation::iterator ReadyQueue::erase_backlog(Rotation::iterator backlog) {
  if (backlog->is_borrower) {
    std::erase(borrowers_, &*backlog);
  }
  backlogs_by_name_.erase(backlog->sender_name);
  return rotation_.erase(backlog);
}

void ReadyQueue::forgive_debts_if_idle() {
  if (std::ranges::all_of(rotation_, [](const Backlog& backlog) { return backlog.size() == 0; })) {
    for (auto backlog = rotation_.begin(); backlog != rotation_.end();) {
      backlog = erase_backlog(backlog);
    }
  }
}

void ReadyQueue::distribute_arrivals() {
  const DeliverySource* source = nullptr;
  Deliveries* backlog = nullptr;
  for (auto& delivery : arrivals_) {
    if (backlog == nullptr || source != delivery->source.get()) {
      source = delivery->source.get();
      backlog = &access_backlog(*delivery);
    }
    backlog->push_back(std::move(delivery));
  }
  arrivals_.clear();
  has_urgent_arrival_ = false;
}

void ReadyQueue::merge_deliveries(DeliveryList deliveries) {
  std::ranges::sort(deliveries, {}, get_ticket);
  if (!arrivals_.empty() && get_ticket(arrivals_.front()) < get_ticket(deliveries.back())) {
    distribute_arrivals();
  }
  const std::size_t kept_count = selection_.size() + std::min(deliveries.size(), batch_size_);
  for (auto& delivery : deliveries) {
    const auto found = backlogs_by_name_.find(delivery->source->key.sender_name);
    Deliveries* backlog = found != backlogs_by_name_.end()
                              ? &found->second->get_deliveries(delivery->source->priority)
                              : nullptr;
    if (backlog != nullptr && !backlog->empty() &&
        get_ticket(backlog->front()) < get_ticket(delivery)) {
      const auto position =
          std::ranges::upper_bound(*backlog, get_ticket(delivery), {}, get_ticket);
      backlog->insert(position, std::move(delivery));
    } else {
      selection_.push_back(std::move(delivery));
    }
  }
  std::ranges::sort(selection_, {}, [](const std::unique_ptr<Delivery>& delivery) {
    return std::pair(delivery->source->priority != Priority::high, get_ticket(delivery));
  });
  for (; selection_.size() > kept_count; selection_.pop_back()) {
    access_backlog(*selection_.back()).push_front(std::move(selection_.back()));
  }
}

void ReadyQueue::promote_short_backlogs(std::size_t count) {
  const std::size_t new_count = std::min(std::exchange(new_backlog_count_, 0), rotation_.size());
  const std::size_t share = std::max<std::size_t>(count / rotation_.size(), 1);
  std::size_t remaining_count = count / 2;
  Rotation promoted;
  for (auto next = std::prev(rotation_.end(), static_cast<std::ptrdiff_t>(new_count));
       next != rotation_.end();) {
    const auto backlog = next++;
    if (const std::size_t size = backlog->size();
        backlog->borrowed_count == 0 && size <= std::min(share, remaining_count)) {
      remaining_count -= size;
      promoted.splice(promoted.end(), rotation_, backlog);
    }
  }
  rotation_.splice(rotation_.begin(), promoted);
}

std::size_t ReadyQueue::lend_turns(std::size_t count, const SenderBatchLimits* limits) {
  const std::size_t debt_limit = std::max(batch_size_, kMinBorrowLimit);
  std::size_t lent_count = 0;
  for (std::size_t turns = borrowers_.size(); turns > 0 && lent_count < count; --turns) {
    Backlog& backlog = *borrowers_.front();
    borrowers_.pop_front();
    backlog.is_borrower = false;
    const std::size_t turn_size = limit_turn(
        limits, backlog.sender_name,
        std::min({backlog.urgent.size(), std::max<std::size_t>((count - lent_count) / turns, 1),
                  debt_limit - std::min(debt_limit, backlog.borrowed_count)}));
    move_front(backlog.urgent, turn_size, selection_);
    backlog.borrowed_count += turn_size;
    lent_count += turn_size;
    if (!backlog.urgent.empty() && backlog.borrowed_count < debt_limit) {
      add_borrower(backlog);
    }
  }
  return lent_count;
}

void ReadyQueue::take_turn(Backlog& backlog, std::size_t turn_size) {
  // The repayment comes out of the high class's part of the turn.
  const std::size_t high_demand = backlog.borrowed_count + backlog.urgent.size();
  const std::size_t normal_count =
      std::min(backlog.normal.size(),
               turn_size - std::min(high_demand, backlog.share.get_high_limit(turn_size)));
  const std::size_t high_count = std::min(high_demand, turn_size - normal_count);
  const std::size_t repaid_count = std::min(backlog.borrowed_count, high_count);
  backlog.borrowed_count -= repaid_count;
  move_front(backlog.urgent, high_count - repaid_count, selection_);
  move_front(backlog.normal, normal_count, selection_);
  backlog.share.count_turns(high_count, normal_count);
  if (!backlog.urgent.empty()) {
    add_borrower(backlog);
  }
}

bool ReadyQueue::continue_turn(Backlog& backlog, std::size_t count,
                               const SenderBatchLimits* limits) {
  const std::size_t free_count = count - selection_.size();
  const std::size_t allowed_count = limit_turn(limits, backlog.sender_name, free_count);
  std::size_t turn_size = std::exchange(backlog.remaining_turn_size, 0);
  if (turn_batch_count_ <= 1 || allowed_count < free_count) {
    turn_size = allowed_count;
  } else if (turn_size == 0) {
    turn_size = std::min(backlog.size() + backlog.borrowed_count, turn_batch_count_ * count);
  }
  take_turn(backlog, std::min(turn_size, allowed_count));
  if (selection_.size() == count && backlog.size() != 0) {
    backlog.remaining_turn_size = turn_size - std::min(turn_size, allowed_count);
  }
  return backlog.remaining_turn_size != 0;
}

void ReadyQueue::select_deliveries(std::size_t count, const SenderBatchLimits* limits,
                                   bool separates_urgent) {
  batch_size_ = std::max<std::size_t>(count, 1);
  const bool has_limits = limits != nullptr && !limits->empty();
  // A second pass for the same batch would give a limited sender a second turn.
  if (selection_.size() >= count ||
      (!selection_.empty() &&
       (has_limits ||
        (separates_urgent && selection_.back()->source->priority == Priority::high)))) {
    return;
  }
  // `visit_deliveries` may have removed it.
  has_urgent_arrival_ &= !arrivals_.empty();
  if (rotation_.empty() && !has_urgent_arrival_ &&
      arrivals_.size() <= (has_limits ? 0 : count - selection_.size())) {
    move_front(arrivals_, arrivals_.size(), selection_);
    return;
  }
  distribute_arrivals();
  const std::size_t free_count = count - selection_.size();
  const bool is_separate = separates_urgent && share_.is_high_turn();
  const std::size_t lent_count =
      lend_turns(is_separate ? free_count : share_.get_high_limit(free_count), limits);
  if (lent_count != 0 && (is_separate || lent_count == free_count)) {
    // A separate batch counts as one turn.
    share_.count_turns(is_separate ? 1 : lent_count, 0);
    forgive_debts_if_idle();
    return;
  }
  promote_short_backlogs(count - selection_.size());
  for (std::size_t turns = rotation_.size(); turns > 0 && selection_.size() < count; --turns) {
    Backlog& backlog = rotation_.front();
    if (continue_turn(backlog, count, limits)) {
      break;
    }
    if (backlog.is_finished()) {
      erase_backlog(rotation_.begin());
    } else {
      rotation_.splice(rotation_.end(), rotation_, rotation_.begin());
    }
  }
  share_.count_turns(lent_count, free_count - lent_count);
  forgive_debts_if_idle();
}

}  // namespace pullwire
