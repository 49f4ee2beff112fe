#include "receiver/receipts/receipt_writer.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "receiver/delivery/delivery_queue.hpp"
#include "receiver/ownership/connection_record.hpp"
#include "store/receipts/application_wait.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {
namespace {

constexpr Duration kDeferralPollInterval = 5ms;
/// A deferred write first looks this long for a gap between two transactions, which costs the
/// worker nothing.
constexpr Duration kPauseRequestDelay = 100ms;
/// Lets another shard take the wait slot.
constexpr Duration kSlotRetryInterval = 2 * kDeferralPollInterval;

}  // namespace

ReceiptWriter::~ReceiptWriter() {
  for (const auto& records : {commits_.take_records(), blocked_commits_.take_records()}) {
    for (const auto& record : records) {
      end_deferral(*record);
      record->discard_lookups();
    }
  }
  release_wait_slot();
}

Instant ReceiptWriter::get_deadline(Instant now) const {
  return std::min({commits_.get_deadline(now), blocked_commits_.get_deadline(now),
                   deferrals_.empty() ? kNever : now + kDeferralPollInterval});
}

bool ReceiptWriter::acquire_wait_slot(Instant now) {
  if (!has_wait_slot_ && now >= slot_retry_time_) {
    ApplicationLocks* locks = queue_.get_application_locks();
    has_wait_slot_ = locks == nullptr || locks->try_acquire_wait_slot();
  }
  return has_wait_slot_;
}

void ReceiptWriter::release_wait_slot() {
  ApplicationLocks* locks = queue_.get_application_locks();
  if (std::exchange(has_wait_slot_, false) && locks != nullptr) {
    locks->release_wait_slot();
  }
}

bool ReceiptWriter::defer_write(Instant now, ConnectionRecord& record, std::size_t record_count) {
  auto deferral = deferrals_.find(&record);
  const bool was_deferred = deferral != deferrals_.end();
  // A record whose blocked write is being repeated may be due a second time.
  if (was_deferred && deferral->second.is_in_flight) {
    return true;
  }
  // The short wait of a first attempt can delay only other connections.
  if (record.has_ended() || (!was_deferred && record_count == 1)) {
    return false;
  }
  if (ApplicationLocks* locks = queue_.get_application_locks();
      locks != nullptr && locks->is_used()) {
    const std::string key = make_row_key(RowKind::connection, record.get_source().key);
    if (locks->is_locked(key)) {
      deferral = deferrals_.try_emplace(&record, Deferral{now + kPauseRequestDelay}).first;
      if (now >= deferral->second.pause_time) {
        locks->request_pause(&record, key);
      }
      return true;
    }
  }
  return false;
}

void ReceiptWriter::end_deferral(const ConnectionRecord& record) {
  ApplicationLocks* locks = queue_.get_application_locks();
  if (deferrals_.erase(&record) != 0 && locks != nullptr) {
    locks->end_pause(&record);
  }
}

std::optional<WriteOperation> ReceiptWriter::take_write(Instant now, ConnectionRecord& record) {
  std::optional<WriteOperation> operation;
  if (const auto deferral = deferrals_.find(&record); deferral != deferrals_.end()) {
    operation.swap(deferral->second.operation);
    deferral->second.is_in_flight = true;
  }
  if (!operation) {
    operation = record.take_write(now);
  }
  if (record.has_ended()) {
    // A successor of the same key may be in this transaction.
    WriteResult result{.is_fenced = true};
    finish_write(now, record, *operation, result);
    return std::nullopt;
  }
  return operation;
}

void ReceiptWriter::finish_write(Instant now, ConnectionRecord& record, WriteOperation& operation,
                                 WriteResult& result) {
  end_deferral(record);
  if (result.is_blocked) {
    deferrals_[&record] = {now, std::move(operation)};
    commits_.add_record(record.shared_from_this());
  } else {
    record.finish_write(now, operation, result);
  }
}

std::unique_ptr<StoreRequest> ReceiptWriter::take_request(Instant now, std::size_t record_count) {
  const bool is_blocked_queue_idle = blocked_commits_.empty();
  if (has_wait_slot_ && is_blocked_queue_idle) {
    release_wait_slot();
    slot_retry_time_ = now + kSlotRetryInterval;
  }
  const auto take_due_write = [&](const auto& record) -> std::optional<WriteOperation> {
    if (defer_write(now, *record, record_count)) {
      commits_.add_record(record);
      return std::nullopt;
    }
    const auto deferral = deferrals_.find(record.get());
    if (deferral == deferrals_.end() || !deferral->second.operation || record->has_ended()) {
      return take_write(now, *record);
    }
    deferral->second.is_in_flight = is_blocked_queue_idle && acquire_wait_slot(now);
    if (deferral->second.is_in_flight) {
      blocked_commits_.add_record(record);
    } else {
      commits_.add_record(record);
    }
    return std::nullopt;
  };
  const auto take_blocked_write = [&](const auto& record) { return take_write(now, *record); };
  const auto finish = std::bind_front(&ReceiptWriter::finish_write, this);
  auto request = commits_.take_request(now, take_due_write, finish);
  return request ? std::move(request)
                 : blocked_commits_.take_request(now, take_blocked_write, finish);
}

}  // namespace pullwire
