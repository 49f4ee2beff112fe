// Groups the writes of a shard's connections into transactions.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/storage_health.hpp"
#include "receiver/store_request.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

class ConnectionRecord;
class DeliveryQueue;

/// One transaction is out at a time, and one that fails is repeated until it succeeds.
class ReceiptWriter {
 public:
  explicit ReceiptWriter(const DeliveryQueue& queue) : queue_(queue) {}
  ReceiptWriter(const ReceiptWriter&) = delete;
  ReceiptWriter& operator=(const ReceiptWriter&) = delete;
  ~ReceiptWriter();

  /// `record` gets a call of `take_write`, and later one of `finish_write`.
  void add_record(std::shared_ptr<ConnectionRecord> record) {
    due_records_.push_back(std::move(record));
  }
  /// Returns null if nothing is due. The request's completion may append to `events`.
  /// `record_count` is the number of the shard's connections.
  std::unique_ptr<StoreRequest> take_request(Instant now, std::size_t record_count,
                                             std::vector<Event>& events);
  /// Returns when a failed transaction or a deferred write is due again, if that is after `now`.
  Instant get_deadline(Instant now) const;
  bool empty() const { return due_records_.empty() && written_records_.empty(); }
  /// Whether the latest transaction has failed.
  bool has_failed() const { return has_failed_; }

 private:
  using RecordList = std::vector<std::shared_ptr<ConnectionRecord>>;

  /// Returns whether the write of `record` would wait for the application, and so stays due.
  bool defer_write(Instant now, ConnectionRecord& record);

  const DeliveryQueue& queue_;
  RecordList due_records_;
  /// When each deferred one of `due_records_` was first deferred.
  std::map<const ConnectionRecord*, Instant> deferral_times_;
  /// Those of the transaction that is out, or that must be repeated with `failed_operations_`.
  RecordList written_records_;
  std::vector<WriteOperation> failed_operations_;
  bool is_request_out_ = false;
  bool has_failed_ = false;
  Instant retry_time_ = Instant::min();
  StorageHealth storage_health_;
};

}  // namespace pullwire
