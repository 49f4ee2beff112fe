// The ingress queue that the grants issued so far will produce.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace pullwire {

/// A fluid model in time slots. Round trips differ widely, so a grant reserves link time when its
/// data will arrive rather than when it leaves.
class ArrivalCalendar {
 public:
  /// `rate` is in bytes per second.
  ArrivalCalendar(Duration slot_duration, double rate, double buffer_bytes);

  Duration get_slot_duration() const { return slot_duration_; }
  void set_rate(double rate);
  void advance_to(Instant now);

  /// Reserves `bytes` that arrive evenly during `[start, start + duration)`, unless they would
  /// lengthen the queue beyond `max_queue_bytes` at any time.
  bool try_reserve(Instant start, Duration duration, double bytes, double max_queue_bytes);
  /// Adds what is needed for the present queue to be at least `queue_bytes`.
  void raise_queue(double queue_bytes);
  /// Reserves whatever the queue becomes.
  void force_reserve(Instant start, Duration duration, double bytes);

 private:
  struct Slot {
    double arriving_bytes = 0;
    /// At the end of the slot.
    double queue_bytes = 0;
  };
  struct Reservation {
    std::int64_t first_index;
    std::int64_t end_index;
    double bytes_per_slot;
  };

  Reservation make_reservation(Instant start, Duration duration, double bytes) const;
  Slot& get_slot(std::int64_t index);
  /// Calls `visit(slot, arriving_bytes, queue_bytes)` for each slot that `reservation` changes,
  /// until it returns false. Returns whether every call returned true.
  template <typename Visitor>
  bool visit_changes(const Reservation& reservation, Visitor visit);

  Duration slot_duration_;
  double buffer_bytes_;
  double slot_capacity_ = 0;
  std::vector<Slot> slots_;
  std::int64_t current_index_ = 0;
};

}  // namespace pullwire
