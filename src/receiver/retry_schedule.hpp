// Released messages that are not yet due, and the messages that are ordered behind them.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "receiver/delivery.hpp"

namespace pullwire {

using SourceSet = std::set<const DeliverySource*>;
using DeliveryFilter = std::function<bool(const Delivery&)>;

/// Returns how long a message waits after its `failure_count`-th release.
Duration get_retry_delay(std::uint32_t failure_count);

/// An application often releases a whole batch because of one message. Separating those that have
/// failed twice lets the others succeed.
inline bool needs_own_batch(const Delivery& delivery) {
  return delivery.retry.failure_count >= 2;
}

/// An ordered message *blocks* the ordered messages of its source with higher tickets from its
/// release until it is taken out again. Those are *parked* here. Not thread-safe.
class RetrySchedule {
 public:
  /// Does nothing for an unordered message.
  void add_blocker(const Delivery& delivery);
  /// Appends the messages that nothing blocks any more to `ready`.
  void remove_blocker(const DeliverySource& source, std::uint64_t ticket, DeliveryList& ready);

  /// Keeps `delivery` until its due time.
  void delay_delivery(std::unique_ptr<Delivery> delivery);
  bool is_blocked(const Delivery& delivery) const {
    return !blocked_sources_.empty() && has_blocker(delivery);
  }
  /// Requires `is_blocked`.
  void park_delivery(std::unique_ptr<Delivery> delivery);

  /// Appends what has become due to `ready`, with the messages that it blocked. A message that
  /// needs its own batch stays until `take_single`.
  void take_due(Instant now, DeliveryList& ready);
  /// Does the same for one of those, the one that has been due longest. Returns false if none is.
  bool take_single(DeliveryList& ready);
  /// Does the same for the messages of `source` that `is_selected`, due and blocked or not.
  void take_selected(const DeliverySource& source, const DeliveryFilter& is_selected,
                     DeliveryList& ready);
  bool has_single() const { return !singles_.empty(); }
  Instant get_deadline() const;

  /// Returns the memory charges of all delayed and parked messages.
  std::uint64_t get_bytes() const { return bytes_; }
  /// Appends the delayed and parked messages of `sources` to `removed`.
  void remove_deliveries(const SourceSet& sources, DeliveryList& removed);
  /// Does so for the sources on one shard with a message that has failed for long, or will wait
  /// long. One that loses an ordered message stays blocked until `remove_deliveries`.
  void evict_deliveries(std::uint32_t shard_index, DeliveryList& removed);

 private:
  struct BlockedSource {
    std::set<std::uint64_t> blocker_tickets;
    std::map<std::uint64_t, std::unique_ptr<Delivery>> parked;
  };

  bool has_blocker(const Delivery& delivery) const;
  /// Makes ready the parked messages in `taken`, and the delayed ones that `is_selected`.
  void take_delayed(DeliveryList taken, const DeliveryFilter& is_selected, DeliveryList& ready);
  /// Both take a due message that is counted in `bytes_`, and is a blocker if it is ordered.
  void add_single(std::unique_ptr<Delivery> delivery);
  void make_ready(std::unique_ptr<Delivery> delivery, DeliveryList& ready);

  std::multimap<Instant, std::unique_ptr<Delivery>> delayed_;
  /// Due messages that need their own batches.
  std::deque<std::unique_ptr<Delivery>> singles_;
  std::unordered_map<const DeliverySource*, BlockedSource> blocked_sources_;
  std::uint64_t bytes_ = 0;
};

}  // namespace pullwire
