#include "budget/arrival_calendar.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr std::int64_t kSlotCount = 8192;
/// Later arrivals are counted at this distance.
constexpr std::int64_t kHorizon = kSlotCount / 2;

}  // namespace

ArrivalCalendar::ArrivalCalendar(Duration slot_duration, double rate, double buffer_bytes)
    : slot_duration_(slot_duration), buffer_bytes_(buffer_bytes), slots_(kSlotCount) {
  set_rate(rate);
}

void ArrivalCalendar::set_rate(double rate) {
  slot_capacity_ = rate * to_seconds(slot_duration_);
}

ArrivalCalendar::Slot& ArrivalCalendar::get_slot(std::int64_t index) {
  return slots_[static_cast<std::size_t>(index) % kSlotCount];
}

void ArrivalCalendar::advance_to(Instant now) {
  // The slot before the current one is kept for its queue.
  const std::int64_t index = std::max(current_index_, now.time_since_epoch() / slot_duration_);
  for (std::int64_t past = std::max(current_index_, index - kSlotCount); past < index; ++past) {
    get_slot(past - 1) = {};
  }
  current_index_ = index;
}

ArrivalCalendar::Reservation ArrivalCalendar::make_reservation(Instant start, Duration duration,
                                                               double bytes) const {
  const std::int64_t first_index = std::clamp(start.time_since_epoch() / slot_duration_,
                                              current_index_, current_index_ + kHorizon);
  const std::int64_t slot_count = std::min(duration / slot_duration_ + 1, kHorizon / 2);
  return {first_index, first_index + slot_count, bytes / static_cast<double>(slot_count)};
}

template <typename Visitor>
bool ArrivalCalendar::visit_changes(const Reservation& reservation, Visitor visit) {
  double queue_bytes = get_slot(reservation.first_index - 1).queue_bytes;
  for (std::int64_t index = reservation.first_index; index < current_index_ + kSlotCount - 1;
       ++index) {
    Slot& slot = get_slot(index);
    const bool is_reserved = index < reservation.end_index;
    const double arriving_bytes =
        slot.arriving_bytes + (is_reserved ? reservation.bytes_per_slot : 0);
    queue_bytes = std::max(0.0, queue_bytes + arriving_bytes - slot_capacity_);
    if (!is_reserved && queue_bytes == 0 && slot.queue_bytes == 0) {
      break;
    }
    if (!visit(slot, arriving_bytes, queue_bytes)) {
      return false;
    }
  }
  return true;
}

bool ArrivalCalendar::try_reserve(Instant start, Duration duration, double bytes,
                                  double max_queue_bytes) {
  const bool fits = visit_changes(
      make_reservation(start, duration, bytes),
      [&](Slot&, double, double queue_bytes) { return queue_bytes <= max_queue_bytes; });
  if (fits) {
    force_reserve(start, duration, bytes);
  }
  return fits;
}

void ArrivalCalendar::raise_queue(double queue_bytes) {
  const Slot& slot = get_slot(current_index_);
  if (queue_bytes > slot.queue_bytes + slot_capacity_ / 2) {
    const double inflow = get_slot(current_index_ - 1).queue_bytes + slot.arriving_bytes;
    force_reserve(Instant(current_index_ * slot_duration_), {},
                  queue_bytes + slot_capacity_ - inflow);
  }
}

void ArrivalCalendar::force_reserve(Instant start, Duration duration, double bytes) {
  // The link drops what overflows its buffer, so that part delays nothing.
  visit_changes(make_reservation(start, duration, bytes),
                [this](Slot& slot, double arriving_bytes, double& queue_bytes) {
                  const double dropped_bytes = std::max(0.0, queue_bytes - buffer_bytes_);
                  arriving_bytes -= dropped_bytes;
                  queue_bytes -= dropped_bytes;
                  slot = {arriving_bytes, queue_bytes};
                  return true;
                });
}

}  // namespace pullwire
