#include "receiver/receipts/pending_tags.hpp"

#include <utility>

namespace pullwire {

void PendingTags::handle_attach(const AttachRequest& request) {
  has_increasing_tags_ = request.has_increasing_tags;
  may_begin_with_zero_ =
      request.has_durable_outbox || !request.outbox_name.starts_with(kUnnamedOutboxPrefix);
  stream_id_ = request.streams.back().stream_id;
}

std::unique_ptr<Delivery> PendingTags::add_delivery(std::unique_ptr<Delivery> delivery) {
  // An application that uses no tags has 0 in all messages.
  delivery->has_increasing_tag =
      has_increasing_tags_ &&
      (delivery->tag != 0 ||
       (may_begin_with_zero_ && delivery->id.sequence == delivery->first_sequence));
  // One that has a ticket was handed over before, and that ticket keeps its order.
  if (delivery->retry.ticket != 0) {
    return delivery;
  }
  const bool needs_write = delivery->has_increasing_tag && !add_tag(*delivery);
  if (needs_write || !due_deliveries_.empty()) {
    is_due_ = true;
    due_deliveries_.push_back(std::move(delivery));
  } else if (!in_flight_deliveries_.empty()) {
    in_flight_deliveries_.push_back(std::move(delivery));
  }
  return delivery;
}

bool PendingTags::add_tag(const Delivery& delivery) {
  const TagRange range{delivery.id.stream_id, delivery.tag, delivery.tag};
  due_ranges_.try_emplace(range.stream_id, range).first->second.widen(range);
  return false;
}

void PendingTags::remove_selected(const DeliveryFilter& is_selected, DeliveryList& removed) {
  for (DeliveryList* deliveries : {&in_flight_deliveries_, &due_deliveries_}) {
    for (auto& delivery : *deliveries) {
      if (is_selected(*delivery)) {
        removed.push_back(std::move(delivery));
      }
    }
    std::erase(*deliveries, nullptr);
  }
}

TagOperation PendingTags::take_write(const DeliverySource& source) {
  TagOperation operation{source.key};
  for (const auto& [stream_id, range] : std::exchange(due_ranges_, {})) {
    operation.ranges.push_back(range);
  }
  is_due_ = false;
  in_flight_deliveries_.swap(due_deliveries_);
  return operation;
}

DeliveryList PendingTags::finish_write() {
  return std::exchange(in_flight_deliveries_, {});
}

}  // namespace pullwire
