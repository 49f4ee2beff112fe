#include "runtime/receiver/inbox.hpp"

#include <algorithm>
#include <bit>
#include <set>

namespace pullwire {
namespace {

// Polling ends after this many intervals without deliveries.
constexpr int kMaxEmptyPollCount = 4;

}  // namespace

Result<std::shared_ptr<Inbox>> Inbox::open(DeliveryQueue& queue, StoreExecutor& executor,
                                           const Logger& logger, std::uint32_t shard_count) {
  std::shared_ptr<Inbox> inbox;
  while (!inbox || inbox->get_shard_count() < shard_count) {
    auto descriptor = open_event_descriptor();
    if (!descriptor) {
      return descriptor.error();
    }
    if (inbox) {
      inbox->mailboxes_.push_back(std::make_unique<ShardMailbox>(std::move(*descriptor)));
    } else {
      inbox = std::make_shared<Inbox>(queue, executor, logger, std::move(*descriptor));
    }
  }
  inbox->timer_.start();
  return inbox;
}

Inbox::Inbox(DeliveryQueue& queue, StoreExecutor& executor, const Logger& logger,
             UniqueDescriptor descriptor)
    : queue_(queue),
      executor_(executor),
      logger_(logger),
      waiters_(queue.get_traits().partition_count),
      signal_(std::move(descriptor)) {}

void Inbox::publish_events(std::vector<Event>& events, Instant raise_time) {
  if (events.empty()) {
    return;
  }
  for (const Event& event : events) {
    logger_.write_event(event);
  }
  {
    const std::lock_guard lock(mutex_);
    for (Event& event : events) {
      if (is_rollback_report(event)) {
        get_report_times(event).queued_time = raise_time;
      }
      events_.push_event(std::move(event));
    }
    update_signal();
  }
  events.clear();
  wake_all_waiters();
}

DeliveryList Inbox::wait_for_deliveries(Instant deadline, PopRequest request, bool stops_at_event) {
  const auto has_event = [&] { return stops_at_event && events_.has_unseen_event(); };
  DeliveryList handed;
  std::unique_lock lock(mutex_);
  Waiters& waiters = waiters_[request.partition_index];
  const std::uint64_t own_count = std::min<std::uint64_t>(request.max_count, UINT32_MAX);
  waiters.requested_count += own_count;
  request.check_round = is_stopped_ ? 0 : queue_.begin_receive(request.partition_index);
  while (request.max_count > 0 && !is_stopped_) {
    request.is_last_attempt = read_clock() >= deadline;
    request.concurrent_count = waiters.requested_count - own_count;
    const std::uint64_t notification_count = waiters.notification_count;
    lock.unlock();
    pop_deliveries(request, handed);
    lock.lock();
    if (!handed.empty() || is_stopped_ || has_event() || request.is_last_attempt) {
      break;
    }
    update_signal();
    if (notification_count == waiters.notification_count) {
      wait_for_change(lock, waiters, deadline);
    }
  }
  waiters.requested_count -= own_count;
  if (stops_at_event) {
    events_.mark_seen();
  }
  if ((update_signal() >> request.partition_index & 1U) != 0) {
    waiters.condition.notify_one();
  }
  return handed;
}

bool Inbox::wait_for_event(Instant deadline) {
  std::unique_lock lock(mutex_);
  event_condition_.wait_until(lock, deadline, [this] { return is_stopped_ || !events_.empty(); });
  return !is_stopped_;
}

HealthStatistics Inbox::get_health() {
  const std::lock_guard lock(mutex_);
  return events_.get_health();
}

std::vector<Event> Inbox::take_events() {
  const std::lock_guard lock(mutex_);
  std::vector<Event> events;
  std::set<std::pair<std::string, EventKind>> taken_reports;
  std::set<std::string> deferred_names;
  for (Event& event : events_.take_events()) {
    if (deferred_names.contains(event.peer_name) ||
        (is_rollback_report(event) && !taken_reports.emplace(event.peer_name, event.kind).second)) {
      deferred_names.insert(event.peer_name);
      events_.return_event(std::move(event));
      continue;
    }
    if (is_rollback_report(event)) {
      ReportTimes& times = get_report_times(event);
      times.taken_time = times.queued_time;
    }
    events.push_back(std::move(event));
  }
  update_signal();
  return events;
}

void Inbox::mark_report_polled(const Event& report) {
  const std::lock_guard lock(mutex_);
  ReportTimes& times = get_report_times(report);
  times.previous_polled_time = std::exchange(times.polled_time, times.taken_time);
}

void Inbox::return_report(Event report) {
  const std::lock_guard lock(mutex_);
  ReportTimes& times = get_report_times(report);
  times.polled_time = times.previous_polled_time;
  events_.return_event(std::move(report));
  update_signal();
}

Instant Inbox::get_polled_report_time(const std::string& sender_name, EventKind kind,
                                      Priority priority) {
  const std::lock_guard lock(mutex_);
  const auto found = report_times_.find({sender_name, kind, priority});
  return found == report_times_.end() ? Instant::min() : found->second.polled_time;
}

int Inbox::observe_descriptor() {
  const std::lock_guard lock(mutex_);
  return signal_.observe_descriptor();
}

void Inbox::return_deliveries(std::span<std::unique_ptr<Delivery>> deliveries) {
  while (!deliveries.empty()) {
    const std::uint32_t shard_index = deliveries.front()->source->shard_index;
    // Keeping the order lets a shard extend one receipt range per sender.
    const auto others = std::ranges::stable_partition(deliveries, [&](const auto& delivery) {
      return delivery->source->shard_index == shard_index;
    });
    mailboxes_[shard_index]->post_settlements({deliveries.begin(), others.begin()});
    deliveries = others;
  }
}

void Inbox::release_delivery(std::unique_ptr<Delivery> delivery, std::optional<Duration> delay) {
  const std::shared_lock lifetime_lock(queue_lifetime_mutex_);
  if (!is_closed_) {
    queue_.release_delivery(read_clock(), std::move(delivery), delay);
    forward_queue_output();
  }
}

void Inbox::stop_deliveries() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    update_signal();
  }
  wake_all_waiters();
}

bool Inbox::is_stopped() {
  const std::lock_guard lock(mutex_);
  return is_stopped_;
}

void Inbox::close() {
  const std::lock_guard lifetime_lock(queue_lifetime_mutex_);
  is_closed_ = true;
  timer_.stop();
  for (const auto& mailbox : mailboxes_) {
    mailbox->close();
  }
}

void Inbox::pop_deliveries(const PopRequest& request, DeliveryList& handed) {
  const std::shared_lock lifetime_lock(queue_lifetime_mutex_);
  if (is_closed_) {
    return;
  }
  const auto finish_check = [this](StoreRequest& check) {
    check.complete(read_clock());
    forward_queue_output();
  };
  while (true) {
    queue_.set_suspended_time(read_suspended_time());
    queue_.pop_deliveries(read_clock(), request, handed);
    DeliveryList malformed = decompress_deliveries(codec_, queue_.get_traits(), handed);
    return_deliveries(malformed);
    if (!malformed.empty() && handed.empty()) {
      continue;
    }
    std::unique_ptr<StoreRequest> check =
        handed.empty() && queue_.is_store_shared()
            ? queue_.take_check(read_clock(), request.partition_index)
            : nullptr;
    if (check) {
      check = executor_.execute_request(std::move(check), finish_check);
    }
    if (!check) {
      return;
    }
    finish_check(*check);
  }
}

void Inbox::forward_queue_output() {
  DeliveryList returned;
  std::vector<Event> events;
  queue_.take_output(returned, events);
  return_deliveries(returned);
  publish_events(events);
  notify_application();
}

std::uint64_t Inbox::update_signal() {
  const Instant now = read_clock();
  const DeliveryQueue::Readiness readiness =
      is_stopped_ ? DeliveryQueue::Readiness() : queue_.get_readiness(now);
  signal_.set_level(readiness.has_deliveries || !events_.empty());
  if (readiness.deadline < timer_time_) {
    timer_time_ = readiness.deadline;
    const auto handle_timer = [this] {
      {
        const std::lock_guard lock(mutex_);
        timer_time_ = timer_time_ <= read_clock() ? kNever : timer_time_;
      }
      notify_application();
    };
    timer_.post_task(handle_timer, timer_time_);
  }
  return readiness.partition_mask;
}

void Inbox::wake_all_waiters() {
  for (Waiters& waiters : waiters_) {
    waiters.condition.notify_all();
  }
  event_condition_.notify_all();
}

void Inbox::notify_application(Duration poll_interval) {
  std::unique_lock lock(mutex_);
  std::uint64_t wake_mask = 0;
  for (std::uint64_t mask = update_signal(); mask != 0; mask &= mask - 1) {
    const auto index = static_cast<std::size_t>(std::countr_zero(mask));
    ++waiters_[index].notification_count;
    if (poll_interval == 0s || waiters_[index].polling_count == 0) {
      wake_mask |= std::uint64_t{1} << index;
    }
  }
  if (poll_interval > 0s) {
    poll_interval_ = poll_interval;
    poll_end_time_ = read_clock() + kMaxEmptyPollCount * poll_interval;
  }
  lock.unlock();
  for (; wake_mask != 0; wake_mask &= wake_mask - 1) {
    waiters_[static_cast<std::size_t>(std::countr_zero(wake_mask))].condition.notify_one();
  }
}

void Inbox::wait_for_change(std::unique_lock<std::mutex>& lock, Waiters& waiters,
                            Instant deadline) {
  const Instant now = read_clock();
  if (now >= poll_end_time_) {
    waiters.condition.wait_until(lock, deadline);
    return;
  }
  ++waiters.polling_count;
  waiters.condition.wait_until(lock, std::min(deadline, now + poll_interval_));
  --waiters.polling_count;
}

std::vector<Message> make_messages(DeliveryList deliveries, const std::shared_ptr<Inbox>& inbox) {
  std::vector<Message> messages;
  messages.reserve(deliveries.size());
  for (auto& delivery : deliveries) {
    messages.emplace_back(std::move(delivery), inbox);
  }
  return messages;
}

}  // namespace pullwire
