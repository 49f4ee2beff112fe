#include "receiver/delivery/retry_schedule.hpp"

#include <algorithm>
#include <cmath>

namespace pullwire {
namespace {

constexpr Duration kSecondRetryDelay = 5ms;
constexpr double kRetryDelayFactor = 1.5;
constexpr Duration kMaxRetryDelay = 5s;
/// A series of retries is worth transmitting the message again only if it outlasts the message's
/// transfer time, taken within these bounds.
constexpr Duration kMinEvictionWait = 250ms;
constexpr Duration kMaxEvictionWait = 5s;

/// The order of a container that has sources as its keys depends on their addresses, which differ
/// between two runs of one simulator seed.
void sort_by_ticket(DeliveryList& deliveries) {
  std::ranges::stable_sort(deliveries, {},
                           [](const auto& delivery) { return delivery->retry.ticket; });
}

}  // namespace

Duration get_retry_delay(std::uint32_t failure_count) {
  if (failure_count <= 1) {
    return {};
  }
  return from_seconds(
      std::min(to_seconds(kMaxRetryDelay),
               to_seconds(kSecondRetryDelay) * std::pow(kRetryDelayFactor, failure_count - 2)));
}

void RetrySchedule::count_added(const Delivery& delivery) {
  bytes_ += delivery.get_charge();
  ++delivery.source->delayed_count;
}

void RetrySchedule::count_removed(const Delivery& delivery) {
  bytes_ -= delivery.get_charge();
  --delivery.source->delayed_count;
}

void RetrySchedule::add_blocker(const Delivery& delivery) {
  if (delivery.is_ordered) {
    add_blocker(*delivery.source, delivery.retry.ticket);
  }
}

void RetrySchedule::remove_blocker(const DeliverySource& source, std::uint64_t ticket,
                                   DeliveryList& ready) {
  const auto found = blocked_sources_.find(&source);
  if (found == blocked_sources_.end()) {
    return;
  }
  BlockedSource& blocked = found->second;
  auto& [tickets, parked, eviction_ticket] = blocked;
  tickets.erase(ticket);
  while (!parked.empty() && !blocked.blocks_ticket(parked.begin()->first)) {
    auto next = parked.extract(parked.begin());
    if (tickets.contains(next.key())) {
      due_retries_.push_delivery(std::move(next.mapped()));
    } else {
      count_removed(*ready.emplace_back(std::move(next.mapped())));
    }
  }
  if (tickets.empty() && !eviction_ticket) {
    blocked_sources_.erase(found);
  }
}

bool RetrySchedule::has_blocker(const Delivery& delivery) const {
  const auto found = blocked_sources_.find(delivery.source.get());
  return delivery.is_ordered && found != blocked_sources_.end() &&
         found->second.blocks_ticket(delivery.retry.ticket);
}

bool RetrySchedule::is_blocker(const DeliverySource& source, std::uint64_t ticket) const {
  const auto found = blocked_sources_.find(&source);
  return found != blocked_sources_.end() && found->second.blocker_tickets.contains(ticket);
}

void RetrySchedule::delay_delivery(std::unique_ptr<Delivery> delivery) {
  std::atomic<Instant>& retry_time = delivery->source->retry_time;
  retry_time = std::max(retry_time.load(), delivery->retry.due_time);
  add_blocker(*delivery);
  count_added(*delivery);
  const Instant due_time = delivery->retry.due_time;
  delayed_.push_delivery(std::move(delivery), due_time);
}

void RetrySchedule::park_delivery(std::unique_ptr<Delivery> delivery) {
  count_added(*delivery);
  auto& slot = blocked_sources_.at(delivery->source.get()).parked[delivery->retry.ticket];
  slot = std::move(delivery);
}

void RetrySchedule::add_due_retry(std::unique_ptr<Delivery> delivery) {
  if (is_blocked(*delivery)) {
    count_removed(*delivery);
    park_delivery(std::move(delivery));
  } else {
    due_retries_.push_delivery(std::move(delivery));
  }
}

void RetrySchedule::make_ready(std::unique_ptr<Delivery> delivery, DeliveryList& ready) {
  const Delivery& moved = *ready.emplace_back(std::move(delivery));
  count_removed(moved);
  remove_blocker(*moved.source, moved.retry.ticket, ready);
}

void RetrySchedule::take_due(Instant now, DeliveryList& ready) {
  while (!delayed_.empty() && delayed_.get_earliest_time() <= now) {
    std::unique_ptr<Delivery> delivery = delayed_.pop_first();
    if (needs_retry_turn(*delivery)) {
      add_due_retry(std::move(delivery));
    } else {
      make_ready(std::move(delivery), ready);
    }
  }
}

bool RetrySchedule::take_retry_batch(std::size_t max_count, DeliveryList& ready) {
  std::size_t count = 0;
  while (!due_retries_.empty() && count < max_count &&
         (count == 0 || !needs_own_batch(due_retries_.get_first()))) {
    std::unique_ptr<Delivery> delivery = due_retries_.pop_first();
    if (is_blocked(*delivery)) {
      add_due_retry(std::move(delivery));
    } else {
      count = needs_own_batch(*delivery) ? max_count : count + 1;
      make_ready(std::move(delivery), ready);
    }
  }
  return count != 0;
}

Instant RetrySchedule::get_deadline() const {
  if (has_due_retry()) {
    return Instant::min();
  }
  return delayed_.get_earliest_time();
}

void RetrySchedule::remove_deliveries(const SourceSet& sources, DeliveryList& removed) {
  DeliveryList taken;
  for (const DeliverySource* source : sources) {
    if (const auto found = blocked_sources_.find(source); found != blocked_sources_.end()) {
      for (auto& [ticket, delivery] : std::exchange(found->second.parked, {})) {
        taken.push_back(std::move(delivery));
      }
      unblock_evicted(*source, removed);
    }
  }
  sort_by_ticket(taken);
  take_delayed(
      std::move(taken), sources, [](const Delivery& /*delivery*/) { return true; }, removed);
}

void RetrySchedule::take_parked(const DeliverySource& source, const DeliveryFilter& is_selected,
                                DeliveryList& taken) {
  if (const auto found = blocked_sources_.find(&source); found != blocked_sources_.end()) {
    for (auto& [ticket, delivery] : found->second.parked) {
      if (is_selected(*delivery)) {
        taken.push_back(std::move(delivery));
      }
    }
    std::erase_if(found->second.parked, [](const auto& entry) { return !entry.second; });
  }
}

void RetrySchedule::take_selected(const DeliverySource& source, const DeliveryFilter& is_selected,
                                  DeliveryList& ready) {
  DeliveryList taken;
  take_parked(source, is_selected, taken);
  take_delayed(std::move(taken), {&source}, is_selected, ready);
}

void RetrySchedule::take_delayed(DeliveryList taken, const SourceSet& sources,
                                 const DeliveryFilter& is_selected, DeliveryList& ready) {
  due_retries_.take_selected(sources, is_selected, taken);
  delayed_.take_selected(sources, is_selected, taken);
  make_all_ready(std::move(taken), ready);
}

void RetrySchedule::make_all_ready(DeliveryList taken, DeliveryList& ready) {
  for (auto& delivery : taken) {
    make_ready(std::move(delivery), ready);
  }
}

void RetrySchedule::evict_deliveries(Instant now, const DeliveryFilter& is_selected,
                                     DeliveryList& removed) {
  // A message that is due is pulled again at once, so each arrival must lead to a hand-over.
  const auto has_long_wait = [&](const Delivery& delivery) {
    return (delivery.retry.due_time > now || delivery.was_released) &&
           delivery.retry.due_time -
                   std::clamp(delivery.transfer_time, kMinEvictionWait, kMaxEvictionWait) >
               delivery.retry.first_release_time;
  };
  std::unordered_map<const DeliverySource*, std::uint64_t> first_tickets;
  for (const auto& [source, blocked] : blocked_sources_) {
    if (blocked.eviction_ticket) {
      first_tickets[source] = *blocked.eviction_ticket + 1;
    }
  }
  for (const auto& [key, delivery] : delayed_.get_entries()) {
    if (delivery->is_ordered && has_long_wait(*delivery) && is_selected(*delivery)) {
      std::uint64_t& ticket =
          first_tickets.try_emplace(delivery->source.get(), UINT64_MAX).first->second;
      ticket = std::min(ticket, delivery->retry.ticket);
    }
  }
  const auto is_evicted = [&](const Delivery& delivery) {
    const auto first = first_tickets.find(delivery.source.get());
    return is_selected(delivery) &&
           (delivery.is_ordered
                ? first != first_tickets.end() && delivery.retry.ticket >= first->second
                : has_long_wait(delivery));
  };
  DeliveryList taken;
  for (const auto& [source, ticket] : first_tickets) {
    take_parked(*source, is_evicted, taken);
  }
  sort_by_ticket(taken);
  due_retries_.take_selected(is_evicted, taken);
  delayed_.take_selected(is_evicted, taken);
  make_all_ready(std::move(taken), removed);
  for (const auto& [source, ticket] : first_tickets) {
    std::optional<std::uint64_t>& eviction_ticket = blocked_sources_[source].eviction_ticket;
    eviction_ticket = std::min(ticket, eviction_ticket.value_or(ticket));
  }
}

void RetrySchedule::unblock_evicted(const DeliverySource& source, DeliveryList& ready) {
  if (const auto found = blocked_sources_.find(&source); found != blocked_sources_.end()) {
    if (std::exchange(found->second.eviction_ticket, {})) {
      // No blocker has this ticket.
      remove_blocker(source, UINT64_MAX, ready);
    }
  }
}

}  // namespace pullwire
