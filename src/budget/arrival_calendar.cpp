#include "budget/arrival_calendar.hpp"

#include <algorithm>
#include <limits>

namespace pullwire {
namespace {

/// Arrivals that start beyond half of the slots are counted at that distance.
constexpr std::int64_t kSlotCount = 16'384;

}  // namespace

ArrivalCalendar::ArrivalCalendar() : slots_(kSlotCount) {}

ArrivalCalendar::Slot& ArrivalCalendar::get_slot(std::int64_t index) {
  return slots_[static_cast<std::size_t>(index) % kSlotCount];
}

void ArrivalCalendar::advance_to(Instant now, double rate) {
  // The slot before the current one is kept for its queue.
  const std::int64_t index = std::max(current_index_, now.time_since_epoch() / kGrantTick);
  for (std::int64_t past = std::max(current_index_, index - kSlotCount); past < index; ++past) {
    get_slot(past - 1) = {};
  }
  current_index_ = index;
  const double factor = bytes_per_tick_ / (rate * to_seconds(kGrantTick));
  bytes_per_tick_ = rate * to_seconds(kGrantTick);
  // Reservations at a rate that was far too low would keep the link idle for seconds.
  if (factor < 0.5) {
    scale_reservations(factor);
  }
}

void ArrivalCalendar::scale_reservations(double factor) {
  double queue = get_slot(current_index_ - 1).queue *= factor;
  for (std::int64_t index = current_index_; index < current_index_ + kSlotCount - 1; ++index) {
    Slot& slot = get_slot(index);
    slot.arrivals *= factor;
    slot.queue = queue = std::max(0.0, queue + slot.arrivals - 1);
  }
  booked_index_ -=
      (1 - factor) * std::max(0.0, booked_index_ - static_cast<double>(current_index_));
}

template <typename Visitor>
bool ArrivalCalendar::visit_changes(const Arrival& arrival, Visitor visit) {
  const std::int64_t first_index = std::clamp(arrival.start.time_since_epoch() / kGrantTick,
                                              current_index_, current_index_ + kSlotCount / 2);
  const std::int64_t slot_count = std::min(arrival.duration / kGrantTick + 1, kSlotCount / 4);
  const double ticks_per_slot = arrival.bytes / bytes_per_tick_ / static_cast<double>(slot_count);
  Slot changed = get_slot(first_index - 1);
  for (std::int64_t index = first_index; index < current_index_ + kSlotCount - 1; ++index) {
    const Slot& slot = get_slot(index);
    const bool is_reserved = index < first_index + slot_count;
    changed.arrivals = slot.arrivals + (is_reserved ? ticks_per_slot : 0);
    changed.queue = std::max(0.0, changed.queue + changed.arrivals - 1);
    if (!is_reserved && changed.queue <= slot.queue) {
      break;
    }
    if (!visit(index, changed)) {
      return false;
    }
  }
  return true;
}

Instant ArrivalCalendar::reserve_first_fit(const Arrival& arrival, Instant max_start,
                                           double max_queue_bytes) {
  const double max_queue = max_queue_bytes / bytes_per_tick_;
  Arrival candidate = arrival;
  std::int64_t full_index = 0;
  while (!visit_changes(candidate, [&](std::int64_t index, const Slot& changed) {
    full_index = index;
    return changed.queue <= max_queue;
  })) {
    // Any arrival that ends before the full slot, in the same busy period, overfills it as well.
    candidate.start =
        std::max(candidate.start, Instant(full_index * kGrantTick) - arrival.duration) + kGrantTick;
    if (candidate.start > max_start) {
      return kNever;
    }
  }
  force_reserve(candidate, std::numeric_limits<double>::infinity());
  return candidate.start;
}

void ArrivalCalendar::force_reserve(const Arrival& arrival, double buffer_bytes) {
  const double max_queue = buffer_bytes / bytes_per_tick_;
  booked_index_ = std::max(booked_index_, static_cast<double>(current_index_)) +
                  arrival.bytes / bytes_per_tick_;
  visit_changes(arrival, [&](std::int64_t index, Slot& changed) {
    Slot& slot = get_slot(index);
    // A measured queue can exceed `buffer_bytes`.
    const double overflow = std::max(0.0, changed.queue - std::max(max_queue, slot.queue));
    slot = changed = {changed.arrivals - overflow, changed.queue - overflow};
    return true;
  });
}

double ArrivalCalendar::get_spare_rate(Instant time) {
  const Slot& slot = get_slot(std::clamp(time.time_since_epoch() / kGrantTick + 1, current_index_,
                                         current_index_ + kSlotCount / 2));
  return (1 - slot.arrivals) * bytes_per_tick_ / to_seconds(kGrantTick);
}

void ArrivalCalendar::raise_queue(Duration queue_delay) {
  const double queue = to_seconds(queue_delay) / to_seconds(kGrantTick);
  const Slot& slot = get_slot(current_index_);
  if (queue > slot.queue + 1) {
    const double inflow = get_slot(current_index_ - 1).queue + slot.arrivals;
    force_reserve(
        {Instant(current_index_ * kGrantTick), {}, (queue + 1 - inflow) * bytes_per_tick_},
        std::numeric_limits<double>::infinity());
  }
}

}  // namespace pullwire
