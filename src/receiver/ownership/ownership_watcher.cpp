#include "receiver/ownership/ownership_watcher.hpp"

#include "receiver/session/receiver_session.hpp"

namespace pullwire {
namespace {

constexpr Duration kWatchInterval = 200ms;
/// Each write compares the verdicts too, but only those before the first unsettled message.
constexpr std::uint32_t kIntervalsPerVerdictCheck = 5;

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

std::unique_ptr<StoreRequest> OwnershipWatcher::take_request(Instant now) {
  storage_health_.check_stall(now, context_.events);
  if (now < watch_time_ || !context_.queue.is_store_shared()) {
    return nullptr;
  }
  watch_time_ = now + kWatchInterval;
  if (is_request_out_) {
    context_.store_availability.record_wait(now, ++waited_interval_count_ * kWatchInterval);
    return nullptr;
  }
  std::vector<std::shared_ptr<ConnectionRecord>> records;
  std::vector<CheckOperation> operations;
  for (const auto& [key, record] : context_.records) {
    if (record->is_active()) {
      records.push_back(record);
      operations.push_back({key, record->get_source().ownership});
      if (request_count_ % kIntervalsPerVerdictCheck == 0) {
        operations.back().stored_ranges = list_stored_ranges(*record);
      }
    }
  }
  if (operations.empty()) {
    const bool has_session = std::ranges::any_of(
        context_.senders, [](const auto& entry) { return !entry.second.sessions.empty(); });
    if (!has_session && !storage_health_.has_failed() && !context_.queue.has_failed_check()) {
      context_.store_availability.clear_state();
      return nullptr;
    }
    // Without connections, only a check of no ownership can show whether the store works.
    operations.emplace_back();
  }
  is_request_out_ = true;
  ++request_count_;
  waited_interval_count_ = 0;
  storage_health_.begin_request(now);
  return make_store_request(
      check_ownerships, std::move(operations),
      [this, now, records = std::move(records)](Instant time, const auto& /*operations*/,
                                                const auto& results) {
        is_request_out_ = false;
        storage_health_.report_result(results ? Status() : results.error(), context_.events);
        if (results) {
          context_.queue.clear_failed_check(context_.events);
          // After a late result, the next check begins at once, so that no further gap follows.
          watch_time_ = std::min(watch_time_, now + kWatchInterval);
        }
        if (results && !context_.receipt_writer.has_failed()) {
          context_.store_availability.record_success(time, now);
        } else {
          context_.store_availability.record_failure(time);
        }
        for (std::size_t index = 0; results && index < records.size(); ++index) {
          apply_check(time, now, *records[index], (*results)[index]);
        }
      });
}

}  // namespace pullwire
