// What a consumer's workers have seen of the database's refusals, from which they tell a bad
// message from a database that refuses every message. See journal/failure-attribution.md.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>

#include "pullwire/types.hpp"

namespace pullwire::sql {

/// A *refusal* is the failure of a statement with an error that a message's values can cause.
/// Thread-safe.
class RefusalHistory {
 public:
  using Clock = std::chrono::steady_clock;

  struct Entry {
    Clock::time_point refusal_time = Clock::time_point::max();
    /// The message counts as refused until then. It may have left this consumer since.
    Clock::time_point expiry_time = Clock::time_point::min();
    /// Of its latest attempt, whatever the result.
    Clock::time_point attempt_time = Clock::time_point::min();
    std::uint32_t counted_refusal_count = 0;
  };

  /// Returns the latest start of a transaction in which the database has accepted a message.
  Clock::time_point get_success_time() const { return success_time_; }
  void record_success(Clock::time_point start_time);

  /// `retry_delay` is the longest time until the message's next attempt.
  void record_refusal(const MessageId& id, Duration retry_delay);
  /// For an attempt that was neither refused nor accepted.
  void record_attempt(const MessageId& id);
  /// Removes the message at the `max_count`-th call, since the receiver then rejects it.
  void count_refusal(const MessageId& id, std::uint32_t max_count);
  void remove_message(const MessageId& id);

  /// Returns a default entry for an unknown message.
  Entry get_entry(const MessageId& id) const;
  bool is_other_message_refused(const MessageId& id) const;

 private:
  /// The caller holds `mutex_`.
  Entry& find_or_add_entry(const MessageId& id);

  std::atomic<Clock::time_point> success_time_ = Clock::time_point::min();
  mutable std::mutex mutex_;
  std::map<MessageId, Entry> entries_;
};

}  // namespace pullwire::sql
