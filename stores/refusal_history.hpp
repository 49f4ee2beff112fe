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
    /// Whether the database has accepted another message between two refusals of this one.
    bool is_proved_bad = false;
    /// Of the first line of its latest refusal, without digits.
    std::size_t error_hash = 0;
  };

  /// Returns the latest start of a transaction in which the database has accepted a message.
  Clock::time_point get_success_time() const { return success_time_; }
  void record_success(Clock::time_point start_time);

  /// `retry_delay` is the longest time until the message's next attempt, and `success_time` is
  /// `get_success_time` before this one. Returns whether that success followed its last refusal.
  bool record_refusal(const MessageId& id, const Error& error, Duration retry_delay,
                      Clock::time_point success_time);
  /// For an attempt that was neither refused nor accepted.
  void record_attempt(const MessageId& id);
  /// Removes the message at the `max_count`-th call, since the receiver then rejects it.
  void count_refusal(const MessageId& id, std::uint32_t max_count);
  void remove_message(const MessageId& id);

  /// Returns a default entry for an unknown message.
  Entry get_entry(const MessageId& id) const;
  /// Returns whether a fault of the database may explain the refusal of `id`, because it refuses
  /// another message that is not proved bad, or has just given its error to a rejected one.
  bool is_database_suspected(const MessageId& id) const;

 private:
  /// The rejections of messages that were not proved bad.
  struct UnprovedRejections {
    Clock::duration suspicion_time{};
    Clock::time_point latest_time;
  };

  /// The caller holds `mutex_`.
  Entry& find_or_add_entry(const MessageId& id);

  std::atomic<Clock::time_point> success_time_ = Clock::time_point::min();
  mutable std::mutex mutex_;
  std::map<MessageId, Entry> entries_;
  /// By `Entry::error_hash`, since the latest success.
  std::map<std::size_t, UnprovedRejections> unproved_rejections_;
};

}  // namespace pullwire::sql
