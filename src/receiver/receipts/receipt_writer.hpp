// Commits the verdicts of a shard's connections.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "receiver/receipts/commit_queue.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// A write locks its connection's row. One that would wait for a transaction of the application is
/// deferred, or goes into a separate transaction, so that it delays no other connection.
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
  /// Returns when the application's transaction began that has locked the row of `record`.
  std::optional<Instant> find_lock_time(ConnectionRecord& record) const;
  /// If the write of `record` would wait, adds it to one of the queues again and returns true.
  bool defer_write(Instant now, const std::shared_ptr<ConnectionRecord>& record);

  const DeliveryQueue& queue_;
  CommitQueue<WriteOperation, write_receipts> commits_;
  /// For the writes that wait in the database.
  CommitQueue<WriteOperation, write_receipts> blocked_commits_;
  /// The records whose writes `blocked_commits_` has in flight.
  std::set<const ConnectionRecord*> blocked_records_;
  /// When each deferred record was first deferred.
  std::map<const ConnectionRecord*, Instant> deferral_times_;
};

}  // namespace pullwire
