// Released messages that are not yet due, and the messages that are ordered behind them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <unordered_map>

#include "receiver/delivery/retry_queue.hpp"

namespace pullwire {

inline DeliveryFilter select_ordered_after(std::uint64_t ticket) {
  return [ticket](const Delivery& delivery) {
    return delivery.is_ordered && delivery.retry.ticket > ticket;
  };
}

/// Returns how long a message waits after its `failure_count`-th release.
Duration get_retry_delay(std::uint32_t failure_count);

/// An application often releases a whole batch because of one message. Separating those that have
/// failed twice lets the others succeed.
inline bool needs_own_batch(const Delivery& delivery) {
  return delivery.retry.failure_count >= 2;
}

/// A message that was released twice takes turns with newer ones, whatever its delays were.
inline bool needs_retry_turn(const Delivery& delivery) {
  return delivery.retry.delivery_count >= 2;
}

/// Returns whether a released message blocks its ordered successors for so long that it is worth
/// transmitting them again, or delaying its retry, to let an unordered message pass.
inline bool is_long_blocker(Instant now, const RetryState& retry) {
  return std::max(now, retry.due_time) - 5s >= retry.first_release_time;
}

/// An ordered message *blocks* the ordered messages of its source with higher tickets from its
/// release until it is taken out again. Those are *parked* here. Not thread-safe.
class RetrySchedule {
 public:
  /// Does nothing for an unordered message.
  void add_blocker(const Delivery& delivery);
  void add_blocker(const DeliverySource& source, std::uint64_t ticket) {
    blocked_sources_[&source].blocker_tickets.insert(ticket);
  }
  /// Appends the messages that nothing blocks any more to `ready`.
  void remove_blocker(const DeliverySource& source, std::uint64_t ticket, DeliveryList& ready);

  /// Keeps `delivery` until its due time.
  void delay_delivery(std::unique_ptr<Delivery> delivery);
  bool is_blocked(const Delivery& delivery) const {
    return !blocked_sources_.empty() && has_blocker(delivery);
  }
  bool is_blocker(const DeliverySource& source, std::uint64_t ticket) const;
  /// Requires `is_blocked`.
  void park_delivery(std::unique_ptr<Delivery> delivery);

  /// Appends what has become due to `ready`, with the messages that it blocked. A message that
  /// `needs_retry_turn` stays until `take_retry_batch`.
  void take_due(Instant now, DeliveryList& ready);
  /// Does the same for one batch of up to `max_count` of those, in the order in which they became
  /// due. Returns false if none is due.
  bool take_retry_batch(std::size_t max_count, DeliveryList& ready);
  /// Does the same for the messages of `source` that `is_selected`, due and blocked or not.
  void take_selected(const DeliverySource& source, const DeliveryFilter& is_selected,
                     DeliveryList& ready);
  bool has_due_retry() const { return !due_retries_.empty(); }
  Instant get_deadline() const;
  /// Returns `Instant::min()` if `source` has no delayed message.
  Instant find_latest_due_time(const DeliverySource& source) const {
    return delayed_.find_latest_time(source);
  }

  /// Returns the memory charges of all delayed and parked messages.
  std::uint64_t get_bytes() const { return bytes_; }
  /// Appends the delayed and parked messages of `sources` to `removed`.
  void remove_deliveries(const SourceSet& sources, DeliveryList& removed);
  /// Of the messages that `is_selected`, appends those that have failed for
  /// long or will wait long, and those parked behind them. The position of the first evicted
  /// ordered message stays blocked until `unblock_evicted` or `remove_deliveries`.
  void evict_deliveries(Instant now, const DeliveryFilter& is_selected, DeliveryList& removed);
  void unblock_evicted(const DeliverySource& source, DeliveryList& ready);

 private:
  struct BlockedSource {
    std::set<std::uint64_t> blocker_tickets;
    std::map<std::uint64_t, std::unique_ptr<Delivery>> parked;
    /// That of the first evicted ordered message. It blocks even after that message has returned.
    std::optional<std::uint64_t> eviction_ticket;

    bool blocks_ticket(std::uint64_t ticket) const {
      return eviction_ticket.value_or(UINT64_MAX) < ticket ||
             (!blocker_tickets.empty() && *blocker_tickets.begin() < ticket);
    }
  };

  void count_added(const Delivery& delivery);
  void count_removed(const Delivery& delivery);
  bool has_blocker(const Delivery& delivery) const;
  void take_parked(const DeliverySource& source, const DeliveryFilter& is_selected,
                   DeliveryList& taken);
  /// Makes ready the parked messages in `taken`, and the delayed ones of `sources` that
  /// `is_selected`.
  void take_delayed(DeliveryList taken, const SourceSet& sources, const DeliveryFilter& is_selected,
                    DeliveryList& ready);
  /// Both take a due message that is counted in `bytes_`, and is a blocker if it is ordered.
  void add_due_retry(std::unique_ptr<Delivery> delivery);
  void make_ready(std::unique_ptr<Delivery> delivery, DeliveryList& ready);
  void make_all_ready(DeliveryList taken, DeliveryList& ready);

  RetryQueue delayed_;
  /// Due messages that wait for a retry turn.
  RetryQueue due_retries_;
  std::unordered_map<const DeliverySource*, BlockedSource> blocked_sources_;
  std::uint64_t bytes_ = 0;
};

}  // namespace pullwire
