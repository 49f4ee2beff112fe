#include "receiver/delivery_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/prefetch.hpp"
#include "budget/memory_ledger.hpp"
#include "receiver/stream_receipts.hpp"

namespace pullwire {
namespace {

std::uint64_t get_charge(const Delivery& delivery) {
  return get_memory_charge(delivery.payload.get_bytes().size());
}

bool may_have_moved(Instant now, const Delivery& delivery) {
  return now > std::min(delivery.owner_lease_expiry, delivery.sender->lease_expiry.load()) ||
         delivery.epoch != delivery.sender->epoch;
}

/// Once one message is dropped, no later one of that sender may be handed over before it.
bool follows_discard(const Delivery& delivery) {
  // The shard raises the generation before it lowers the count, so this order of reads misses none.
  return delivery.sender->unseen_discard_count != 0 ||
         delivery.generation != delivery.sender->generation;
}

void discard_delivery(std::unique_ptr<Delivery> delivery, DeliveryList& settled) {
  ++delivery->sender->unseen_discard_count;
  delivery->settlement = Settlement::discarded;
  settled.push_back(std::move(delivery));
}

/// A released message may have a receipt that the application committed. So may one whose sender
/// another receiver has had, or may have now.
bool needs_lookup(const Delivery& delivery, std::uint64_t lease_round) {
  const SenderIdentity& sender = *delivery.sender;
  return delivery.was_handed_over || follows_discard(delivery) || delivery.epoch != sender.epoch ||
         sender.verified_round != lease_round;
}

}  // namespace

void DeliveryQueue::hand_over(Instant now, std::unique_ptr<Delivery> delivery,
                              DeliveryList& handed) const {
  delivery->lease_round = lease_.get_round();
  delivery->owner_lease_expiry = lease_.get_expiry();
  delivery->is_redelivered |=
      std::exchange(delivery->was_handed_over, true) || may_have_moved(now, *delivery);
  handed.push_back(std::move(delivery));
}

void DeliveryQueue::push_deliveries(DeliveryList& deliveries) {
  const std::scoped_lock lock(queue_mutex_);
  std::uint64_t bytes = 0;
  for (auto& delivery : deliveries) {
    bytes += get_charge(*delivery);
    delivery->ticket = next_ticket_++;
    queue_.push_back(std::move(delivery));
  }
  memory_.count_queued(bytes, false);
  deliveries.clear();
}

void DeliveryQueue::release_delivery(std::unique_ptr<Delivery> delivery) {
  const std::scoped_lock lock(queue_mutex_);
  memory_.count_queued(get_charge(*delivery), true);
  const auto position = std::ranges::upper_bound(queue_, delivery->ticket, {}, &Delivery::ticket);
  queue_.insert(position, std::move(delivery));
}

std::unique_ptr<Delivery> DeliveryQueue::pop_first_transmissions(Instant now, std::size_t end_count,
                                                                 DeliveryList& handed) {
  const std::scoped_lock lock(queue_mutex_);
  // An I/O thread wrote these last, so each would be a cache miss.
  for (std::size_t index = 0; index < std::min(queue_.size(), end_count - handed.size()); ++index) {
    prefetch_objects(queue_[index].get());
  }
  std::unique_ptr<Delivery> repeat;
  std::uint64_t bytes = 0;
  for (; !repeat && !queue_.empty() && handed.size() < end_count; queue_.pop_front()) {
    bytes += get_charge(*queue_.front());
    if (needs_lookup(*queue_.front(), lease_.get_round())) {
      repeat = std::move(queue_.front());
    } else {
      hand_over(now, std::move(queue_.front()), handed);
    }
  }
  memory_.count_fetched(bytes);
  return repeat;
}

Status DeliveryQueue::pop_deliveries(Instant now, std::size_t max_count, DeliveryList& handed,
                                     DeliveryList& settled) {
  const std::scoped_lock lock(pop_mutex_);
  if (empty()) {
    return {};
  }
  Status status = lease_.renew_if_due(now);
  const std::size_t end_count = handed.size() + std::min(max_count, SIZE_MAX - handed.size());
  while (status) {
    auto delivery = pop_first_transmissions(now, end_count, handed);
    if (!delivery) {
      break;
    }
    status = look_up_delivery(now, std::move(delivery), handed, settled);
  }
  return status;
}

Status DeliveryQueue::look_up_delivery(Instant now, std::unique_ptr<Delivery> delivery,
                                       DeliveryList& handed, DeliveryList& settled) {
  SenderIdentity& sender = *delivery->sender;
  const Result<SenderReceipts> stored = store_.load_sender(sender.name);
  if (!stored) {
    release_delivery(std::move(delivery));
    return stored.error();
  }
  StreamReceipts receipts;
  for (const Receipt& receipt : stored->receipts) {
    if (receipt.stream_id == delivery->id.stream_id) {
      receipts.add_receipt(receipt);
    }
  }
  const std::vector<OutcomeRun> runs =
      receipts.list_outcomes({delivery->id.sequence, delivery->id.sequence + 1});
  if (!runs.empty()) {
    delivery->settle(Settlement::committed, runs[0].verdict, runs[0].rejection_code,
                     runs[0].rejection_reason);
    settled.push_back(std::move(delivery));
  } else if (stored->epoch != delivery->epoch || follows_discard(*delivery)) {
    discard_delivery(std::move(delivery), settled);
    discard_matching(&sender, settled);
  } else {
    sender.verified_round = lease_.get_round();
    hand_over(now, std::move(delivery), handed);
  }
  return {};
}

void DeliveryQueue::renew_leases(Instant now, DeliveryList& handed) {
  const std::scoped_lock lock(pop_mutex_);
  if (!lease_.renew_if_due(now)) {
    return;
  }
  for (const auto& delivery : handed) {
    if (delivery->lease_round == lease_.get_round()) {
      delivery->owner_lease_expiry = lease_.get_expiry();
    }
  }
}

void DeliveryQueue::flag_expired_leases(Instant now, DeliveryList& handed) {
  for (const auto& delivery : handed) {
    delivery->is_redelivered |= may_have_moved(now, *delivery);
  }
}

void DeliveryQueue::discard_deliveries(DeliveryList& settled) {
  const std::scoped_lock lock(pop_mutex_);
  discard_matching(nullptr, settled);
}

void DeliveryQueue::discard_matching(const SenderIdentity* sender, DeliveryList& settled) {
  const std::scoped_lock lock(queue_mutex_);
  for (auto& delivery : queue_) {
    if (sender == nullptr || delivery->sender.get() == sender) {
      memory_.count_fetched(get_charge(*delivery));
      discard_delivery(std::move(delivery), settled);
    }
  }
  std::erase(queue_, nullptr);
}

bool DeliveryQueue::empty() const {
  const std::scoped_lock lock(queue_mutex_);
  return queue_.empty();
}

}  // namespace pullwire
