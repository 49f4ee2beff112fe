// Complete messages in the order in which the application gets them.
#pragma once

#include <deque>
#include <mutex>

#include "receiver/delivery.hpp"
#include "receiver/owner_lease.hpp"

namespace pullwire {

class MemoryLedger;

/// Thread-safe.
class DeliveryQueue {
 public:
  DeliveryQueue(ReceiptStore& store, const UniqueId& receiver_id, MemoryLedger& memory)
      : store_(store), memory_(memory), lease_(store, receiver_id) {}

  /// Appends and empties `deliveries`.
  void push_deliveries(DeliveryList& deliveries);
  /// Puts a message that the application released before all later ones.
  void release_delivery(std::unique_ptr<Delivery> delivery);

  /// Appends up to `max_count` messages to `handed`. A possible repeat is first looked up in the
  /// receipt store, which may block; if it has a receipt or is fenced it goes to `settled`
  /// instead, which the caller passes to the shards. Returns the store's error if that read
  /// failed; the message then stays first in the queue.
  Status pop_deliveries(Instant now, std::size_t max_count, DeliveryList& handed,
                        DeliveryList& settled);
  /// Extends the lease of those of `handed` whose sender no receiver has taken in the meantime, so
  /// that a stall alone flags nothing. May block.
  void renew_leases(Instant now, DeliveryList& handed);
  /// Flags those of `handed` that another receiver may have taken while `pop_deliveries` was
  /// blocked.
  static void flag_expired_leases(Instant now, DeliveryList& handed);
  /// Appends every queued message to `settled`, discarded.
  void discard_deliveries(DeliveryList& settled);
  bool empty() const;

 private:
  /// Hands over until `handed` has `end_count` entries. Stops early at, and returns, a message
  /// that must be looked up in the store.
  std::unique_ptr<Delivery> pop_first_transmissions(Instant now, std::size_t end_count,
                                                    DeliveryList& handed);
  /// Hands `delivery` over, settles it or discards it, as the store decides.
  Status look_up_delivery(Instant now, std::unique_ptr<Delivery> delivery, DeliveryList& handed,
                          DeliveryList& settled);
  void hand_over(Instant now, std::unique_ptr<Delivery> delivery, DeliveryList& handed) const;
  /// A null `sender` matches every message.
  void discard_matching(const SenderIdentity* sender, DeliveryList& settled);

  ReceiptStore& store_;
  MemoryLedger& memory_;
  /// Held across a store read, so that no later message overtakes the one being looked up.
  std::mutex pop_mutex_;
  /// Guarded by `pop_mutex_`, like each SenderIdentity::verified_round.
  OwnerLease lease_;
  mutable std::mutex queue_mutex_;
  /// Sorted by ticket.
  std::deque<std::unique_ptr<Delivery>> queue_;
  std::uint64_t next_ticket_ = 0;
};

}  // namespace pullwire
