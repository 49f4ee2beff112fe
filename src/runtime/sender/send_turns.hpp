// The order in which the threads that wait in `send` get a connection's space.
#pragma once

#include <algorithm>
#include <deque>
#include <thread>

#include "base/time.hpp"

namespace pullwire {

/// The calling thread keeps its turn if it repeats `send` within this time after a timeout.
inline Duration& get_turn_retention_time() {
  thread_local Duration retention_time = 10ms;
  return retention_time;
}

/// First come, first served, so that small messages cannot take each byte that a large one waits
/// for. Every method concerns the calling thread. Not thread-safe.
class SendTurns {
 public:
  /// Returns `now` if no other thread is ahead, and otherwise when to ask again at the latest.
  Instant find_turn_time(Instant now) {
    std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.expiry_time <= now; });
    return find_own_entry() == waiters_.begin() ? now : waiters_.front().expiry_time;
  }
  /// Returns whether a call that cannot wait may take space. Such calls get as much as the previous
  /// turn took, and at least one message.
  bool may_overtake() const {
    return overtaking_allowance_ != 0 ||
           std::ranges::count(waiters_, kNever, &Waiter::expiry_time) == 0;
  }
  /// Call it for each accepted message, before `leave_queue`.
  void count_message(std::uint64_t charge) {
    overtaking_allowance_ = find_own_entry() != waiters_.end()
                                ? charge
                                : overtaking_allowance_ - std::min(overtaking_allowance_, charge);
  }

  void enter_queue() {
    if (const auto entry = find_own_entry(); entry != waiters_.end()) {
      entry->expiry_time = kNever;
    } else {
      waiters_.emplace_back();
    }
  }
  /// The thread keeps its position until `expiry_time`. Returns whether it had one.
  bool leave_queue(Instant expiry_time) {
    const auto entry = find_own_entry();
    if (entry == waiters_.end()) {
      return false;
    }
    entry->expiry_time = std::min(entry->expiry_time, expiry_time);
    return true;
  }

 private:
  struct Waiter {
    std::thread::id thread_id = std::this_thread::get_id();
    Instant expiry_time = kNever;
  };

  std::deque<Waiter>::iterator find_own_entry() {
    return std::ranges::find(waiters_, std::this_thread::get_id(), &Waiter::thread_id);
  }

  std::deque<Waiter> waiters_;
  std::uint64_t overtaking_allowance_ = 0;
};

}  // namespace pullwire
