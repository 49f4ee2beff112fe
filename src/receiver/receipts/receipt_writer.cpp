#include "receiver/receipts/receipt_writer.hpp"

#include <algorithm>
#include <utility>

#include "receiver/delivery/delivery_queue.hpp"
#include "receiver/ownership/connection_record.hpp"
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
  std::ranges::for_each(commits_.take_records(), &ConnectionRecord::discard_lookups);
}

Instant ReceiptWriter::get_deadline(Instant now) const {
  if (const Instant retry_time = commits_.get_deadline(now); retry_time != kNever) {
    return retry_time;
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

std::unique_ptr<StoreRequest> ReceiptWriter::take_request(Instant now, std::size_t record_count) {
  const auto take_write = [&](const auto& record) -> std::optional<WriteOperation> {
    // While it waited for a slow `apply`, no other connection could write.
    if (record_count > 1 && defer_write(now, *record)) {
      commits_.add_record(record);
      return std::nullopt;
    }
    deferral_times_.erase(record.get());
    WriteOperation operation = record->take_write(now);
    if (record->has_ended()) {
      // A successor of the same key may be in this transaction.
      WriteResult result{.is_fenced = true};
      record->finish_write(now, operation, result);
      return std::nullopt;
    }
    return operation;
  };
  return commits_.take_request(
      now, take_write,
      [](Instant time, ConnectionRecord& record, const WriteOperation& operation,
         WriteResult& result) { record.finish_write(time, operation, result); });
}

}  // namespace pullwire
