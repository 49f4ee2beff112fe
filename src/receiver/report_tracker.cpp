#include "receiver/report_tracker.hpp"

#include "base/storage_health.hpp"

namespace pullwire {

void ReportTracker::add_reports(Instant now, const PendingReports& reports) {
  if (reports.is_damaged) {
    events_.push_back(
        {.kind = EventKind::storage_damaged,
         .error = Error{ErrorCode::corrupt_storage,
                        "a stored receipts_lost or outbox_behind report is damaged"}});
  }
  add_report(now, reports.key, EventKind::receipts_lost, reports.receipts_lost);
  add_report(now, reports.key, EventKind::outbox_behind, reports.outbox_behind);
}

void ReportTracker::add_report(Instant now, const ConnectionKey& key, EventKind kind,
                               const std::optional<RollbackReport>& report) {
  if (!report || acknowledged_ids_.contains(report->id)) {
    return;
  }
  const auto [entry, is_new] = reports_.try_emplace({key, kind});
  if (is_new || entry->second.id != report->id) {
    entry->second = {report->id, now};
    events_.push_back({.kind = kind,
                       .peer_name = key.sender_name,
                       .ranges = report->lost_ranges,
                       .settled_tags = report->settled_tags});
  }
}

void ReportTracker::acknowledge_reports(const std::string& sender_name, EventKind kind,
                                        Instant raise_time) {
  for (auto entry = reports_.lower_bound({{sender_name}, {}});
       entry != reports_.end() && entry->first.first.sender_name == sender_name;) {
    if (entry->first.second == kind && entry->second.raise_time <= raise_time) {
      acknowledged_ids_.emplace(entry->second.id, entry->first.first);
      entry = reports_.erase(entry);
    } else {
      ++entry;
    }
  }
}

std::unique_ptr<StoreRequest> ReportTracker::take_request(Instant now) {
  if (now < request_time_ || (has_read_store_ && acknowledged_ids_.empty())) {
    return nullptr;
  }
  std::vector<ReportAcknowledgement> acknowledgements;
  for (const auto& [id, key] : acknowledged_ids_) {
    acknowledgements.push_back({key, id});
  }
  request_time_ = kNever;
  return make_store_request(
      exchange_reports, std::move(acknowledgements),
      [this](Instant time, const std::vector<ReportAcknowledgement>& stored, const auto& pending) {
        request_time_ = pending ? time : time + kStorageRetryInterval;
        has_failed_ = !pending;
        if (!pending) {
          return;
        }
        if (!std::exchange(has_read_store_, true)) {
          for (const PendingReports& reports : *pending) {
            if (is_own_sender_(reports.key.sender_name)) {
              add_reports(time, reports);
            }
          }
        }
        for (const ReportAcknowledgement& acknowledgement : stored) {
          acknowledged_ids_.erase(acknowledgement.report_id);
        }
      });
}

}  // namespace pullwire
