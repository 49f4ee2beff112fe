// Lets the messages of a fast series of `send` calls share system calls.
#pragma once

#include <thread>

#include "sender/sender_core.hpp"

namespace pullwire {

/// The first messages after a pause are transmitted at once. See journal/small-messages.md.
class SendBatcher {
 public:
  /// Counts a message of `size` bytes, and returns whether its transmission can wait until
  /// `get_deadline`.
  bool try_defer_message(Instant now, std::size_t size) {
    series_length_ = now <= message_time_ + kCoalescingTime ? series_length_ + 1 : 1;
    message_time_ = now;
    deferred_bytes_ += size;
    if (series_length_ <= kImmediateCount || deferred_bytes_ >= kMaxDeferredBytes ||
        now - kCoalescingTime >= batch_time_) {
      return false;
    }
    batch_time_ = std::min(batch_time_, now);
    thread_id_ = std::this_thread::get_id();
    return true;
  }

  /// Whether the calling thread has deferred the latest message. If it is about to wait, its series
  /// has ended; that of another thread may continue.
  bool has_own_deferred_message() const {
    return batch_time_ != kNever && thread_id_ == std::this_thread::get_id();
  }
  /// Requires a deferred message. A series that continues ends its batch earlier, on the
  /// calling thread, so that no timer wakes another one.
  Instant get_deadline() const { return batch_time_ + 2 * kCoalescingTime; }

  /// Call it for each poll of the core.
  void finish_batch() {
    batch_time_ = kNever;
    deferred_bytes_ = 0;
  }

 private:
  static constexpr std::uint64_t kImmediateCount = 3;
  /// With its headers, this fits one UDP_SEGMENT send.
  static constexpr std::size_t kMaxDeferredBytes = 56_KiB;

  Instant message_time_ = Instant::min();
  std::uint64_t series_length_ = 0;
  /// When the oldest deferred message was submitted.
  Instant batch_time_ = kNever;
  std::size_t deferred_bytes_ = 0;
  std::thread::id thread_id_;
};

}  // namespace pullwire
