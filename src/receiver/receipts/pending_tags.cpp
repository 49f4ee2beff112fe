#include "receiver/receipts/pending_tags.hpp"

#include <utility>

namespace pullwire {
namespace {

/// A reservation covers the tags of this time at the stream's recent rate. If the receiver crashes
/// and the sender then restarts, as many tags can be flagged without need.
constexpr Duration kReservationTime = 2s;
/// A reservation is at most this multiple of each of the last two increases, so that a single jump
/// of the tags reserves nothing.
constexpr double kMaxReservationGrowth = 32;
constexpr double kMaxReservationSize = 1e18;

}  // namespace

void PendingTags::handle_attach(const AttachRequest& request, const TagRow& row) {
  has_increasing_tags_ = request.has_increasing_tags;
  may_begin_with_zero_ =
      request.has_durable_outbox || !request.outbox_name.starts_with(kUnnamedOutboxPrefix);
  if (const StreamId& id = request.streams.back().stream_id; std::exchange(stream_id_, id) != id) {
    arrived_ = std::nullopt;
    written_tag_ = std::nullopt;
    end_sequence_ = 0;
  }
  stored_ = row.find_range(stream_id_);
  if (reserved_tag_ && !row.covers_tag(stream_id_, *reserved_tag_)) {
    reserved_tag_ = std::nullopt;
  }
  is_stream_open_ = row.open_stream && row.open_stream->stream_id == stream_id_;
}

std::unique_ptr<Delivery> PendingTags::add_delivery(std::unique_ptr<Delivery> delivery) {
  // An application that uses no tags has 0 in all messages.
  delivery->has_increasing_tag =
      has_increasing_tags_ &&
      (delivery->tag != 0 ||
       (may_begin_with_zero_ && delivery->id.sequence == delivery->first_sequence));
  delivery->is_covered_by_claim = !delivery->has_increasing_tag || is_stream_open_;
  // One that has a ticket was handed over before, and that ticket keeps its order.
  if (delivery->retry.ticket != 0) {
    return delivery;
  }
  if (!add_tag(*delivery) || !due_deliveries_.empty()) {
    is_due_ = true;
    due_deliveries_.push_back(std::move(delivery));
  } else if (!in_flight_deliveries_.empty()) {
    in_flight_deliveries_.push_back(std::move(delivery));
  }
  return delivery;
}

bool PendingTags::add_tag(const Delivery& delivery) {
  const TagRange range{delivery.id.stream_id, delivery.tag, delivery.tag};
  if (range.stream_id != stream_id_) {
    if (delivery.has_increasing_tag) {
      due_ranges_.try_emplace(range.stream_id, range).first->second.widen(range);
    }
    return !delivery.has_increasing_tag;
  }
  if (delivery.has_increasing_tag) {
    arrived_ = arrived_.value_or(range);
    arrived_->widen(range);
  }
  const bool is_latest = delivery.id.sequence >= end_sequence_;
  end_sequence_ = std::max(end_sequence_, delivery.id.sequence + 1);
  if (!arrived_) {
    return true;
  }
  // An extended receipt has only its last tag, which covers the others only while the tags rise.
  const bool is_rising = is_latest && delivery.tag == arrived_->max_tag;
  return stored_ && arrived_->min_tag >= stored_->min_tag &&
         ((is_stream_open_ && is_rising) ||
          arrived_->max_tag <= std::max(stored_->max_tag, reserved_tag_.value_or(0)));
}

bool PendingTags::needs_renewal(Instant now) const {
  return reserved_tag_ && !is_in_flight_ &&
         (arrived_->max_tag - *written_tag_ > (*reserved_tag_ - *written_tag_) / 2 ||
          now >= write_time_ + 2 * kReservationTime);
}

bool PendingTags::needs_release() const {
  return reserved_tag_ || is_queued_ || is_in_flight_ ||
         (arrived_ && (!stored_ || arrived_->max_tag > stored_->max_tag));
}

std::uint64_t PendingTags::select_reservation_size(Instant now) {
  const std::uint64_t tag = arrived_->max_tag;
  const std::uint64_t increase = tag - std::exchange(written_tag_, tag).value_or(tag);
  const Duration elapsed = std::max<Duration>(now - std::exchange(write_time_, now), 1us);
  const std::uint64_t previous_increase =
      std::exchange(written_increase_, is_release_due_ ? 0 : increase);
  const double size = std::min(
      {static_cast<double>(increase) * to_seconds(kReservationTime) / to_seconds(elapsed),
       kMaxReservationGrowth * static_cast<double>(std::min(written_increase_, previous_increase)),
       kMaxReservationSize});
  return std::min(static_cast<std::uint64_t>(size), UINT64_MAX - tag);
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

TagOperation PendingTags::take_write(Instant now, const DeliverySource& source) {
  TagOperation operation{source.key, source.ownership.owner_token};
  for (const auto& [stream_id, range] : std::exchange(due_ranges_, {})) {
    operation.ranges.push_back(range);
  }
  requested_tag_ = std::nullopt;
  if (arrived_) {
    operation.ranges.push_back(*arrived_);
    if (const std::uint64_t size = select_reservation_size(now); size != 0) {
      requested_tag_ = arrived_->max_tag + size;
      operation.reservation = {stream_id_, arrived_->min_tag, *requested_tag_};
    }
  }
  // The write replaces the reservation, so only what both have stays covered meanwhile.
  reserved_tag_ = std::min(reserved_tag_, requested_tag_);
  is_release_in_flight_ = std::exchange(is_release_due_, false);
  is_due_ = is_queued_ = false;
  is_in_flight_ = true;
  in_flight_deliveries_.swap(due_deliveries_);
  return operation;
}

DeliveryList PendingTags::finish_write(const TagRow& row) {
  is_in_flight_ = is_release_in_flight_ = false;
  stored_ = row.find_range(stream_id_);
  reserved_tag_ = stored_ ? requested_tag_ : std::nullopt;
  return std::exchange(in_flight_deliveries_, {});
}

}  // namespace pullwire
