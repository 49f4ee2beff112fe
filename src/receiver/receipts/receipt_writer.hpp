// Commits the verdicts of a shard's connections.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "receiver/receipts/commit_queue.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// No write waits in the store for a consumer's `apply`. It waits here, and the worker then lets it
/// run between two transactions. A write that the store has returned as blocked is repeated in a
/// second queue, so that it delays no other connection.
class ReceiptWriter {
 public:
  ReceiptWriter(const DeliveryQueue& queue, std::vector<Event>& events)
      : queue_(queue), commits_(queue, events), blocked_commits_(queue, events) {}
  ReceiptWriter(const ReceiptWriter&) = delete;
  ReceiptWriter& operator=(const ReceiptWriter&) = delete;
  ~ReceiptWriter();

  /// `record` gets a call of `take_write`, and later one of `finish_write`.
  void add_record(std::shared_ptr<ConnectionRecord> record) {
    commits_.add_record(std::move(record));
  }
  /// Returns null if nothing is due. `record_count` is the number of the shard's connections.
  std::unique_ptr<StoreRequest> take_request(Instant now, std::size_t record_count);
  /// Returns when a failed transaction or a deferred write is due again, if that is after `now`.
  Instant get_deadline(Instant now) const;
  bool empty() const { return commits_.empty() && blocked_commits_.empty(); }
  /// Whether the latest transaction has failed.
  bool has_failed() const { return commits_.has_failed() || blocked_commits_.has_failed(); }

 private:
  /// Lasts until the end of the record's next attempt in the store.
  struct Deferral {
    /// From this time on, the record's worker is asked to pause.
    Instant pause_time;
    /// The write that the store has returned as blocked, which precedes the record's next one.
    std::optional<WriteOperation> operation;
    bool is_in_flight = false;
  };

  /// Returns whether the write of `record` must wait.
  bool defer_write(Instant now, ConnectionRecord& record, std::size_t record_count);
  std::optional<WriteOperation> take_write(Instant now, ConnectionRecord& record);
  void finish_write(Instant now, ConnectionRecord& record, WriteOperation& operation,
                    WriteResult& result);
  /// Returns whether it has the slot.
  bool acquire_wait_slot(Instant now);
  void release_wait_slot();
  void end_deferral(const ConnectionRecord& record);

  const DeliveryQueue& queue_;
  CommitQueue<WriteOperation, write_receipts> commits_;
  CommitQueue<WriteOperation, write_blocked_receipts> blocked_commits_;
  std::map<const ConnectionRecord*, Deferral> deferrals_;
  /// It keeps the store's wait slot for one transaction of `blocked_commits_`.
  bool has_wait_slot_ = false;
  Instant slot_retry_time_ = Instant::min();
};

}  // namespace pullwire
