#include "receiver/receipts/receipt_writer.hpp"

#include <algorithm>
#include <utility>

#include "receiver/delivery/delivery_queue.hpp"
#include "receiver/ownership/connection_record.hpp"
#include "receiver/sender_record.hpp"
#include "store/receipts/application_wait.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {
namespace {

constexpr Duration kDeferralPollInterval = 5ms;
/// A write that has been deferred this long waits for the next transaction in the database, so that
/// a series of short ones cannot starve it.
constexpr Duration kMaxDeferralTime = 250ms;

}  // namespace

ReceiptWriter::~ReceiptWriter() {
  std::ranges::for_each(due_records_, &ConnectionRecord::discard_lookups);
  std::ranges::for_each(written_records_, &ConnectionRecord::discard_lookups);
}

Instant ReceiptWriter::get_deadline(Instant now) const {
  if (retry_time_ > now) {
    return retry_time_;
  }
  return deferral_times_.empty() ? kNever : now + kDeferralPollInterval;
}

bool ReceiptWriter::defer_write(Instant now, ConnectionRecord& record) {
  const ApplicationLocks* locks = queue_.get_application_locks();
  if (locks == nullptr || !locks->is_used() || record.has_ended()) {
    return false;
  }
  const auto lock_time =
      locks->find_lock_time(make_row_key(RowKind::connection, record.get_source().key));
  return lock_time &&
         *lock_time <= deferral_times_.try_emplace(&record, now).first->second + kMaxDeferralTime;
}

std::unique_ptr<StoreRequest> ReceiptWriter::take_request(Instant now, std::size_t record_count,
                                                          std::vector<Event>& events) {
  queue_.check_write_stall(now, storage_health_, events);
  if (is_request_out_ || now < retry_time_) {
    return nullptr;
  }
  std::vector<WriteOperation> operations = std::exchange(failed_operations_, {});
  if (written_records_.empty()) {
    operations.reserve(due_records_.size());
    for (auto& record : std::exchange(due_records_, {})) {
      // While it waited for a slow `apply`, no other connection could write.
      if (record_count > 1 && defer_write(now, *record)) {
        due_records_.push_back(std::move(record));
        continue;
      }
      deferral_times_.erase(record.get());
      WriteOperation operation = record->take_write(now);
      if (record->has_ended()) {
        // A successor of the same key may be in this transaction.
        WriteResult result{.is_fenced = true};
        record->finish_write(now, operation, result);
      } else {
        operations.push_back(std::move(operation));
        written_records_.push_back(std::move(record));
      }
    }
  }
  if (operations.empty()) {
    return nullptr;
  }
  is_request_out_ = true;
  storage_health_.begin_request(now);
  return make_store_request(
      write_receipts, std::move(operations),
      [this, &events](Instant time, std::vector<WriteOperation>& written, auto& results) {
        is_request_out_ = false;
        has_failed_ = !results;
        storage_health_.report_result(results ? Status() : results.error(), events);
        if (!results) {
          failed_operations_ = std::move(written);
          retry_time_ = time + kStorageRetryInterval;
          return;
        }
        for (std::size_t index = 0; index < written.size(); ++index) {
          written_records_[index]->get_sender().row_growth += (*results)[index].row_growth;
          written_records_[index]->finish_write(time, written[index], (*results)[index]);
        }
        written_records_.clear();
      });
}

}  // namespace pullwire
