#include "receiver/ownership/ownership_watcher.hpp"

#include "receiver/session/receiver_session.hpp"

namespace pullwire {
namespace {

constexpr Duration kWatchInterval = 200ms;
/// Each write compares the verdicts too, but only those before the first unsettled message.
constexpr std::uint32_t kIntervalsPerVerdictCheck = 5;
/// How many connections a request reads without a reason.
constexpr std::size_t kRotationStep = 32;

/// A restore into the open database can keep the ownership, and lose the latest verdicts.
std::vector<StreamRange> list_stored_ranges(const ConnectionRecord& record) {
  std::vector<StreamRange> ranges;
  for (const auto& [id, stream] : record.get_stream_table().get_streams()) {
    for (const Interval& range : stream.stored) {
      ranges.push_back({id, range});
    }
  }
  return ranges;
}

bool is_same_range(const StreamRange& left, const StreamRange& right) {
  return left.stream_id == right.stream_id && left.sequences == right.sequences;
}

void apply_check(Instant now, Instant start_time, ConnectionRecord& record,
                 const CheckResult& result) {
  if (!record.is_active()) {
    return;
  }
  if (result.is_fenced) {
    record.handle_end(now);
    return;
  }
  record.handle_check(now, start_time, result.contest_mark.has_value());
  if (result.contest_mark && record.get_connection() != nullptr) {
    ReceiverSession& session = record.get_connection()->get_session();
    // A packet from before the mark may be the last one of a sender that was killed.
    auto& contest = record.get_attach_state().contest;
    if (!contest || contest->first != *result.contest_mark) {
      contest = {*result.contest_mark, now};
    }
    if (session.get_receive_time() > contest->second) {
      record.refute_contest(*result.contest_mark);
    } else {
      session.request_status(now);
    }
  }
}

}  // namespace

bool OwnershipWatcher::needs_check(ConnectionRecord& record) const {
  // A sender that has left may have another owner, and the queued messages hold memory.
  // A released message may have had a fenced claim, which a late attach elsewhere causes without a
  // contest. The rotation would take 6 s per 1,000 connections to find that.
  return record.get_source().delayed_count != 0 || !contest_state_ ||
         record.get_attach_state().uncontested_state != contest_state_ ||
         (record.get_connection() == nullptr && record.has_outstanding_messages());
}

void OwnershipWatcher::visit_awake_records(const auto& visit) const {
  for (const SenderRecord* sender : context_.schedule.list_awake_senders()) {
    for (auto entry = context_.records.lower_bound({sender->name});
         entry != context_.records.end() && entry->first.sender_name == sender->name; ++entry) {
      if (entry->second->is_active()) {
        visit(entry->second);
      }
    }
  }
}

OwnershipWatcher::RecordList OwnershipWatcher::select_records(ConnectionKey& cursor) const {
  if (is_full_comparison_due_) {
    context_.schedule.wake_senders(kNever);
  }
  const auto is_due = [&](ConnectionRecord& record) {
    return is_full_comparison_due_ || needs_check(record);
  };
  RecordList records;
  visit_awake_records([&](const auto& record) {
    if (is_due(*record)) {
      records.push_back(record);
    }
  });
  std::size_t rotated_count = 0;
  auto entry = context_.records.upper_bound(cursor);
  for (std::size_t count = 0; count < context_.records.size() && rotated_count < kRotationStep;
       ++count, ++entry) {
    entry = entry == context_.records.end() ? context_.records.begin() : entry;
    const auto& [key, record] = *entry;
    if (record->is_active()) {
      ++rotated_count;
      cursor = key;
      if (!is_due(*record)) {
        records.push_back(record);
      }
    }
  }
  return records;
}

std::unique_ptr<StoreRequest> OwnershipWatcher::take_request(Instant now) {
  storage_health_.check_stall(now, context_.events);
  if (now < watch_time_ || !context_.queue.is_store_shared()) {
    return nullptr;
  }
  watch_time_ = now + kWatchInterval;
  if (is_request_in_flight_) {
    context_.store_availability.record_wait(now, ++waited_interval_count_ * kWatchInterval);
    return nullptr;
  }
  const bool compares_verdicts =
      request_count_ % kIntervalsPerVerdictCheck == 0 || is_full_comparison_due_;
  RecordList records = select_records(compares_verdicts ? verdict_cursor_ : ownership_cursor_);
  const auto has_session = [](const auto& entry) { return !entry.second.sessions.empty(); };
  if (records.empty() && std::ranges::none_of(context_.senders, has_session) &&
      !storage_health_.has_failed() && !context_.queue.has_failed_check()) {
    context_.store_availability.clear_state();
    return nullptr;
  }
  std::vector<CheckOperation> operations;
  for (const auto& record : records) {
    operations.push_back({record->get_source().key, record->get_source().ownership});
    if (compares_verdicts) {
      CheckOperation& operation = operations.back();
      operation.stored_ranges = list_stored_ranges(*record);
      auto previous =
          std::exchange(record->get_attach_state().compared_ranges, operation.stored_ranges);
      if (!is_full_comparison_due_ &&
          !std::ranges::equal(previous, operation.stored_ranges, is_same_range)) {
        operation.previous_ranges = std::move(previous);
      }
    }
  }
  is_request_in_flight_ = true;
  ++request_count_;
  waited_interval_count_ = 0;
  storage_health_.begin_request(now);
  return make_store_request(
      watch_ownerships, std::move(operations),
      [this, now, records = std::move(records), compares_verdicts,
       generation = context_.member_lists.get_generation()](
          Instant time, const auto& /*operations*/, const Result<WatchResult>& result) {
        if (result) {
          context_.member_lists.apply_read(generation, result->members);
        }
        if (result && compares_verdicts) {
          is_full_comparison_due_ = !is_full_comparison_due_ &&
                                    records.size() < context_.records.size() &&
                                    std::ranges::any_of(result->checks, &CheckResult::is_fenced);
        }
        finish_request(time, now, records, result);
      });
}

void OwnershipWatcher::finish_request(Instant now, Instant start_time, const RecordList& records,
                                      const Result<WatchResult>& result) {
  is_request_in_flight_ = false;
  storage_health_.report_result(result ? Status() : result.error(), context_.events);
  if (result && !context_.receipt_writer.has_failed()) {
    context_.store_availability.record_success(now, start_time);
  } else {
    context_.store_availability.record_failure(now);
  }
  if (!result) {
    // Every connection waits until the end of the outage is noticed.
    watch_time_ = std::min(watch_time_, now + kStorageRetryInterval);
    return;
  }
  context_.queue.clear_failed_check(context_.events);
  const bool has_changed = std::exchange(contest_state_, result->contest_state) != contest_state_;
  SenderSchedule& schedule = context_.schedule;
  if (has_changed || now >= schedule.get_check_expiry()) {
    schedule.wake_senders(kNever);
  }
  for (std::size_t index = 0; index < records.size(); ++index) {
    const CheckResult& check = result->checks[index];
    if (records[index]->is_active()) {
      schedule.wake_sender(records[index]->get_sender());
    }
    records[index]->get_attach_state().uncontested_state =
        check.contest_mark ? std::nullopt : contest_state_;
    apply_check(now, start_time, *records[index], check);
  }
  // After a late result, the next check begins at once, so that no further gap follows.
  watch_time_ = std::min(watch_time_, start_time + kWatchInterval);
  schedule.set_check_expiry(start_time + kContestTimeout);
  visit_awake_records([&](const auto& record) {
    if (contest_state_ && record->get_attach_state().uncontested_state == contest_state_) {
      record->handle_check(now, start_time, false);
    } else if (has_changed && records.size() < context_.records.size()) {
      watch_time_ = now;
    }
  });
}

}  // namespace pullwire
