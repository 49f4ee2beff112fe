#include "receiver/delivery/delivery_queue.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "base/containers.hpp"
#include "base/prefetch.hpp"
#include "budget/memory_ledger.hpp"
#include "receiver/receipts/stream_table.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxCheckDemand = 4096;
/// A call that cannot wait for its own check continues the empty call before it, if that is recent.
constexpr Duration kMaxPollPause = 250ms;
/// Two clocks are read to measure the suspended time, so it varies by less than this.
constexpr Duration kMinSuspension = 50ms;
/// A message is reported at this delivery count, and at each doubling.
constexpr std::uint32_t kReportedDeliveryCount = 8;
/// A longer delay cannot be told from an infinite one, and would overflow.
constexpr Duration kMaxReleaseDelay = 100 * 365 * 24h;
/// Blocks every ordered message of a source.
constexpr std::uint64_t kSourceBlockerTicket = 0;
/// A queue with this much more work than the application needs ahead is cut to the second time.
constexpr Duration kExcessQueueTime = 1750ms;
constexpr Duration kKeptQueueTime = 250ms;
/// A sender that is excluded is reported at each check of its shard.
constexpr Duration kExclusionReportLifetime = 250ms;

std::uint64_t get_ticket(const std::unique_ptr<Delivery>& delivery) {
  return delivery->retry.ticket;
}

Event make_failing_event(const Delivery& delivery) {
  const MessageId& id = delivery.id;
  return {.kind = EventKind::delivery_failing,
          .peer_name = delivery.source->key.sender_name,
          .error = Error{ErrorCode::limit_exceeded,
                         fmt::format("the message with tag {} was released {} times", delivery.tag,
                                     delivery.retry.release_count)},
          .ranges = {{id.stream_id, {id.sequence, id.sequence + 1}}}};
}

}  // namespace

void DeliveryQueue::merge_ready(DeliveryList& deliveries) {
  delayed_bytes_ = retries_.get_bytes();
  if (deliveries.empty()) {
    return;
  }
  std::ranges::sort(deliveries, {}, get_ticket);
  const std::ptrdiff_t earlier_count =
      std::ranges::upper_bound(ready_, get_ticket(deliveries.back()), {}, get_ticket) -
      ready_.begin();
  for (auto& delivery : std::views::reverse(deliveries)) {
    memory_.count_queued(delivery->get_charge(), true);
    ready_.push_front(std::move(delivery));
  }
  const auto middle = ready_.begin() + std::ssize(deliveries);
  std::ranges::inplace_merge(ready_.begin(), middle, middle + earlier_count, {}, get_ticket);
}

void DeliveryQueue::set_suspended_time(Duration suspended_time) {
  for (Duration known = suspended_time_;
       known < suspended_time && !suspended_time_.compare_exchange_weak(known, suspended_time);) {
  }
}

bool DeliveryQueue::was_suspended(const DeliverySource& source) const {
  return suspended_time_.load() > source.suspended_time.load() + kMinSuspension;
}

void DeliveryQueue::pop_deliveries(Instant now, const PopRequest& request, DeliveryList& handed) {
  const std::scoped_lock lock(mutex_);
  do {
    DeliveryList due;
    retries_.take_due(now, due);
    // Failing messages take turns with the others, and do not count as a backlog while they wait.
    if (((ready_.empty() && due.empty()) || is_retry_turn_) &&
        retries_.take_retry_batch(request.max_count, due)) {
      is_retry_turn_ = false;
    }
    merge_ready(due);
    pop_ready(now, request, handed);
  } while (handed.empty() && ready_.empty() && retries_.has_due_retry() && request.max_count != 0);
}

void DeliveryQueue::pop_ready(Instant now, const PopRequest& request, DeliveryList& handed) {
  // An I/O thread wrote these last, so each would be a cache miss.
  for (std::size_t index = 0; index < std::min(ready_.size(), request.max_count); ++index) {
    prefetch_for_write(ready_[index].get());
  }

  const bool needs_check = is_store_shared_;
  const std::size_t initial_count = handed.size();
  std::uint64_t bytes = 0;
  for (; !ready_.empty() && handed.size() < request.max_count; ready_.pop_front()) {
    Delivery& delivery = *ready_.front();
    if (retries_.is_blocked(delivery)) {
      bytes += delivery.get_charge();
      retries_.park_delivery(std::move(ready_.front()));
      continue;
    }
    if (to_boot_time(now) >= delivery.drop_time) {
      bytes += delivery.get_charge();
      return_released(std::move(ready_.front()));
      continue;
    }
    if (!handed.empty() && (needs_own_batch(delivery) || needs_own_batch(*handed.back()))) {
      break;
    }
    if (needs_check && delivery.check_round < request.check_round) {
      if (!request.is_last_attempt || delivery.check_round <= used_check_round_) {
        check_demand_ += handed.empty() ? std::min(request.max_count, kMaxCheckDemand) : 0;
        break;
      }
      delivery.is_redelivered |= now > delivery.check_time + kMaxPollPause ||
                                 suspended_time_.load() > check_suspended_time_ + kMinSuspension;
    }
    is_retry_turn_ |= !needs_retry_turn(delivery);
    // The sender may have moved during a pause of this call, while the shard renewed the lease.
    delivery.is_redelivered |= needs_check && now > delivery.check_time + kReceiverLease &&
                               delivery.source->lease_expiry.load() != kNever;
    delivery.is_redelivered |=
        delivery.retry.delivery_count++ != 0 || now > delivery.source->lease_expiry.load() ||
        now > delivery.source->address_lease_expiry.load() || was_suspended(*delivery.source);
    delivery.is_redelivered |= delivery.source->follows_check_gap(now, delivery.id.sequence);
    delivery.is_redelivered |=
        delivery.has_increasing_tag && delivery.source->foreign_tags.contains(delivery.tag);
    delivery.check_round = 0;
    std::atomic<std::uint64_t>& handed_end = delivery.stream->handed_end;
    if (delivery.id.sequence >= handed_end.load(std::memory_order_relaxed)) {
      handed_end.store(delivery.id.sequence + 1, std::memory_order_relaxed);
    }
    bytes += delivery.get_charge();
    handed.push_back(std::move(ready_.front()));
  }
  used_check_round_ = handed.empty() ? used_check_round_ : check_round_.load();
  memory_.count_fetched(bytes, handed.size() - initial_count);
  delayed_bytes_ = retries_.get_bytes();
}

std::unique_ptr<StoreRequest> DeliveryQueue::take_check(Instant now) {
  const std::scoped_lock lock(mutex_);
  if (check_demand_ == 0 || is_check_out_ || now < check_time_ || ready_.empty()) {
    return nullptr;
  }
  const std::size_t count =
      std::min({std::exchange(check_demand_, 0), kMaxCheckDemand, ready_.size()});
  CheckedSources sources;
  for (std::size_t index = 0; index < count; ++index) {
    sources.push_back(ready_[index]->source);
  }
  std::ranges::sort(sources, {}, [](const auto& source) {
    return std::tie(source->key, source->ownership.owner_token);
  });
  sources.erase(std::ranges::unique(sources).begin(), sources.end());
  std::vector<CheckOperation> operations;
  for (const auto& source : sources) {
    operations.push_back({source->key, source->ownership});
  }

  is_check_out_ = true;
  check_time_ = now;
  check_suspended_time_ = suspended_time_;
  ++check_round_;
  return make_store_request(
      check_ownerships, std::move(operations),
      [this, sources = std::move(sources), last_ticket = get_ticket(ready_[count - 1])](
          Instant time, const auto& /*operations*/, const auto& results) {
        const std::scoped_lock result_lock(mutex_);
        finish_check(time, sources, last_ticket, results);
      });
}

void DeliveryQueue::block_source(Instant now, DeliverySource& source) {
  const std::scoped_lock lock(mutex_);
  source.successor_time = std::min(source.successor_time.load(), now);
  retries_.add_blocker(source, kSourceBlockerTicket);
}

void DeliveryQueue::unblock_source(DeliverySource& source) {
  const std::scoped_lock lock(mutex_);
  source.successor_time = kNever;
  DeliveryList unblocked;
  retries_.remove_blocker(source, kSourceBlockerTicket, unblocked);
  merge_ready(unblocked);
}

void DeliveryQueue::return_released(std::unique_ptr<Delivery> delivery) {
  retries_.add_blocker(*delivery);
  delivery->settlement = Settlement::released;
  returned_.push_back(std::move(delivery));
}

void DeliveryQueue::finish_check(Instant now, const CheckedSources& sources,
                                 std::uint64_t last_ticket,
                                 const Result<std::vector<CheckResult>>& results) {
  is_check_out_ = false;
  storage_health_.report_result(results ? Status() : results.error(), events_);
  if (!results) {
    check_time_ = now + kStorageRetryInterval;
    return;
  }
  SourceSet owned_sources;
  SourceSet fenced_sources;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    ((*results)[index].is_fenced ? fenced_sources : owned_sources).insert(sources[index].get());
    sources[index]->foreign_tags.add_row((*results)[index].tags, sources[index]->tag_stream_id);
  }
  if (!fenced_sources.empty()) {
    DeliveryList fenced;
    remove_sources(fenced_sources, fenced);
    for (const auto& delivery : fenced) {
      delivery->settlement = Settlement::fenced;
    }
    move_elements(fenced, returned_);
  }
  for (auto entry = ready_.begin(); entry != ready_.end() && get_ticket(*entry) <= last_ticket;
       ++entry) {
    if (owned_sources.contains((*entry)->source.get())) {
      (*entry)->check_round = check_round_;
      (*entry)->check_time = check_time_;
    }
  }
}

void DeliveryQueue::release_delivery(Instant now, std::unique_ptr<Delivery> delivery,
                                     std::optional<Duration> delay) {
  const std::scoped_lock lock(mutex_);
  RetryState& retry = delivery->retry;
  retry.failure_count += delay ? 0 : 1;
  if (!delay && retry.failure_count == max_delivery_count_) {
    delivery->settle(Settlement::needs_receipt, Verdict::rejected, kRejectedTooManyDeliveries,
                     fmt::format("the message was released {} times, which is the receiver's "
                                 "max_delivery_count",
                                 max_delivery_count_));
    delivery->is_at_delivery_limit = true;
    retries_.add_blocker(*delivery);
    returned_.push_back(std::move(delivery));
    return;
  }
  // A message that is only returned to keep the order has not failed.
  if (delay != Duration::zero() || !retries_.is_blocked(*delivery)) {
    ++retry.release_count;
    if (retry.release_count >= kReportedDeliveryCount && std::has_single_bit(retry.release_count)) {
      events_.push_back(make_failing_event(*delivery));
    }
  }
  delivery->was_released = true;
  retry.first_release_time = std::min(retry.first_release_time, now);
  retry.due_time = now + std::clamp(delay.value_or(get_retry_delay(retry.failure_count)),
                                    Duration(), kMaxReleaseDelay);
  if (delivery->is_in_doubt || delivery->id.sequence < delivery->source->cancelled_end ||
      delivery->generation != delivery->source->generation ||
      delivery->source->may_have_dropped_messages) {
    return_released(std::move(delivery));
  } else {
    retries_.delay_delivery(std::move(delivery));
    delayed_bytes_ = retries_.get_bytes();
  }
}

bool DeliveryQueue::has_failed_check() const {
  const std::scoped_lock lock(mutex_);
  return storage_health_.has_failed();
}

void DeliveryQueue::clear_failed_check(std::vector<Event>& events) {
  const std::scoped_lock lock(mutex_);
  if (storage_health_.has_failed()) {
    move_elements(events_, events);
    storage_health_.report_result({}, events);
  }
}

void DeliveryQueue::take_output(DeliveryList& returned, std::vector<Event>& events) {
  const std::scoped_lock lock(mutex_);
  move_elements(returned_, returned);
  move_elements(events_, events);
}

void DeliveryQueue::take_returned(std::uint32_t shard_index, DeliveryList& returned) {
  const std::scoped_lock lock(mutex_);
  for (auto& delivery : returned_) {
    if (delivery->source->shard_index == shard_index) {
      returned.push_back(std::move(delivery));
    }
  }
  std::erase(returned_, nullptr);
}

DeliveryQueue::Readiness DeliveryQueue::get_readiness(Instant now) const {
  const std::scoped_lock lock(mutex_);
  const Instant due_time = retries_.get_deadline();
  const bool can_check = !is_check_out_ && now >= check_time_;
  return {(!ready_.empty() && ready_.front()->check_round > used_check_round_) ||
              (can_check && (!ready_.empty() || due_time <= now)),
          std::min(due_time > now ? due_time : kNever, check_time_ > now ? check_time_ : kNever)};
}

void DeliveryQueue::push_deliveries(DeliveryList& deliveries) {
  const std::scoped_lock lock(mutex_);
  std::uint64_t bytes = 0;
  for (auto& delivery : deliveries) {
    if (delivery->retry.ticket == 0) {
      bytes += delivery->get_charge();
      delivery->retry.ticket = ++last_ticket_;
      ready_.push_back(std::move(delivery));
    } else {
      memory_.count_queued(delivery->get_charge(), false);
      memory_.count_fetched(delivery->get_charge());
      retries_.delay_delivery(std::move(delivery));
    }
  }
  memory_.count_queued(bytes, false);
  delayed_bytes_ = retries_.get_bytes();
  deliveries.clear();
}

void DeliveryQueue::add_foreign_tags(DeliverySource& source, const StreamId& stream_id,
                                     const TagRow& row) {
  const std::scoped_lock lock(mutex_);
  source.tag_stream_id = stream_id;
  source.foreign_tags.add_row(row, stream_id);
}

void DeliveryQueue::resume_delivery(std::unique_ptr<Delivery> delivery) {
  const std::scoped_lock lock(mutex_);
  delivery->settlement = Settlement::unsettled;
  delivery->is_in_doubt = false;
  retries_.delay_delivery(std::move(delivery));
  delayed_bytes_ = retries_.get_bytes();
}

void DeliveryQueue::remove_blocker(const DeliverySource& source, std::uint64_t ticket) {
  const std::scoped_lock lock(mutex_);
  DeliveryList unblocked;
  retries_.remove_blocker(source, ticket, unblocked);
  merge_ready(unblocked);
}

bool DeliveryQueue::is_blocker(const DeliverySource& source, std::uint64_t ticket) const {
  const std::scoped_lock lock(mutex_);
  return retries_.is_blocker(source, ticket);
}

void DeliveryQueue::remove_deliveries(const SourceSet& sources, DeliveryList& removed) {
  const std::scoped_lock lock(mutex_);
  remove_sources(sources, removed);
}

void DeliveryQueue::remove_selected(DeliverySource& source, const DeliveryFilter& is_selected,
                                    DeliveryList& removed) {
  const std::scoped_lock lock(mutex_);
  take_selected(source, is_selected, removed);
  const auto has_retry_time = [&](const auto& delivery) {
    return delivery->retry.due_time == source.retry_time.load();
  };
  if (std::ranges::any_of(removed, has_retry_time)) {
    source.retry_time = retries_.find_latest_due_time(source);
  }
}

void DeliveryQueue::remove_behind_evicted(const DeliverySource& source, std::uint64_t ticket,
                                          DeliveryList& removed) {
  const std::scoped_lock lock(mutex_);
  take_selected(source, select_ordered_after(ticket), removed);
  retries_.unblock_evicted(source, removed);
}

void DeliveryQueue::take_selected(const DeliverySource& source, const DeliveryFilter& is_selected,
                                  DeliveryList& removed) {
  DeliveryList unblocked;
  retries_.take_selected(source, is_selected, unblocked);
  merge_ready(unblocked);
  for (auto& delivery : ready_) {
    if (delivery->source.get() == &source && is_selected(*delivery)) {
      memory_.count_fetched(removed.emplace_back(std::move(delivery))->get_charge());
    }
  }
  std::erase(ready_, nullptr);
}

void DeliveryQueue::remove_sources(const SourceSet& sources, DeliveryList& removed) {
  retries_.remove_deliveries(sources, removed);
  delayed_bytes_ = retries_.get_bytes();
  for (auto& delivery : ready_) {
    if (sources.contains(delivery->source.get())) {
      memory_.count_fetched(removed.emplace_back(std::move(delivery))->get_charge());
    }
  }
  std::erase(ready_, nullptr);
}

void DeliveryQueue::remove_excess(
    Instant now, const std::function<std::uint64_t(const Delivery&)>& get_kept_bytes,
    DeliveryList& removed) {
  const std::uint64_t max_bytes = memory_.get_queue_limit(kExcessQueueTime);
  const std::uint64_t kept_bytes = memory_.get_queue_limit(kKeptQueueTime);
  if (memory_.get_queued_bytes() <= max_bytes) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  bool has_waiting_sender = memory_.get_exclusion_time() > now - kExclusionReportLifetime;
  std::unordered_map<const DeliverySource*, std::uint64_t> allowances;
  std::vector<std::unique_ptr<Delivery>*> excess;
  std::uint64_t bytes = 0;
  for (auto& delivery : ready_) {
    const auto [allowance, is_first] = allowances.try_emplace(delivery->source.get());
    if (is_first) {
      allowance->second = get_kept_bytes(*delivery);
      has_waiting_sender |= bytes > max_bytes;
    }
    if (bytes > kept_bytes && allowance->second == 0 && delivery->retry.delivery_count == 0) {
      excess.push_back(&delivery);
    }
    allowance->second -= std::min(allowance->second, memory_.get_turn_cost(delivery->get_charge()));
    bytes += delivery->get_charge();
  }
  if (has_waiting_sender) {
    for (std::unique_ptr<Delivery>* delivery : excess) {
      memory_.count_dropped(removed.emplace_back(std::move(*delivery))->get_charge());
    }
    std::erase(ready_, nullptr);
  }
}

bool DeliveryQueue::needs_eviction() const {
  // In a small budget, less than a quarter can leave no room for another sender's largest message.
  const std::uint64_t budget = memory_.get_budget();
  return delayed_bytes_ >
         std::min(budget / 4, budget - std::min(budget, memory_.get_incomplete_limit()));
}

void DeliveryQueue::evict_deliveries(Instant now, const DeliveryFilter& is_selected,
                                     DeliveryList& removed) {
  const std::scoped_lock lock(mutex_);
  retries_.evict_deliveries(now, is_selected, removed);
  delayed_bytes_ = retries_.get_bytes();
}

}  // namespace pullwire
