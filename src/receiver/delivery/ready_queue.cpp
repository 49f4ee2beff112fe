#include "receiver/delivery/ready_queue.hpp"

#include <utility>

namespace pullwire {
namespace {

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

}  // namespace

ReadyQueue::Deliveries& ReadyQueue::access_backlog(const Delivery& delivery) {
  const std::string& name = delivery.source->key.sender_name;
  if (const auto found = backlogs_by_name_.find(name); found != backlogs_by_name_.end()) {
    return found->second->deliveries;
  }
  const auto backlog = rotation_.insert(rotation_.end(), {name, {}});
  backlogs_by_name_.emplace(backlog->sender_name, backlog);
  ++new_backlog_count_;
  return backlog->deliveries;
}

ReadyQueue::Rotation::iterator ReadyQueue::erase_backlog(Rotation::iterator backlog) {
  backlogs_by_name_.erase(backlog->sender_name);
  return rotation_.erase(backlog);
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
}

void ReadyQueue::merge_deliveries(DeliveryList deliveries) {
  std::ranges::sort(deliveries, {}, get_ticket);
  if (!arrivals_.empty() && get_ticket(arrivals_.front()) < get_ticket(deliveries.back())) {
    distribute_arrivals();
  }
  const std::size_t kept_count = selection_.size() + std::min(deliveries.size(), batch_size_);
  for (auto& delivery : deliveries) {
    const auto found = backlogs_by_name_.find(delivery->source->key.sender_name);
    Deliveries* backlog = found != backlogs_by_name_.end() ? &found->second->deliveries : nullptr;
    if (backlog != nullptr && get_ticket(backlog->front()) < get_ticket(delivery)) {
      const auto position =
          std::ranges::upper_bound(*backlog, get_ticket(delivery), {}, get_ticket);
      backlog->insert(position, std::move(delivery));
    } else {
      selection_.push_back(std::move(delivery));
    }
  }
  std::ranges::sort(selection_, {}, get_ticket);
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
    if (const std::size_t size = backlog->deliveries.size();
        size <= std::min(share, remaining_count)) {
      remaining_count -= size;
      promoted.splice(promoted.end(), rotation_, backlog);
    }
  }
  rotation_.splice(rotation_.begin(), promoted);
}

void ReadyQueue::select_deliveries(std::size_t count, const SenderBatchLimits* limits) {
  batch_size_ = std::max<std::size_t>(count, 1);
  const bool has_limits = limits != nullptr && !limits->empty();
  // A second pass for the same batch would give a limited sender a second turn.
  if (selection_.size() >= count || (has_limits && !selection_.empty())) {
    return;
  }
  if (rotation_.empty() && arrivals_.size() <= (has_limits ? 0 : count - selection_.size())) {
    move_front(arrivals_, arrivals_.size(), selection_);
    return;
  }
  distribute_arrivals();
  promote_short_backlogs(count - selection_.size());
  for (std::size_t turns = rotation_.size(); turns > 0 && selection_.size() < count; --turns) {
    auto& [sender_name, deliveries] = rotation_.front();
    std::size_t turn_size = std::min(deliveries.size(), count - selection_.size());
    if (has_limits && limits->contains(sender_name)) {
      turn_size = std::clamp<std::size_t>(limits->at(sender_name), 1, turn_size);
    }
    move_front(deliveries, turn_size, selection_);
    if (deliveries.empty()) {
      erase_backlog(rotation_.begin());
    } else {
      rotation_.splice(rotation_.end(), rotation_, rotation_.begin());
    }
  }
}

}  // namespace pullwire
