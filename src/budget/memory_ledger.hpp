// The receiver's memory, reserved per whole message and returned on consumption.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/time.hpp"
#include "budget/transfer_pools.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

/// What one turn of the round robin admits per unit of weight; always at least one message.
inline constexpr std::uint64_t kTurnBytes = 64_KiB;

/// Returns what a message of `size` bytes counts against the budget.
constexpr std::uint64_t get_memory_charge(std::uint64_t size) {
  return std::max<std::uint64_t>(size, 512);
}

/// Thread-safe, except that `update_consumption` needs one caller at a time.
///
/// A message that arrives unasked may be out of order, and is then of no use until earlier ones
/// come. Such reservations always leave room for one largest message, so they cannot deadlock.
class MemoryLedger {
 public:
  MemoryLedger(std::uint64_t budget, std::uint64_t max_message_size)
      : budget_(budget), max_charge_(get_memory_charge(max_message_size)) {}

  void set_budget(std::uint64_t budget) { budget_ = budget; }
  bool is_paused() const { return is_paused_; }
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  std::uint64_t get_budget() const { return budget_; }
  /// Returns the budget less the urgent reserve.
  std::uint64_t get_scheduled_budget() const {
    const std::uint64_t budget = budget_;
    return budget - std::min(budget, get_urgent_reserve());
  }
  /// Returns what an application that keeps settling messages may have.
  std::uint64_t get_working_size() const;
  /// Holds reservations below the budget, to the memory that is ready for use.
  void set_resident_limit(std::uint64_t limit) { resident_limit_ = limit; }
  std::uint64_t get_resident_limit() const { return resident_limit_; }
  /// Returns the total that the latest reservation refused by the resident limit needed.
  std::uint64_t get_refused_usage() const { return refused_usage_; }
  std::uint64_t get_reserved() const { return reserved_; }
  /// Returns the part of `get_reserved` that is queued or held by the application.
  std::uint64_t get_complete_bytes() const;
  /// Returns the maximum of `get_reserved` since the previous call.
  std::uint64_t take_peak() { return peak_.exchange(reserved_); }
  /// Returns the bound on one sender name's incomplete messages.
  std::uint64_t get_incomplete_limit() const {
    return std::max(get_max_reservation(), budget_ / 8);
  }
  /// Returns whether senders may send messages without waiting for admission.
  bool has_spare_memory() const;
  /// Returns whether a request for `bytes` waits for free memory, not for the application.
  bool is_exhausted_for(std::uint64_t bytes) const {
    return reserved_ + bytes > get_working_size();
  }

  /// Returns whether `try_reserve_scheduled` would succeed now.
  bool has_scheduled_room(std::uint64_t bytes) const {
    return !is_paused_ && reserved_ < admission_limit_ &&
           fits_budget(reserved_, bytes + get_urgent_reserve()) &&
           reserved_ + bytes <= resident_limit_;
  }

  bool try_reserve_unscheduled(std::uint64_t bytes);
  /// For messages that are next in their session's order.
  bool try_reserve_scheduled(std::uint64_t bytes);
  /// For a message with Priority::high, whatever the application's lag. Only such a message can use
  /// the urgent reserve, and only if `is_next` in its connection's order and at most kTurnBytes.
  bool try_reserve_urgent(std::uint64_t bytes, bool is_next);
  /// These count the attached urgent lanes.
  void add_urgent_lane() { ++urgent_lane_count_; }
  void remove_urgent_lane() { --urgent_lane_count_; }
  /// Returns the mask of the partitions whose workers have no messages while the admission is
  /// limited because other workers lag. They have an allowance beyond that limit.
  std::uint64_t get_starved_partitions() const {
    return is_lagging_ && starved_allowance_ != 0 ? idle_partitions_.load() : 0;
  }
  /// For a request of such a partition. It needs one caller at a time, like `update_consumption`.
  bool try_reserve_starved(std::uint64_t bytes);
  /// Returns the reservation of a message that was not completed.
  void release_incomplete(std::uint64_t bytes);
  /// Returns the reservation of a message that left the delivery queue.
  void release_fetched(std::uint64_t bytes) {
    reserved_ -= bytes;
    has_settled_.store(true, std::memory_order_relaxed);
  }

  TransferPools& get_pools() { return pools_; }
  bool has_pool_room(const MemoryRequest& request) const {
    return has_room_to_move(TransferClass::small, request.transfer_class, request.bytes);
  }
  bool has_room_to_move(TransferClass source, TransferClass pool, std::uint64_t bytes) const {
    // The empty fast pool takes a largest message, which must not use up the small messages'
    // reserve.
    if (source <= TransferClass::fast && pool > TransferClass::fast &&
        pools_.get_bytes(pool) != 0 && 8 * max_charge_ <= budget_ &&
        pools_.get_long_transfer_bytes() + bytes + max_charge_ +
                get_small_transfer_reserve(budget_) >
            budget_) {
      return false;
    }
    return (pool != TransferClass::slow || fits_slow_pool(pools_.get_bytes(pool), bytes)) &&
           pools_.has_room(pool, bytes, budget_, source);
  }
  /// Returns whether the slow transfers alone leave no room for the faster `request`.
  bool is_excluded_by_slow_pool(const MemoryRequest& request) const {
    return request.transfer_class != TransferClass::slow &&
           pools_.get_bytes(TransferClass::slow) + request.bytes + get_urgent_reserve() > budget_;
  }
  /// Returns whether both requests are slow, and the slow pool takes only one of them at a time.
  bool are_mutually_exclusive(const MemoryRequest& first, const MemoryRequest& second) const {
    return first.transfer_class == TransferClass::slow &&
           second.transfer_class == TransferClass::slow &&
           !fits_slow_pool(first.bytes, second.bytes);
  }
  void set_slow_pool_contended(bool is_contended) { is_slow_pool_contended_ = is_contended; }
  /// Returns whether a slow transfer of `bytes` must return its reservation to a faster request.
  bool is_excess_slow_transfer(std::uint64_t bytes) const {
    return is_slow_pool_contended_ &&
           !fits_slow_pool(pools_.get_bytes(TransferClass::slow) - bytes, bytes);
  }
  /// Returns what is left of a grant: `unused_bytes` of its reservation, and its pool's share.
  void release_grant(const MemoryRequest& grant, std::uint64_t unused_bytes) {
    pools_.remove_bytes(grant.transfer_class, grant.bytes);
    release_incomplete(unused_bytes);
  }

  /// These follow the delivery queue.
  void count_queued(std::uint64_t bytes, bool is_repeat);
  /// The application got `handed_count` of the messages.
  void count_fetched(std::uint64_t bytes, std::uint64_t handed_count = 0);
  /// Like `count_fetched`, but does not count in the application's rate.
  void count_dropped(std::uint64_t bytes);
  void set_idle_partitions(std::uint64_t mask) { idle_partitions_ = mask; }
  std::uint64_t get_queued_bytes() const { return queued_bytes_; }
  /// Measures the application's rate, and sets the limit on admission from it.
  void update_consumption(Instant now);
  /// The receipt store has been failing for `duration`. The queue does not measure the application
  /// during an outage, or for as long again, in which it holds the messages of that outage.
  void report_store_outage(Instant now, Duration duration) {
    outage_backlog_end_time_ = std::max(outage_backlog_end_time_.load(), now + duration);
  }
  /// Returns the queued bytes that the application needs ahead of it, plus `duration` of its work.
  /// That is at least kUnmeasuredBytes unless it has worked on a queue that was never empty for
  /// some seconds.
  std::uint64_t get_queue_limit(Duration duration) const {
    return queue_target_ + static_cast<std::uint64_t>(steady_rate_ * to_seconds(duration));
  }
  /// Returns how much of a turn a message with `charge` uses. Other senders wait for that turn, so
  /// kTurnBytes covers at most the number of messages that the application needs ahead of it.
  std::uint64_t get_turn_cost(std::uint64_t charge) const {
    return std::max(charge, min_turn_cost_.load(std::memory_order_relaxed));
  }
  /// Returns the time of the latest measurement by `update_consumption`.
  Instant get_update_time() const { return update_time_; }
  /// See AdmissionRecovery::get_mean_backlog.
  void set_mean_backlog(std::uint64_t bytes) {
    mean_backlog_.store(bytes, std::memory_order_relaxed);
  }
  /// Returns the factor on the turn of a session with `pending_bytes`. It is 1 outside a recovery.
  double get_turn_factor(std::uint64_t pending_bytes) const;
  double get_max_turn_factor() const { return get_turn_factor(UINT64_MAX); }
  /// Notes a sender name that holds no memory and waits for some.
  void report_excluded_sender(Instant now) { exclusion_time_ = now; }
  Instant get_exclusion_time() const { return exclusion_time_; }

  static constexpr std::uint64_t kUnmeasuredBytes = UINT64_MAX / 1024;

 private:
  /// Measures the application's consumption in one unit: bytes or messages.
  class ConsumptionMeter {
   public:
    /// `amount` was fetched in the `elapsed_seconds` before `now`.
    void add_sample(Instant now, double elapsed_seconds, std::uint64_t amount,
                    bool was_queue_empty);
    /// Returns what the application needs ahead of it at its current rate.
    std::uint64_t get_recent_need() const;
    /// Returns the maximum of that and the needs of the latest periods, which are kUnmeasuredBytes
    /// if the queue was empty. It is never 0.
    std::uint64_t get_steady_need() const {
      return std::max(get_recent_need(), std::ranges::max(period_needs_));
    }
    double get_steady_rate() const { return std::max(rate_, std::ranges::max(period_rates_)); }

   private:
    /// A period lasts a second, and until the application has fetched something. A pause of the
    /// application makes at most two of them look slow.
    struct Period {
      Instant start_time;
      std::uint64_t amount = 0;
      std::uint64_t max_sample = 0;
    };
    Period period_;
    std::array<std::uint64_t, 3> period_needs_{kUnmeasuredBytes, kUnmeasuredBytes,
                                               kUnmeasuredBytes};
    std::array<double, 3> period_rates_{};
    double rate_ = 0;
  };

  /// Returns the bound on the charge of one message with its uncounted headers.
  std::uint64_t get_max_reservation() const { return max_charge_ + kMaxUncountedSize; }
  /// A budget of only `max_message_size` takes one message with uncounted headers alone.
  bool fits_budget(std::uint64_t reserved, std::uint64_t bytes) const {
    return reserved + bytes <= budget_ || (reserved == 0 && bytes <= get_max_reservation());
  }
  /// Returns the part of the budget that the normal class leaves free. A budget that would lose a
  /// noticeable part of its largest messages to it has none until an urgent lane attaches.
  std::uint64_t get_urgent_reserve() const {
    const std::uint64_t budget = budget_;
    return urgent_lane_count_ != 0 || budget >= 16 * max_charge_
               ? std::min(budget / 64, budget - std::min(budget, get_max_reservation()))
               : 0;
  }
  bool try_reserve(std::uint64_t bytes, std::uint64_t headroom);
  /// Slow transfers leave room for a faster sender's largest message. If that is over a quarter of
  /// the budget, they would hold each other up, so they do it only once the room has been needed.
  bool fits_slow_pool(std::uint64_t pool_bytes, std::uint64_t bytes) const {
    return pool_bytes == 0 || pool_bytes + bytes + max_charge_ + get_urgent_reserve() <= budget_ ||
           (4 * max_charge_ > budget_ && !is_slow_pool_contended_);
  }

  std::atomic<std::uint64_t> budget_;
  std::atomic<std::uint64_t> resident_limit_ = UINT64_MAX;
  std::atomic<std::uint64_t> refused_usage_ = 0;
  std::uint64_t max_charge_;
  std::atomic<bool> is_paused_ = false;
  std::atomic<std::uint64_t> reserved_ = 0;
  std::atomic<std::uint64_t> peak_ = 0;
  std::atomic<std::uint64_t> urgent_lane_count_ = 0;
  TransferPools pools_;
  /// Whether the slow pool has excluded a faster request since it was last idle.
  std::atomic<bool> is_slow_pool_contended_ = false;
  /// Nothing is admitted while `reserved_` is at or above this.
  std::atomic<std::uint64_t> admission_limit_ = UINT64_MAX;
  /// Whether the delivery queue has stayed long.
  std::atomic<bool> is_lagging_ = false;
  /// The mask of the delivery queue's empty partitions.
  std::atomic<std::uint64_t> idle_partitions_ = 0;
  /// What `try_reserve_starved` may still reserve, and when that is next renewed.
  std::uint64_t starved_allowance_ = 0;
  Instant allowance_renewal_time_;
  /// Incomplete and queued bytes.
  std::atomic<std::uint64_t> unfetched_bytes_ = 0;
  std::atomic<std::uint64_t> queued_bytes_ = 0;
  /// Since the last update.
  std::atomic<std::uint64_t> fetched_bytes_ = 0;
  std::atomic<std::uint64_t> handed_count_ = 0;
  std::atomic<bool> was_queue_empty_ = true;
  std::atomic<std::uint64_t> queue_target_ = kUnmeasuredBytes;
  std::atomic<std::uint64_t> min_turn_cost_ = 0;
  std::atomic<std::uint64_t> mean_backlog_ = 0;
  std::atomic<double> steady_rate_ = 0;
  std::atomic<Instant> exclusion_time_ = Instant::min();
  std::atomic<Instant> outage_backlog_end_time_ = Instant::min();
  ConsumptionMeter byte_meter_;
  ConsumptionMeter message_meter_;
  Instant update_time_;
  Instant empty_time_;
  Instant settle_time_;
  std::atomic<bool> has_settled_ = false;
};

/// Owns a part of a MemoryLedger that holds no message, and returns it on destruction.
class ScopedReservation {
 public:
  explicit ScopedReservation(MemoryLedger& memory) : memory_(&memory) {}
  ScopedReservation(ScopedReservation&& other) noexcept
      : memory_(other.memory_), bytes_(std::exchange(other.bytes_, 0)) {}
  ScopedReservation& operator=(ScopedReservation&& other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~ScopedReservation() {
    if (bytes_ != 0) {
      memory_->release_incomplete(bytes_);
    }
  }

  std::uint64_t get_bytes() const { return bytes_; }
  [[nodiscard]] bool try_add_bytes(std::uint64_t bytes) {
    const bool has_room = memory_->try_reserve_unscheduled(bytes);
    bytes_ += has_room ? bytes : 0;
    return has_room;
  }

 private:
  MemoryLedger* memory_;
  std::uint64_t bytes_ = 0;
};

}  // namespace pullwire
