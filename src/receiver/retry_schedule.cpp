#include "receiver/retry_schedule.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace pullwire {
namespace {

constexpr Duration kSecondRetryDelay = 5ms;
constexpr double kRetryDelayFactor = 1.5;
constexpr Duration kMaxRetryDelay = 5s;
/// A shorter series of retries is not worth transmitting the message again.
constexpr Duration kMinEvictionWait = 250ms;
/// Blocks every ordered message of a source.
constexpr std::uint64_t kEvictionTicket = 0;

}  // namespace

Duration get_retry_delay(std::uint32_t failure_count) {
  if (failure_count <= 1) {
    return {};
  }
  return from_seconds(
      std::min(to_seconds(kMaxRetryDelay),
               to_seconds(kSecondRetryDelay) * std::pow(kRetryDelayFactor, failure_count - 2)));
}

void RetrySchedule::add_blocker(const Delivery& delivery) {
  if (delivery.is_ordered) {
    blocked_sources_[delivery.source.get()].blocker_tickets.insert(delivery.retry.ticket);
  }
}

void RetrySchedule::remove_blocker(const DeliverySource& source, std::uint64_t ticket,
                                   DeliveryList& ready) {
  const auto found = blocked_sources_.find(&source);
  if (found == blocked_sources_.end()) {
    return;
  }
  auto& [tickets, parked] = found->second;
  tickets.erase(ticket);
  while (!parked.empty() && (tickets.empty() || parked.begin()->first < *tickets.begin())) {
    ready.push_back(std::move(parked.extract(parked.begin()).mapped()));
    bytes_ -= ready.back()->get_charge();
  }
  if (tickets.empty()) {
    blocked_sources_.erase(found);
  } else if (auto single = parked.extract(*tickets.begin())) {
    singles_.push_back(std::move(single.mapped()));
  }
}

bool RetrySchedule::has_blocker(const Delivery& delivery) const {
  const auto found = blocked_sources_.find(delivery.source.get());
  return delivery.is_ordered && found != blocked_sources_.end() &&
         *found->second.blocker_tickets.begin() < delivery.retry.ticket;
}

void RetrySchedule::delay_delivery(std::unique_ptr<Delivery> delivery) {
  std::atomic<Instant>& retry_time = delivery->source->retry_time;
  retry_time = std::max(retry_time.load(), delivery->retry.due_time);
  add_blocker(*delivery);
  bytes_ += delivery->get_charge();
  const Instant due_time = delivery->retry.due_time;
  delayed_.emplace(due_time, std::move(delivery));
}

void RetrySchedule::park_delivery(std::unique_ptr<Delivery> delivery) {
  bytes_ += delivery->get_charge();
  auto& slot = blocked_sources_.at(delivery->source.get()).parked[delivery->retry.ticket];
  slot = std::move(delivery);
}

void RetrySchedule::add_single(std::unique_ptr<Delivery> delivery) {
  if (is_blocked(*delivery)) {
    bytes_ -= delivery->get_charge();
    park_delivery(std::move(delivery));
  } else {
    singles_.push_back(std::move(delivery));
  }
}

void RetrySchedule::make_ready(std::unique_ptr<Delivery> delivery, DeliveryList& ready) {
  const Delivery& moved = *ready.emplace_back(std::move(delivery));
  bytes_ -= moved.get_charge();
  remove_blocker(*moved.source, moved.retry.ticket, ready);
}

void RetrySchedule::take_due(Instant now, DeliveryList& ready) {
  while (!delayed_.empty() && delayed_.begin()->first <= now) {
    std::unique_ptr<Delivery> delivery = std::move(delayed_.extract(delayed_.begin()).mapped());
    if (needs_own_batch(*delivery)) {
      add_single(std::move(delivery));
    } else {
      make_ready(std::move(delivery), ready);
    }
  }
}

bool RetrySchedule::take_single(DeliveryList& ready) {
  while (!singles_.empty()) {
    std::unique_ptr<Delivery> delivery = std::move(singles_.front());
    singles_.pop_front();
    if (!is_blocked(*delivery)) {
      make_ready(std::move(delivery), ready);
      return true;
    }
    add_single(std::move(delivery));
  }
  return false;
}

Instant RetrySchedule::get_deadline() const {
  if (has_single()) {
    return Instant::min();
  }
  return delayed_.empty() ? kNever : delayed_.begin()->first;
}

void RetrySchedule::remove_deliveries(const SourceSet& sources, DeliveryList& removed) {
  DeliveryList taken;
  for (const DeliverySource* source : sources) {
    if (const auto found = blocked_sources_.find(source); found != blocked_sources_.end()) {
      for (auto& [ticket, delivery] : std::exchange(found->second.parked, {})) {
        taken.push_back(std::move(delivery));
      }
      remove_blocker(*source, kEvictionTicket, removed);
    }
  }
  take_delayed(
      std::move(taken),
      [&](const Delivery& delivery) { return sources.contains(delivery.source.get()); }, removed);
}

void RetrySchedule::take_selected(const DeliverySource& source, const DeliveryFilter& is_selected,
                                  DeliveryList& ready) {
  DeliveryList taken;
  if (const auto found = blocked_sources_.find(&source); found != blocked_sources_.end()) {
    for (auto& [ticket, delivery] : found->second.parked) {
      if (is_selected(*delivery)) {
        taken.push_back(std::move(delivery));
      }
    }
    std::erase_if(found->second.parked, [](const auto& entry) { return !entry.second; });
  }
  take_delayed(
      std::move(taken),
      [&](const Delivery& delivery) {
        return delivery.source.get() == &source && is_selected(delivery);
      },
      ready);
}

void RetrySchedule::take_delayed(DeliveryList taken, const DeliveryFilter& is_selected,
                                 DeliveryList& ready) {
  const auto take_delivery = [&](std::unique_ptr<Delivery>& delivery) {
    if (is_selected(*delivery)) {
      taken.push_back(std::move(delivery));
    }
  };
  std::ranges::for_each(singles_, take_delivery);
  std::ranges::for_each(std::views::values(delayed_), take_delivery);
  std::erase(singles_, nullptr);
  std::erase_if(delayed_, [](const auto& entry) { return !entry.second; });
  for (auto& delivery : taken) {
    make_ready(std::move(delivery), ready);
  }
}

void RetrySchedule::evict_deliveries(std::uint32_t shard_index, DeliveryList& removed) {
  SourceSet sources;
  SourceSet ordered_sources;
  for (const auto& [source, blocked] : blocked_sources_) {
    if (blocked.blocker_tickets.contains(kEvictionTicket) && source->shard_index == shard_index) {
      sources.insert(source);
      ordered_sources.insert(source);
    }
  }
  for (const auto& [due_time, delivery] : delayed_) {
    if (delivery->source->shard_index == shard_index &&
        due_time > delivery->retry.first_release_time + kMinEvictionWait) {
      sources.insert(delivery->source.get());
    }
  }
  remove_deliveries(sources, removed);
  for (const auto& delivery : removed) {
    if (delivery->is_ordered) {
      ordered_sources.insert(delivery->source.get());
    }
  }
  for (const DeliverySource* source : ordered_sources) {
    blocked_sources_[source].blocker_tickets.insert(kEvictionTicket);
  }
}

}  // namespace pullwire
