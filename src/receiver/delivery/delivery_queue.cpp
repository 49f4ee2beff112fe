#include "receiver/delivery/delivery_queue.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <unordered_map>
#include <utility>

#include "base/containers.hpp"
#include "base/prefetch.hpp"
#include "budget/memory_ledger.hpp"
#include "receiver/receipts/stream_table.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// One ownership check covers at most this many messages.
constexpr std::size_t kMaxCheckedCount = 4096;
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
/// If batches take longer, urgent messages get their own, since a batch commits as a whole.
constexpr Duration kMaxSharedBatchTime = 20ms;
/// How often a suspect asks for its turn.
constexpr Duration kSuspectPollInterval = 5ms;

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

std::uint32_t DeliveryQueue::get_partition_index(const ConnectionKey& key) const {
  if (partitions_.size() == 1) {
    return 0;
  }
  // Without the outbox's name, a sender's next start has the same partition.
  const std::hash<std::string> hash;
  return static_cast<std::uint32_t>((hash(key.sender_name) * 31 + hash(key.connection_name)) %
                                    partitions_.size());
}

void DeliveryQueue::publish_state() {
  std::uint64_t bytes = 0;
  std::uint64_t idle_partitions = 0;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    bytes += partitions_[index].retries.get_bytes();
    idle_partitions |= std::uint64_t{partitions_[index].ready.empty() ? 1U : 0U} << index;
  }
  // Every shard reads these, so an unchanged value must not invalidate its cache line.
  if (delayed_bytes_ != bytes) {
    delayed_bytes_ = bytes;
  }
  if (partitions_.size() > 1 &&
      std::exchange(idle_partitions_, idle_partitions) != idle_partitions) {
    memory_.set_idle_partitions(idle_partitions);
  }
}

void DeliveryQueue::merge_ready(Partition& partition, DeliveryList deliveries) {
  for (const auto& delivery : deliveries) {
    memory_.count_queued(delivery->get_charge(), true);
  }
  if (!deliveries.empty()) {
    partition.ready.merge_deliveries(std::move(deliveries));
  }
  publish_state();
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
  Partition& partition = partitions_[request.partition_index];
  RetrySchedule& retries = partition.retries;
  const std::size_t selected_count =
      is_store_shared_ ? std::min(std::min(request.max_count, kMaxCheckedCount) +
                                      std::min(request.concurrent_count, kMaxCheckedCount),
                                  kMaxCheckedCount)
                       : request.max_count;
  if (const auto batch_time = std::exchange(partition.batch_time, std::nullopt)) {
    partition.has_slow_batches = now > *batch_time + kMaxSharedBatchTime;
  }
  do {
    DeliveryList due;
    retries.take_due(now, due);
    // Failing messages take turns with the others, and do not count as a backlog while they wait.
    if (((partition.ready.empty() && due.empty()) || partition.is_retry_turn) &&
        retries.take_retry_batch(request.max_count, due)) {
      partition.is_retry_turn = false;
    }
    merge_ready(partition, std::move(due));
    partition.ready.set_turn_batch_count(static_cast<std::size_t>(memory_.get_max_turn_factor()));
    partition.ready.select_deliveries(selected_count, request.sender_limits,
                                      partition.has_slow_batches);
    pop_ready(now, request, handed);
  } while (handed.empty() && partition.ready.get_selection().empty() && request.max_count != 0 &&
           (!partition.ready.empty() || retries.has_due_retry()));
}

bool DeliveryQueue::needs_ownership_check(const Delivery& delivery) const {
  return is_store_shared_ && !(traits_.is_transactional && delivery.is_covered_by_claim);
}

SuspectIsolator::Step DeliveryQueue::select_step(Instant now, const Delivery& delivery) const {
  return is_store_shared_ ? isolator_.select_step(now, delivery) : SuspectIsolator::Step::hand_over;
}

void DeliveryQueue::pop_ready(Instant now, const PopRequest& request, DeliveryList& handed) {
  Partition& partition = partitions_[request.partition_index];
  ReadyQueue::Deliveries& selection = partition.ready.get_selection();
  // An I/O thread wrote these last, so each would be a cache miss.
  for (std::size_t index = 0; index < std::min(selection.size(), request.max_count); ++index) {
    prefetch_for_write(selection[index].get());
  }

  const std::size_t initial_count = handed.size();
  std::uint64_t bytes = 0;
  for (; !selection.empty() && handed.size() < request.max_count; selection.pop_front()) {
    Delivery& delivery = *selection.front();
    if (partition.retries.is_blocked(delivery)) {
      bytes += delivery.get_charge();
      partition.retries.park_delivery(std::move(selection.front()));
      continue;
    }
    if (to_boot_time(now) >= delivery.drop_time || delivery.has_stale_drop_time()) {
      bytes += delivery.get_charge();
      return_released(std::move(selection.front()));
      continue;
    }
    const SuspectIsolator::Step step = select_step(now, delivery);
    if (step == SuspectIsolator::Step::wait) {
      bytes += delivery.get_charge();
      delivery.retry.due_time = now + kSuspectPollInterval;
      partition.retries.delay_delivery(std::move(selection.front()));
      continue;
    }
    if (step == SuspectIsolator::Step::reject) {
      bytes += delivery.get_charge();
      reject_at_limit(std::move(selection.front()),
                      fmt::format("{} receivers ended while their applications had the message",
                                  isolator_.get_max_attempt_count()));
      continue;
    }
    const auto is_alone = [](const Delivery& candidate) {
      return needs_own_batch(candidate) || candidate.attempt_token != nullptr;
    };
    if (step == SuspectIsolator::Step::record ||
        (!handed.empty() && (is_alone(delivery) || is_alone(*handed.back())))) {
      break;
    }
    const bool needs_check = needs_ownership_check(delivery);
    if (needs_check && delivery.check_round < request.check_round) {
      if (!request.is_last_attempt || delivery.check_round <= partition.used_check_round) {
        partition.is_check_requested |= handed.empty();
        break;
      }
      delivery.is_redelivered |=
          now > delivery.check_time + kMaxPollPause ||
          suspended_time_.load() > partition.check_suspended_time + kMinSuspension;
    }
    partition.is_retry_turn |= !needs_retry_turn(delivery);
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
    isolator_.record_hand_over(delivery);
    std::atomic<std::uint64_t>& handed_end = delivery.stream->handed_end;
    if (delivery.id.sequence >= handed_end.load(std::memory_order_relaxed)) {
      handed_end.store(delivery.id.sequence + 1, std::memory_order_relaxed);
    }
    bytes += delivery.get_charge();
    handed.push_back(std::move(selection.front()));
  }
  if (!handed.empty()) {
    partition.used_check_round = partition.check_round;
    if (handed.back()->source->priority == Priority::normal) {
      partition.batch_time = now;
    }
  }
  memory_.count_fetched(bytes, handed.size() - initial_count);
  publish_state();
}

std::unique_ptr<StoreRequest> DeliveryQueue::take_attempt_write(Instant now, Partition& partition,
                                                                Delivery* next_delivery) {
  std::optional<AttemptOperation> operation = isolator_.begin_write(now, next_delivery);
  if (!operation) {
    return nullptr;
  }
  partition.is_check_in_flight = true;
  return make_store_request(
      record_attempts, std::vector{*std::move(operation)},
      [this, &partition](Instant time, const auto& operations, const auto& result) {
        const std::scoped_lock result_lock(mutex_);
        partition.is_check_in_flight = false;
        isolator_.finish_write(time, operations.front(), result);
        storage_health_.report_result(result ? Status() : result.error(), events_);
        partition.check_time = result ? partition.check_time : time + kStorageRetryInterval;
      });
}

bool DeliveryQueue::is_writing_attempts() const {
  const std::scoped_lock lock(mutex_);
  return isolator_.is_write_in_flight();
}

std::unique_ptr<StoreRequest> DeliveryQueue::take_attempt_removal(Instant now) {
  const std::scoped_lock lock(mutex_);
  isolator_.finish_attempts();
  return take_attempt_write(now, partitions_.front(), nullptr);
}

std::unique_ptr<StoreRequest> DeliveryQueue::take_check(Instant now,
                                                        std::uint32_t partition_index) {
  const std::scoped_lock lock(mutex_);
  Partition& partition = partitions_[partition_index];
  const ReadyQueue::Deliveries& selection = partition.ready.get_selection();
  if (!is_store_shared_ || partition.is_check_in_flight || now < partition.check_time) {
    return nullptr;
  }
  Delivery* next_delivery = selection.empty() ? nullptr : selection.front().get();
  if (std::unique_ptr<StoreRequest> write = take_attempt_write(now, partition, next_delivery)) {
    return write;
  }
  if (!partition.is_check_requested || selection.empty()) {
    return nullptr;
  }
  CheckedSources sources;
  for (const auto& delivery : selection) {
    if (needs_ownership_check(*delivery) &&
        (sources.empty() || sources.back() != delivery->source)) {
      sources.push_back(delivery->source);
    }
  }
  std::ranges::sort(sources, {}, [](const auto& source) {
    return std::tie(source->key, source->ownership.owner_token);
  });
  sources.erase(std::ranges::unique(sources).begin(), sources.end());
  std::vector<CheckOperation> operations;
  for (const auto& source : sources) {
    operations.push_back({.key = source->key, .ownership = source->ownership, .needs_tags = true});
  }

  partition.is_check_requested = false;
  partition.is_check_in_flight = true;
  partition.check_time = now;
  partition.check_suspended_time = suspended_time_;
  ++partition.check_round;
  return make_store_request(
      check_ownerships, std::move(operations),
      [this, &partition, sources = std::move(sources), last_ticket = last_ticket_](
          Instant time, const auto& /*operations*/, const auto& results) {
        const std::scoped_lock result_lock(mutex_);
        finish_check(time, partition, sources, last_ticket, results);
      });
}

void DeliveryQueue::block_source(Instant now, DeliverySource& source) {
  const std::scoped_lock lock(mutex_);
  source.successor_time = std::min(source.successor_time.load(), now);
  get_partition(source).retries.add_blocker(source, kSourceBlockerTicket);
}

void DeliveryQueue::unblock_source(DeliverySource& source) {
  const std::scoped_lock lock(mutex_);
  source.successor_time = kNever;
  Partition& partition = get_partition(source);
  DeliveryList unblocked;
  partition.retries.remove_blocker(source, kSourceBlockerTicket, unblocked);
  merge_ready(partition, std::move(unblocked));
}

void DeliveryQueue::reject_at_limit(std::unique_ptr<Delivery> delivery, std::string_view reason) {
  delivery->settle(Settlement::needs_receipt, Verdict::rejected, kRejectedTooManyDeliveries,
                   reason);
  delivery->is_at_delivery_limit = true;
  get_partition(*delivery->source).retries.add_blocker(*delivery);
  returned_.push_back(std::move(delivery));
}

void DeliveryQueue::return_released(std::unique_ptr<Delivery> delivery) {
  get_partition(*delivery->source).retries.add_blocker(*delivery);
  delivery->settlement = Settlement::released;
  returned_.push_back(std::move(delivery));
}

void DeliveryQueue::finish_check(Instant now, Partition& partition, const CheckedSources& sources,
                                 std::uint64_t last_ticket,
                                 const Result<std::vector<CheckResult>>& results) {
  partition.is_check_in_flight = false;
  storage_health_.report_result(results ? Status() : results.error(), events_);
  if (!results) {
    partition.check_time = now + kStorageRetryInterval;
    return;
  }
  std::map<const DeliverySource*, const TagRow*> owned_sources;
  SourceSet fenced_sources;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const CheckResult& result = (*results)[index];
    if (result.is_fenced) {
      fenced_sources.insert(sources[index].get());
    } else {
      owned_sources[sources[index].get()] = &result.tags;
    }
    sources[index]->foreign_tags.add_row(result.tags, sources[index]->tag_stream_id);
  }
  for (const auto& delivery : partition.ready.get_selection()) {
    const auto owned = owned_sources.find(delivery->source.get());
    if (delivery->retry.ticket > last_ticket || owned == owned_sources.end()) {
      continue;
    }
    delivery->check_round = partition.check_round;
    delivery->check_time = partition.check_time;
    // A restore can keep the ownership, and lose a reservation that was committed before it.
    if (delivery->has_increasing_tag &&
        !owned->second->covers_tag(delivery->id.stream_id, delivery->tag)) {
      fenced_sources.insert(owned->first);
    }
  }
  if (!fenced_sources.empty()) {
    DeliveryList fenced;
    remove_sources(partition, fenced_sources, fenced);
    for (const auto& delivery : fenced) {
      delivery->settlement = Settlement::fenced;
    }
    move_elements(fenced, returned_);
  }
}

void DeliveryQueue::release_delivery(Instant now, std::unique_ptr<Delivery> delivery,
                                     std::optional<Duration> delay) {
  const std::scoped_lock lock(mutex_);
  RetrySchedule& retries = get_partition(*delivery->source).retries;
  RetryState& retry = delivery->retry;
  delivery->attempt_token.reset();
  delivery->hand_over_token.reset();
  retry.failure_count += delay ? 0 : 1;
  if (!delay && retry.failure_count == max_delivery_count_) {
    reject_at_limit(std::move(delivery),
                    fmt::format("the message was released {} times, which is the receiver's "
                                "max_delivery_count",
                                max_delivery_count_));
    return;
  }
  // A message that is only returned to keep the order has not failed.
  if (delay != Duration::zero() || !retries.is_blocked(*delivery)) {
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
    retries.delay_delivery(std::move(delivery));
    publish_state();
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
  Readiness readiness;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    const Partition& partition = partitions_[index];
    const ReadyQueue::Deliveries& selection = partition.ready.get_selection();
    const Instant due_time = partition.retries.get_deadline();
    const bool can_check = !partition.is_check_in_flight && now >= partition.check_time;
    if ((can_check && (!partition.ready.empty() || due_time <= now)) ||
        (!selection.empty() &&
         select_step(now, *selection.front()) != SuspectIsolator::Step::record &&
         (selection.front()->check_round > partition.used_check_round ||
          !needs_ownership_check(*selection.front())))) {
      readiness.has_deliveries = true;
      readiness.partition_mask |= std::uint64_t{1} << index;
    }
    for (const Instant time : {due_time, partition.check_time}) {
      readiness.deadline = std::min(readiness.deadline, time > now ? time : kNever);
    }
  }
  return readiness;
}

void DeliveryQueue::push_deliveries(DeliveryList& deliveries) {
  const std::scoped_lock lock(mutex_);
  std::uint64_t bytes = 0;
  for (auto& delivery : deliveries) {
    Partition& partition = get_partition(*delivery->source);
    if (delivery->retry.ticket == 0) {
      bytes += delivery->get_charge();
      delivery->retry.ticket = ++last_ticket_;
      partition.ready.push_delivery(std::move(delivery));
    } else {
      memory_.count_queued(delivery->get_charge(), false);
      memory_.count_fetched(delivery->get_charge());
      partition.retries.delay_delivery(std::move(delivery));
    }
  }
  memory_.count_queued(bytes, false);
  publish_state();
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
  RetrySchedule& retries = get_partition(*delivery->source).retries;
  retries.delay_delivery(std::move(delivery));
  publish_state();
}

std::uint64_t DeliveryQueue::add_blocker(const DeliverySource& source, std::uint64_t ticket) {
  const std::scoped_lock lock(mutex_);
  ticket = ticket != 0 ? ticket : ++last_ticket_;
  get_partition(source).retries.add_blocker(source, ticket);
  return ticket;
}

void DeliveryQueue::remove_blocker(const DeliverySource& source, std::uint64_t ticket) {
  const std::scoped_lock lock(mutex_);
  Partition& partition = get_partition(source);
  DeliveryList unblocked;
  partition.retries.remove_blocker(source, ticket, unblocked);
  merge_ready(partition, std::move(unblocked));
}

bool DeliveryQueue::is_blocker(const DeliverySource& source, std::uint64_t ticket) const {
  const std::scoped_lock lock(mutex_);
  return partitions_[get_partition_index(source.key)].retries.is_blocker(source, ticket);
}

void DeliveryQueue::remove_deliveries(const SourceSet& sources, DeliveryList& removed) {
  const std::scoped_lock lock(mutex_);
  for (Partition& partition : partitions_) {
    remove_sources(partition, sources, removed);
  }
}

void DeliveryQueue::remove_selected(DeliverySource& source, const DeliveryFilter& is_selected,
                                    DeliveryList& removed, bool adds_blockers) {
  const std::scoped_lock lock(mutex_);
  take_selected(source, is_selected, removed);
  for (std::size_t index = 0; adds_blockers && index < removed.size(); ++index) {
    get_partition(source).retries.add_blocker(*removed[index]);
  }
  const auto has_retry_time = [&](const auto& delivery) {
    return delivery->retry.due_time == source.retry_time.load();
  };
  if (std::ranges::any_of(removed, has_retry_time)) {
    source.retry_time = get_partition(source).retries.find_latest_due_time(source);
  }
}

void DeliveryQueue::remove_behind_evicted(const DeliverySource& source, std::uint64_t ticket,
                                          DeliveryList& removed) {
  const std::scoped_lock lock(mutex_);
  take_selected(source, select_ordered_after(ticket), removed);
  get_partition(source).retries.unblock_evicted(source, removed);
}

void DeliveryQueue::take_ready(Partition& partition, const DeliveryFilter& is_selected,
                               DeliveryList& removed) {
  partition.ready.visit_deliveries([&](std::unique_ptr<Delivery>& delivery) {
    if (is_selected(*delivery)) {
      memory_.count_fetched(removed.emplace_back(std::move(delivery))->get_charge());
    }
  });
  publish_state();
}

void DeliveryQueue::take_selected(const DeliverySource& source, const DeliveryFilter& is_selected,
                                  DeliveryList& removed) {
  Partition& partition = get_partition(source);
  DeliveryList unblocked;
  partition.retries.take_selected(source, is_selected, unblocked);
  merge_ready(partition, std::move(unblocked));
  const auto is_removed = [&](const Delivery& delivery) {
    return delivery.source.get() == &source && is_selected(delivery);
  };
  take_ready(partition, is_removed, removed);
}

void DeliveryQueue::remove_sources(Partition& partition, const SourceSet& sources,
                                   DeliveryList& removed) {
  partition.retries.remove_deliveries(sources, removed);
  const auto is_removed = [&](const Delivery& delivery) {
    return sources.contains(delivery.source.get());
  };
  take_ready(partition, is_removed, removed);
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
  struct SourceState {
    std::uint64_t allowance = 0;
    /// The bytes of all sources of its sender that have been visited.
    std::uint64_t* sender_bytes = nullptr;
  };
  std::vector<const Delivery*> excess;
  for (Partition& partition : partitions_) {
    std::unordered_map<const DeliverySource*, SourceState> sources;
    std::unordered_map<std::string_view, std::uint64_t> sender_bytes;
    std::uint64_t bytes = 0;
    partition.ready.visit_deliveries([&](const std::unique_ptr<Delivery>& delivery) {
      SourceState& source = sources[delivery->source.get()];
      if (source.sender_bytes == nullptr) {
        source = {get_kept_bytes(*delivery), &sender_bytes[delivery->source->key.sender_name]};
        has_waiting_sender |= *source.sender_bytes > max_bytes;
      }
      if (bytes > kept_bytes / partitions_.size() && source.allowance == 0 &&
          delivery->retry.delivery_count == 0) {
        excess.push_back(delivery.get());
      }
      const std::uint64_t charge = delivery->get_charge();
      source.allowance -= std::min(source.allowance, memory_.get_turn_cost(charge));
      *source.sender_bytes += charge;
      bytes += charge;
    });
  }
  if (!has_waiting_sender) {
    return;
  }
  // The second visit has the same order.
  auto next_excess = excess.begin();
  for (Partition& partition : partitions_) {
    partition.ready.visit_deliveries([&](std::unique_ptr<Delivery>& delivery) {
      if (next_excess != excess.end() && *next_excess == delivery.get()) {
        ++next_excess;
        memory_.count_dropped(removed.emplace_back(std::move(delivery))->get_charge());
      }
    });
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
  for (Partition& partition : partitions_) {
    partition.retries.evict_deliveries(now, is_selected, removed);
  }
  publish_state();
}

}  // namespace pullwire
