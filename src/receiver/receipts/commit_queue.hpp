// Groups the writes of a shard's connections into transactions, one at a time.
#pragma once

#include <memory>
#include <vector>

#include "base/storage_health.hpp"
#include "receiver/delivery/delivery_queue.hpp"
#include "receiver/store_request.hpp"

namespace pullwire {

class ConnectionRecord;

/// Each due record adds one `Operation` to the next transaction, which calls `kWrite`. A
/// transaction that fails is repeated with the same operations until it succeeds.
template <typename Operation, auto kWrite>
class CommitQueue {
 public:
  using RecordList = std::vector<std::shared_ptr<ConnectionRecord>>;

  CommitQueue(const DeliveryQueue& queue, std::vector<Event>& events)
      : queue_(queue), events_(events) {}

  void add_record(std::shared_ptr<ConnectionRecord> record) {
    due_records_.push_back(std::move(record));
  }

  /// Returns null if nothing is due. For each due record, `take(record)` returns its operation or
  /// nothing, and may add the record again. After the commit, `finish(now, record, operation,
  /// result)` gets each result.
  template <typename Take, typename Finish>
  std::unique_ptr<StoreRequest> take_request(Instant now, Take take, Finish finish) {
    queue_.check_write_stall(now, storage_health_, events_);
    if (is_request_in_flight_ || now < retry_time_ || empty()) {
      return nullptr;
    }
    std::vector<Operation> operations = std::exchange(failed_operations_, {});
    if (written_records_.empty()) {
      operations.reserve(due_records_.size());
      taken_records_.swap(due_records_);
      for (auto& record : taken_records_) {
        if (std::optional<Operation> operation = take(record)) {
          operations.push_back(std::move(*operation));
          written_records_.push_back(std::move(record));
        }
      }
      taken_records_.clear();
    }
    if (operations.empty()) {
      return nullptr;
    }
    is_request_in_flight_ = true;
    storage_health_.begin_request(now);
    return make_store_request(
        kWrite, std::move(operations),
        [this, finish](Instant time, std::vector<Operation>& written, auto& results) {
          is_request_in_flight_ = false;
          storage_health_.report_result(results ? Status() : results.error(), events_);
          has_failed_ = !results;
          if (!results) {
            failed_operations_ = std::move(written);
            retry_time_ = time + kStorageRetryInterval;
            return;
          }
          for (std::size_t index = 0; index < written.size(); ++index) {
            finish(time, *written_records_[index], written[index], (*results)[index]);
          }
          written_records_.clear();
        });
  }

  /// Returns when a failed transaction is due again, if that is after `now`.
  Instant get_deadline(Instant now) const { return retry_time_ > now ? retry_time_ : kNever; }
  bool empty() const { return due_records_.empty() && written_records_.empty(); }
  /// Whether the latest transaction has failed.
  bool has_failed() const { return has_failed_; }
  /// Removes and returns all records. No request may complete afterwards.
  RecordList take_records() {
    due_records_.insert(due_records_.end(), written_records_.begin(), written_records_.end());
    written_records_.clear();
    return std::exchange(due_records_, {});
  }

 private:
  const DeliveryQueue& queue_;
  std::vector<Event>& events_;
  RecordList due_records_;
  /// Empty between calls. It keeps its capacity for `due_records_`.
  RecordList taken_records_;
  /// Those of the transaction that is in flight, or that must be repeated with
  /// `failed_operations_`.
  RecordList written_records_;
  std::vector<Operation> failed_operations_;
  bool is_request_in_flight_ = false;
  bool has_failed_ = false;
  Instant retry_time_ = Instant::min();
  StorageHealth storage_health_;
};

}  // namespace pullwire
