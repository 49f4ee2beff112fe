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

std::optional<WriteOperation> take_write(Instant now, ConnectionRecord& record) {
  WriteOperation operation = record.take_write(now);
  if (record.has_ended()) {
    // A successor of the same key may be in this transaction.
    WriteResult result{.is_fenced = true};
    record.finish_write(now, operation, result);
    return std::nullopt;
  }
  return operation;
}

}  // namespace

ReceiptWriter::~ReceiptWriter() {
  for (auto* commits : {&commits_, &blocked_commits_}) {
    std::ranges::for_each(commits->take_records(), &ConnectionRecord::discard_lookups);
  }
}

Instant ReceiptWriter::get_deadline(Instant now) const {
  return std::min({commits_.get_deadline(now), blocked_commits_.get_deadline(now),
                   deferral_times_.empty() ? kNever : now + kDeferralPollInterval});
}

std::optional<Instant> ReceiptWriter::find_lock_time(ConnectionRecord& record) const {
  const ApplicationLocks* locks = queue_.get_application_locks();
  if (locks == nullptr || !locks->is_used() || record.has_ended()) {
    return std::nullopt;
  }
  return locks->find_lock_time(make_row_key(RowKind::connection, record.get_source().key));
}

bool ReceiptWriter::defer_write(Instant now, const std::shared_ptr<ConnectionRecord>& record) {
  const std::optional<Instant> lock_time = find_lock_time(*record);
  if (lock_time && *lock_time <= deferral_times_.try_emplace(record.get(), now).first->second +
                                     kMaxDeferralTime) {
    commits_.add_record(record);
    return true;
  }
  // After a long deferral, a missing lock may only be the gap between two slow transactions.
  if (const auto deferral = deferral_times_.extract(record.get());
      deferral && now > deferral.mapped() + kMaxDeferralTime) {
    blocked_commits_.add_record(record);
    return true;
  }
  return false;
}

std::unique_ptr<StoreRequest> ReceiptWriter::take_request(Instant now, std::size_t record_count) {
  const auto finish_write = [this](Instant time, ConnectionRecord& record,
                                   const WriteOperation& operation, WriteResult& result) {
    blocked_records_.erase(&record);
    record.finish_write(time, operation, result);
  };
  const auto take_unblocked_write = [&](const auto& record) -> std::optional<WriteOperation> {
    if (blocked_records_.contains(record.get())) {
      commits_.add_record(record);
      return std::nullopt;
    }
    return record_count > 1 && defer_write(now, record) ? std::nullopt : take_write(now, *record);
  };
  const auto take_blocked_write = [&](const auto& record) {
    std::optional<WriteOperation> operation = take_write(now, *record);
    if (operation) {
      blocked_records_.insert(record.get());
    }
    return operation;
  };
  auto request = commits_.take_request(now, take_unblocked_write, finish_write);
  return request ? std::move(request)
                 : blocked_commits_.take_request(now, take_blocked_write, finish_write);
}

}  // namespace pullwire
