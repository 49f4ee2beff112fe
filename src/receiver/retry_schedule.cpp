#include "receiver/retry_schedule.hpp"

#include <algorithm>
#include <cmath>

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
  }
}

bool RetrySchedule::has_blocker(const Delivery& delivery) const {
  const auto found = blocked_sources_.find(delivery.source.get());
  return delivery.is_ordered && found != blocked_sources_.end() &&
         *found->second.blocker_tickets.begin() < delivery.retry.ticket;
}

void RetrySchedule::delay_delivery(std::unique_ptr<Delivery> delivery) {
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

void RetrySchedule::take_due(Instant now, DeliveryList& ready) {
  while (!delayed_.empty() && delayed_.begin()->first <= now) {
    const Delivery& delivery =
        *ready.emplace_back(std::move(delayed_.extract(delayed_.begin()).mapped()));
    bytes_ -= delivery.get_charge();
    remove_blocker(*delivery.source, delivery.retry.ticket, ready);
  }
}

void RetrySchedule::remove_deliveries(const SourceSet& sources, DeliveryList& removed) {
  for (const DeliverySource* source : sources) {
    if (const auto found = blocked_sources_.find(source); found != blocked_sources_.end()) {
      for (auto& [ticket, delivery] : std::exchange(found->second.parked, {})) {
        bytes_ -= removed.emplace_back(std::move(delivery))->get_charge();
      }
      remove_blocker(*source, kEvictionTicket, removed);
    }
  }
  for (auto entry = delayed_.begin(); entry != delayed_.end();) {
    if (!sources.contains(entry->second->source.get())) {
      ++entry;
      continue;
    }
    const Delivery& delivery = *removed.emplace_back(std::move(entry->second));
    entry = delayed_.erase(entry);
    bytes_ -= delivery.get_charge();
    remove_blocker(*delivery.source, delivery.retry.ticket, removed);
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
