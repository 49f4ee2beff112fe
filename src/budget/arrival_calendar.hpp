// The ingress queue that the grants issued so far will produce.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace pullwire {

/// A wake-up costs tens of microseconds of CPU, so grants are planned and issued in ticks.
inline constexpr Duration kGrantTick = 250us;

/// `bytes` that arrive evenly during `[start, start + duration]`.
struct Arrival {
  Instant start;
  Duration duration{};
  double bytes = 0;
};

/// A fluid model with one slot per tick. Round trips differ widely, so a grant reserves link time
/// when its data will arrive rather than when it leaves.
class ArrivalCalendar {
 public:
  ArrivalCalendar();

  /// `rate` is in bytes per second, and applies to the reservations that follow. If it is over
  /// twice the previous rate, it applies to the earlier ones too.
  void advance_to(Instant now, double rate);
  /// Reserves `arrival` at its start, or else at the first later time up to `max_start`, so that
  /// the queue stays within `max_queue_bytes`. Returns that time, or kNever.
  Instant reserve_first_fit(const Arrival& arrival, Instant max_start, double max_queue_bytes);
  /// Reserves `arrival` whatever the queue becomes. What overflows `buffer_bytes` delays nothing.
  void force_reserve(const Arrival& arrival, double buffer_bytes);
  /// Returns the bytes per second that the reservations leave at `time`.
  double get_spare_rate(Instant time);
  /// Returns whether the recent reservations add up to less link time than has passed.
  bool is_underbooked() const { return booked_index_ <= static_cast<double>(current_index_); }
  /// Adds what is needed for the present queue to last at least `queue_delay`.
  void raise_queue(Duration queue_delay);

 private:
  /// Both are link time in ticks, which stays valid when the rate falls.
  struct Slot {
    double arrivals = 0;
    /// At the end of the slot.
    double queue = 0;
  };

  Slot& get_slot(std::int64_t index);
  void scale_reservations(double factor);
  /// Calls `visit(index, slot)` with the new contents of each slot that `arrival` changes, until it
  /// returns false. Returns whether every call returned true.
  template <typename Visitor>
  bool visit_changes(const Arrival& arrival, Visitor visit);

  double bytes_per_tick_ = 1;
  std::vector<Slot> slots_;
  std::int64_t current_index_ = 0;
  /// When the link would finish if each reservation had arrived at the time it was made.
  double booked_index_ = 0;
};

}  // namespace pullwire
