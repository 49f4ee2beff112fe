// Complete messages in the order in which the application gets them.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/storage_health.hpp"
#include "receiver/delivery/application_traits.hpp"
#include "receiver/delivery/ready_queue.hpp"
#include "receiver/delivery/retry_schedule.hpp"
#include "receiver/delivery/suspect_isolator.hpp"
#include "receiver/store_request.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

class ApplicationLocks;

class MemoryLedger;

/// One attempt of a `receive` call.
struct PopRequest {
  /// The result of `begin_receive`.
  std::uint64_t check_round = 0;
  std::size_t max_count = 0;
  /// Set when the call's timeout has expired. It then takes what an earlier call's check covered.
  bool is_last_attempt = false;
  std::uint32_t partition_index = 0;
  /// The sum of `max_count` over the other calls that wait for the partition. One ownership check
  /// serves them all.
  std::size_t concurrent_count = 0;
  /// May be null.
  const SenderBatchLimits* sender_limits = nullptr;
};

/// If other receivers can use the store, a message is handed over only after an ownership check
/// that began during the `receive` call, unless the application's claim replaces that check. The
/// connections are divided into partitions, each with its own order, retries and checks, and a call
/// takes messages from one partition. Thread-safe.
class DeliveryQueue {
 public:
  /// A `max_delivery_count` of 0 is unlimited.
  DeliveryQueue(MemoryLedger& memory, bool is_store_shared, std::uint32_t max_delivery_count,
                ApplicationTraits traits = {})
      : memory_(memory),
        traits_(std::move(traits)),
        max_delivery_count_(max_delivery_count),
        is_store_shared_(is_store_shared),
        partitions_(traits_.partition_count) {}

  const ApplicationTraits& get_traits() const { return traits_; }
  std::uint32_t get_partition_index(const ConnectionKey& key) const;
  bool is_store_shared() const { return is_store_shared_; }
  /// Call it before a second receiver of this process uses the store.
  void mark_store_shared() { is_store_shared_ = true; }
  /// Call it before any other thread uses the queue. See ApplicationWaitSource.
  void set_application_wait_time(std::shared_ptr<const std::atomic<Instant>> time) {
    application_wait_time_ = std::move(time);
  }
  /// The same.
  void set_application_locks(std::shared_ptr<ApplicationLocks> locks) {
    application_locks_ = std::move(locks);
  }
  /// May return null.
  ApplicationLocks* get_application_locks() const { return application_locks_.get(); }
  /// Reports a write that has hung, unless writes have recently waited for the application.
  void check_write_stall(Instant now, StorageHealth& health, std::vector<Event>& events) const {
    if (!application_wait_time_ || now >= application_wait_time_->load() + kStorageStallTime) {
      health.check_stall(now, events);
    }
  }
  /// The total time for which the host was suspended, which `Instant` does not count.
  Duration get_suspended_time() const { return suspended_time_; }
  /// Converts `time` to the clock that also counts the suspensions so far.
  Instant to_boot_time(Instant time) const { return time + get_suspended_time(); }
  /// A value below an earlier one is ignored.
  void set_suspended_time(Duration suspended_time);
  /// Returns whether `source` has a lease that a suspension has ended.
  bool was_suspended(const DeliverySource& source) const;

  // For the application's side. Call `take_output` after a release and after a check.

  std::uint64_t begin_receive(std::uint32_t partition_index = 0) const {
    return partitions_[partition_index].check_round + 1;
  }
  void pop_deliveries(Instant now, const PopRequest& request, DeliveryList& handed);
  /// Returns the ownership check or the record of attempts that a `pop_deliveries` needed, or null.
  std::unique_ptr<StoreRequest> take_check(Instant now, std::uint32_t partition_index = 0);
  bool is_writing_attempts() const;
  /// For a receiver that closes, which is no crash. Returns the write that removes its attempts, or
  /// null if it has none or `is_writing_attempts`.
  std::unique_ptr<StoreRequest> take_attempt_removal(Instant now);
  /// Without a `delay`, it counts as a failure and waits for `get_retry_delay`.
  void release_delivery(Instant now, std::unique_ptr<Delivery> delivery,
                        std::optional<Duration> delay);
  /// Appends the deliveries to pass to their shards, and the events.
  void take_output(DeliveryList& returned, std::vector<Event>& events);
  bool has_failed_check() const;
  /// Ends the failure of a check after another one has succeeded. Appends the events to `events`.
  void clear_failed_check(std::vector<Event>& events);
  struct Readiness {
    /// Whether a last attempt would get a message or start a check.
    bool has_deliveries = false;
    /// When that can next change by itself.
    Instant deadline = kNever;
    /// Has the bit of each partition for which `has_deliveries` holds.
    std::uint64_t partition_mask = 0;
  };
  Readiness get_readiness(Instant now) const;

  // For the shards.

  /// Appends and empties `deliveries`.
  void push_deliveries(DeliveryList& deliveries);
  /// From now on, flags the messages of `source` whose tags `row` has for another stream than
  /// `stream_id`.
  void add_foreign_tags(DeliverySource& source, const StreamId& stream_id, const TagRow& row);
  /// Holds back the ordered messages of `source` behind `ticket`, or for 0 those that are pushed
  /// from now on, until `remove_blocker` with the returned ticket.
  std::uint64_t add_blocker(const DeliverySource& source, std::uint64_t ticket);
  /// A delivery that went to its shard as released either comes again, or stops blocking.
  void resume_delivery(std::unique_ptr<Delivery> delivery);
  void remove_blocker(const DeliverySource& source, std::uint64_t ticket);
  /// Returns whether the message with `ticket` is released, and blocks its successors.
  bool is_blocker(const DeliverySource& source, std::uint64_t ticket) const;
  /// Appends one shard's deliveries of `take_output`, such as the expired ones that a `receive`
  /// call has skipped.
  void take_returned(std::uint32_t shard_index, DeliveryList& returned);
  /// These set and clear `source.successor_time`.
  void block_source(Instant now, DeliverySource& source);
  void unblock_source(DeliverySource& source);
  /// If a sender waits for memory, or a connection waits behind its sender's other ones, while the
  /// queue has seconds of the application's work, appends the end of the queue. Each source keeps
  /// messages whose turn costs reach what `get_kept_bytes` returns for its first one.
  void remove_excess(Instant now,
                     const std::function<std::uint64_t(const Delivery&)>& get_kept_bytes,
                     DeliveryList& removed);
  /// Appends every message of `sources` to `removed`.
  void remove_deliveries(const SourceSet& sources, DeliveryList& removed);
  /// Does so for those of one source that `is_selected`. The others keep their order and delays.
  /// With `adds_blockers`, each removed ordered message blocks its successors until
  /// `remove_blocker`.
  void remove_selected(DeliverySource& source, const DeliveryFilter& is_selected,
                       DeliveryList& removed, bool adds_blockers = false);
  /// Returns whether delayed messages hold more than their part of the memory budget.
  bool needs_eviction() const;
  /// See RetrySchedule::evict_deliveries.
  void evict_deliveries(Instant now, const DeliveryFilter& is_selected, DeliveryList& removed);
  /// Appends the messages that are ordered behind the first evicted one, which has `ticket` and
  /// then stops blocking.
  void remove_behind_evicted(const DeliverySource& source, std::uint64_t ticket,
                             DeliveryList& removed);

 private:
  using CheckedSources = std::vector<std::shared_ptr<DeliverySource>>;

  struct Partition {
    ReadyQueue ready;
    RetrySchedule retries;
    /// Whether another batch has been handed over since a message got one of its own.
    bool is_retry_turn = true;
    /// Counts the checks that have begun. It may be read without `mutex_`.
    std::atomic<std::uint64_t> check_round = 0;
    /// A check up to this one began before a hand-over, so it is of no use to a later call.
    std::uint64_t used_check_round = 0;
    /// Whether a call has found only messages that need another check.
    bool is_check_requested = false;
    bool is_check_in_flight = false;
    /// When the latest check began; after a failure, when the next one may.
    Instant check_time = Instant::min();
    Duration check_suspended_time{};
    /// When a batch with normal messages was handed over, until the next call.
    std::optional<Instant> batch_time;
    /// Whether the application needed long for the latest such batch.
    bool has_slow_batches = false;
  };

  bool needs_ownership_check(const Delivery& delivery) const;

  // These require `mutex_`.
  Partition& get_partition(const DeliverySource& source) {
    return partitions_[get_partition_index(source.key)];
  }
  /// Updates `delayed_bytes_`, and tells `memory_` which partitions are idle.
  void publish_state();
  void merge_ready(Partition& partition, DeliveryList deliveries);
  void pop_ready(Instant now, const PopRequest& request, DeliveryList& handed);
  /// Appends the messages of `partition.ready` that `is_selected` to `removed`.
  void take_ready(Partition& partition, const DeliveryFilter& is_selected, DeliveryList& removed);
  void remove_sources(Partition& partition, const SourceSet& sources, DeliveryList& removed);
  void take_selected(const DeliverySource& source, const DeliveryFilter& is_selected,
                     DeliveryList& removed);
  void return_released(std::unique_ptr<Delivery> delivery);
  void reject_at_limit(std::unique_ptr<Delivery> delivery, std::string_view reason);
  SuspectIsolator::Step select_step(Instant now, const Delivery& delivery) const;
  /// Returns null if no write is due.
  std::unique_ptr<StoreRequest> take_attempt_write(Instant now, Partition& partition,
                                                   Delivery* next_delivery);
  /// The check covers the messages of `sources` up to `last_ticket`.
  void finish_check(Instant now, Partition& partition, const CheckedSources& sources,
                    std::uint64_t last_ticket, const Result<std::vector<CheckResult>>& results);

  MemoryLedger& memory_;
  const ApplicationTraits traits_;
  const std::uint32_t max_delivery_count_;
  std::atomic<bool> is_store_shared_;
  std::shared_ptr<const std::atomic<Instant>> application_wait_time_;
  std::shared_ptr<ApplicationLocks> application_locks_;
  std::atomic<Duration> suspended_time_{};
  /// The sum of `retries.get_bytes()` over the partitions.
  std::atomic<std::uint64_t> delayed_bytes_ = 0;

  mutable std::mutex mutex_;
  std::vector<Partition> partitions_;
  /// The mask that `memory_` was last told.
  std::uint64_t idle_partitions_ = 0;
  std::uint64_t last_ticket_ = 0;
  SuspectIsolator isolator_{max_delivery_count_, traits_.receiver_identity};
  StorageHealth storage_health_;
  DeliveryList returned_;
  std::vector<Event> events_;
};

}  // namespace pullwire
