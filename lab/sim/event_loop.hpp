// Virtual time.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/time.hpp"

namespace pullwire::sim {

using Callback = std::function<void()>;

/// Runs callbacks in time order, and those with equal times in the order of scheduling.
class EventLoop {
 public:
  Instant get_time() const { return now_; }

  /// A `time` in the past means the current time.
  void schedule_at(Instant time, Callback callback);
  void schedule_after(Duration delay, Callback callback) {
    schedule_at(now_ + delay, std::move(callback));
  }

  /// Runs every callback that is due by `end`, then advances the time to `end`.
  void run_until(Instant end);
  /// Makes this and every later `run_until` return at once.
  void stop() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }
  std::uint64_t get_event_count() const { return next_order_; }

 private:
  struct Entry {
    Instant time;
    /// The scheduling order in the high bits, the index into `callbacks_` in the low kSlotBits.
    std::uint64_t key;
    bool operator>(const Entry& other) const {
      return time != other.time ? time > other.time : key > other.key;
    }
  };
  static constexpr unsigned kSlotBits = 24;

  /// Far from zero, so that any host's clock offset leaves its time positive.
  Instant now_{1000h};
  bool is_stopped_ = false;
  std::uint64_t next_order_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  std::vector<Callback> callbacks_;
  std::vector<std::uint32_t> free_slots_;
};

}  // namespace pullwire::sim
