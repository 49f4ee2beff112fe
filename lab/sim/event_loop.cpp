#include "lab/sim/event_loop.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace pullwire::sim {

void EventLoop::schedule_at(Instant time, Callback callback) {
  if (free_slots_.empty()) {
    PW_CHECK(callbacks_.size() < (1U << kSlotBits));
    free_slots_.push_back(static_cast<std::uint32_t>(callbacks_.size()));
    callbacks_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  callbacks_[slot] = std::move(callback);
  queue_.push({std::max(time, now_), next_order_++ << kSlotBits | slot});
}

void EventLoop::run_until(Instant end) {
  while (!is_stopped_ && !queue_.empty() && queue_.top().time <= end) {
    const Entry entry = queue_.top();
    queue_.pop();
    const auto slot = static_cast<std::uint32_t>(entry.key & ((1U << kSlotBits) - 1));
    const Callback callback = std::move(callbacks_[slot]);
    free_slots_.push_back(slot);
    now_ = entry.time;
    callback();
  }
  if (!is_stopped_) {
    now_ = std::max(now_, end);
  }
}

}  // namespace pullwire::sim
