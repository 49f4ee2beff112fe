// The part of a receiver that application threads touch for every message.
#pragma once

#include <condition_variable>
#include <mutex>
#include <shared_mutex>

#include "base/process_bound.hpp"
#include "pullwire/receiver.hpp"
#include "receiver/delivery/decompression.hpp"
#include "receiver/delivery/delivery_queue.hpp"
#include "runtime/event_queue.hpp"
#include "runtime/logger.hpp"
#include "runtime/os/level_signal.hpp"
#include "runtime/os/worker.hpp"
#include "runtime/receiver/shard_mailbox.hpp"
#include "runtime/receiver/store_executor.hpp"

namespace pullwire {

inline bool is_rollback_report(const Event& event) {
  return event.kind == EventKind::receipts_lost || event.kind == EventKind::outbox_behind;
}

/// Passes messages and events to the application, and settlements back to the I/O threads.
/// Messages share its ownership, so it may outlive the receiver. Thread-safe.
class Inbox : public ProcessBound {
 public:
  /// `queue`, `executor` and `logger` are not used after `close`.
  static Result<std::shared_ptr<Inbox>> open(DeliveryQueue& queue, StoreExecutor& executor,
                                             const Logger& logger, std::uint32_t shard_count);
  Inbox(DeliveryQueue& queue, StoreExecutor& executor, const Logger& logger,
        UniqueDescriptor descriptor);

  ShardMailbox& get_mailbox(std::uint32_t shard_index) { return *mailboxes_[shard_index]; }
  std::uint32_t get_shard_count() const { return static_cast<std::uint32_t>(mailboxes_.size()); }

  /// Call it after a change of the queue that may end a wait. With a `poll_interval` above 0, more
  /// deliveries are expected soon, and waiting threads collect them at that interval instead of
  /// being woken for each batch.
  void notify_application(Duration poll_interval = {});
  /// Empties `events`.
  /// `events` has all reports that their shard has raised until `raise_time`.
  void publish_events(std::vector<Event>& events, Instant raise_time = {});

  /// Returns nothing at `deadline`, after `stop_deliveries` and, with `stops_at_event`, once for
  /// each arrival of events. It reads `max_count`, `partition_index` and `sender_limits` of
  /// `request`.
  DeliveryList wait_for_deliveries(Instant deadline, PopRequest request, bool stops_at_event);
  /// Returns true at `deadline` or once an event is queued, and false after `stop_deliveries`.
  bool wait_for_event(Instant deadline);
  /// An acknowledgement names only a sender and a kind, so the result has at most one report for
  /// each such pair. A second report and the later events of its sender stay queued.
  std::vector<Event> take_events();
  /// Lets acknowledgements cover `report`, which the latest `take_events` has returned.
  void mark_report_polled(const Event& report);
  /// Undoes `mark_report_polled`, and queues `report` again.
  void return_report(Event report);
  /// Returns until when the application has got all reports of that sender, kind and priority.
  Instant get_polled_report_time(const std::string& sender_name, EventKind kind, Priority priority);
  HealthStatistics get_health();
  int observe_descriptor();

  /// Moves settled deliveries to their shards, reordering `deliveries`.
  void return_deliveries(std::span<std::unique_ptr<Delivery>> deliveries);
  void release_delivery(std::unique_ptr<Delivery> delivery, std::optional<Duration> delay);

  /// Hands over nothing more.
  void stop_deliveries();
  bool is_stopped();
  /// Call it after `stop_deliveries`, once the I/O threads have ended.
  void close();

 private:
  /// The calls that wait for one partition of the queue.
  struct Waiters {
    std::condition_variable condition;
    /// The sum of their `max_count`, each limited to UINT32_MAX.
    std::uint64_t requested_count = 0;
    /// Those whose timeout is at most `poll_interval_`.
    std::uint32_t polling_count = 0;
    std::uint64_t notification_count = 0;
  };

  /// The `raise_time` of the latest report that has reached each stage.
  struct ReportTimes {
    Instant queued_time = Instant::min();
    Instant taken_time = Instant::min();
    Instant polled_time = Instant::min();
    Instant previous_polled_time = Instant::min();
  };

  /// Requires `mutex_`.
  ReportTimes& get_report_times(const Event& report) {
    return report_times_[{report.peer_name, report.kind, report.priority}];
  }
  void pop_deliveries(const PopRequest& request, DeliveryList& handed);
  /// Passes on what the queue has for the shards and the application.
  void forward_queue_output();
  /// Requires `mutex_`. Returns the mask of the partitions that have deliveries.
  std::uint64_t update_signal();
  void wake_all_waiters();
  /// Returns at `deadline`, after a notification, or after `poll_interval_` while polling lasts.
  void wait_for_change(std::unique_lock<std::mutex>& lock, Waiters& waiters, Instant deadline);

  DeliveryQueue& queue_;
  StoreExecutor& executor_;
  const Logger& logger_;
  std::vector<std::unique_ptr<ShardMailbox>> mailboxes_;
  PayloadCodec codec_;

  /// Held shared while an application thread uses `queue_` outside `mutex_`.
  std::shared_mutex queue_lifetime_mutex_;
  bool is_closed_ = false;

  std::mutex mutex_;
  /// By partition index.
  std::vector<Waiters> waiters_;
  std::condition_variable event_condition_;
  EventQueue events_;
  std::map<std::tuple<std::string, EventKind, Priority>, ReportTimes> report_times_;
  LevelSignal signal_;
  Duration poll_interval_{};
  Instant poll_end_time_;
  bool is_stopped_ = false;
  /// When `timer_` next notifies the application.
  Instant timer_time_ = kNever;
  Worker timer_{"pullwire-retry"};
};

std::vector<Message> make_messages(DeliveryList deliveries, const std::shared_ptr<Inbox>& inbox);

}  // namespace pullwire
