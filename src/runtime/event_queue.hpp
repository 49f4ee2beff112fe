// Events that wait for the application.
#pragma once

#include <deque>
#include <map>

#include "pullwire/statistics.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

/// The bound on queued events that only report a state, such as `connected`.
inline constexpr std::size_t kMaxStateEventCount = 4096;

/// Beyond kMaxStateEventCount, the oldest state event is dropped. An event that the application
/// must act on (`writable`, `stored`, `receipts_lost`, `outbox_behind`) is never dropped, but is
/// merged with a queued one of the same kind, peer and priority. So is `storage_damaged` beyond
/// that count. Not thread-safe.
class EventQueue {
 public:
  void push_event(Event event);
  /// Queues a taken event again, without counting it twice.
  void return_event(Event event);
  /// Returns the events in the order in which they were first queued.
  std::vector<Event> take_events();
  bool empty() const { return state_events_.empty() && merged_events_.empty(); }

  /// Whether an event came since the last `mark_seen` or `take_events`.
  bool has_unseen_event() const { return has_unseen_event_; }
  void mark_seen() { has_unseen_event_ = false; }
  /// Returns what the events so far imply, which excludes `certificate_expiry_time`.
  const HealthStatistics& get_health() const { return health_; }

 private:
  struct Entry {
    std::uint64_t position = 0;
    Event event;
  };

  void count_event(const Event& event);
  void add_event(Event event);
  void merge_entry(Entry entry);

  HealthStatistics health_;
  std::uint64_t failing_storage_count_ = 0;
  std::deque<Entry> state_events_;
  std::map<std::tuple<EventKind, std::string, Priority>, Entry> merged_events_;
  std::uint64_t next_position_ = 0;
  bool has_unseen_event_ = false;
};

}  // namespace pullwire
