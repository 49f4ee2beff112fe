#include "runtime/inbox.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr Duration kStoreRetryInterval = 100ms;
// Polling ends after this many intervals without deliveries.
constexpr int kMaxEmptyPollCount = 4;

}  // namespace

Result<std::shared_ptr<Inbox>> Inbox::open(DeliveryQueue& queue, const Logger& logger,
                                           std::uint32_t shard_count) {
  std::shared_ptr<Inbox> inbox;
  while (!inbox || inbox->get_shard_count() < shard_count) {
    auto descriptor = open_event_descriptor();
    if (!descriptor) {
      return descriptor.error();
    }
    if (inbox) {
      inbox->mailboxes_.push_back(std::make_unique<ShardMailbox>(std::move(*descriptor)));
    } else {
      inbox = std::make_shared<Inbox>(queue, logger, std::move(*descriptor));
    }
  }
  return inbox;
}

Inbox::Inbox(DeliveryQueue& queue, const Logger& logger, UniqueDescriptor descriptor)
    : queue_(queue), logger_(logger), signal_(std::move(descriptor)) {}

void Inbox::publish_deliveries(DeliveryList& deliveries, Duration poll_interval) {
  if (!deliveries.empty()) {
    queue_.push_deliveries(deliveries);
    notify_application(poll_interval);
  }
}

void Inbox::publish_events(std::vector<Event>& events) {
  if (events.empty()) {
    return;
  }
  for (Event& event : events) {
    logger_.write_event(event);
    const std::lock_guard lock(mutex_);
    events_.push_event(std::move(event));
    update_signal();
  }
  events.clear();
  condition_.notify_all();
}

DeliveryList Inbox::wait_for_deliveries(Instant deadline, std::size_t max_count,
                                        bool stops_at_event) {
  const auto has_event = [&] { return stops_at_event && events_.has_unseen_event(); };
  DeliveryList handed;
  std::unique_lock lock(mutex_);
  while (max_count > 0) {
    if (has_deliveries()) {
      lock.unlock();
      pop_deliveries(max_count, handed);
      lock.lock();
    }
    if (!handed.empty() || is_stopped_ || has_event() || read_clock() >= deadline) {
      break;
    }
    if (!has_deliveries()) {
      update_signal();
      wait_for_change(lock, deadline);
    }
  }
  if (stops_at_event) {
    events_.mark_seen();
  }
  update_signal();
  if (has_deliveries()) {
    condition_.notify_one();
  }
  lock.unlock();
  check_leases(handed);
  return handed;
}

void Inbox::check_leases(DeliveryList& handed) {
  Instant now = read_clock();
  if (!handed.empty() && now > handed.front()->owner_lease_expiry) {
    const std::shared_lock lifetime_lock(queue_lifetime_mutex_);
    if (!is_closed_) {
      queue_.renew_leases(now, handed);
    }
    now = read_clock();
  }
  DeliveryQueue::flag_expired_leases(now, handed);
}

std::vector<Event> Inbox::take_events() {
  const std::lock_guard lock(mutex_);
  std::vector<Event> events = events_.take_events();
  update_signal();
  return events;
}

int Inbox::observe_descriptor() {
  const std::lock_guard lock(mutex_);
  return signal_.observe_descriptor();
}

void Inbox::return_deliveries(std::span<std::unique_ptr<Delivery>> deliveries) {
  while (!deliveries.empty()) {
    const std::uint32_t shard_index = deliveries.front()->sender->shard_index;
    // Keeping the order lets a shard extend one receipt range per sender.
    const auto others = std::ranges::stable_partition(deliveries, [&](const auto& delivery) {
      return delivery->sender->shard_index == shard_index;
    });
    mailboxes_[shard_index]->post_settlements({deliveries.begin(), others.begin()});
    deliveries = others;
  }
}

void Inbox::release_delivery(std::unique_ptr<Delivery> delivery) {
  const std::shared_lock lifetime_lock(queue_lifetime_mutex_);
  if (!is_closed_) {
    queue_.release_delivery(std::move(delivery));
    notify_application();
  }
}

void Inbox::stop_deliveries() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    update_signal();
  }
  condition_.notify_all();
  discard_deliveries();
}

void Inbox::close() {
  const std::lock_guard lifetime_lock(queue_lifetime_mutex_);
  is_closed_ = true;
  retry_worker_.stop();
  for (const auto& mailbox : mailboxes_) {
    mailbox->close();
  }
}

void Inbox::pop_deliveries(std::size_t max_count, DeliveryList& handed) {
  const std::shared_lock lifetime_lock(queue_lifetime_mutex_);
  if (is_closed_) {
    return;
  }
  DeliveryList settled;
  const Status status = queue_.pop_deliveries(read_clock(), max_count, handed, settled);
  return_deliveries(settled);
  if (!status || has_store_failed_) {
    handle_store_result(status);
  }
}

void Inbox::handle_store_result(const Status& status) {
  if (has_store_failed_.exchange(!status) != !status) {
    std::vector<Event> events = {
        status ? Event{.kind = EventKind::storage_recovered}
               : Event{.kind = EventKind::storage_failed, .error = status.error()}};
    publish_events(events);
  }
  const std::lock_guard lock(mutex_);
  if (!status && !std::exchange(is_backing_off_, true)) {
    const auto end_backoff = [this] {
      const std::lock_guard task_lock(mutex_);
      is_backing_off_ = false;
      update_signal();
      condition_.notify_one();
    };
    retry_worker_.post_task(end_backoff, make_deadline(kStoreRetryInterval));
  }
}

void Inbox::discard_deliveries() {
  DeliveryList discarded;
  queue_.discard_deliveries(discarded);
  return_deliveries(discarded);
}

void Inbox::notify_application(Duration poll_interval) {
  std::unique_lock lock(mutex_);
  update_signal();
  if (poll_interval > 0s) {
    poll_interval_ = poll_interval;
    poll_end_time_ = read_clock() + kMaxEmptyPollCount * poll_interval;
  }
  const bool needs_wake_up = poll_interval == 0s || polling_count_ == 0;
  lock.unlock();
  if (is_stopped_) {
    discard_deliveries();
  }
  if (needs_wake_up) {
    condition_.notify_one();
  }
}

void Inbox::wait_for_change(std::unique_lock<std::mutex>& lock, Instant deadline) {
  const Instant now = read_clock();
  if (now >= poll_end_time_) {
    condition_.wait_until(lock, deadline);
    return;
  }
  ++polling_count_;
  condition_.wait_until(lock, std::min(deadline, now + poll_interval_));
  --polling_count_;
}

}  // namespace pullwire
