#include "receiver/ownership/report_tracker.hpp"

#include <fmt/core.h>

#include "base/storage_health.hpp"
#include "wire/priority.hpp"

namespace pullwire {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

void ReportTracker::replace_reports(Instant now, const PendingReports& reports) {
  if (!reports.receipts_lost) {
    reports_.erase({reports.key, EventKind::receipts_lost});
  }
  if (!reports.outbox_behind) {
    reports_.erase({reports.key, EventKind::outbox_behind});
  }
  add_reports(now, reports);
}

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
                       .settled_tags = report->settled_tags,
                       .priority = get_connection_priority(key.connection_name)});
    // A report that an earlier release stored has only the size of a list to show this.
    const auto is_full = [](const SettledTags& tags) {
      return tags.later_tags.size() == kMaxLaterTags;
    };
    if (report->has_truncated_tags || std::ranges::any_of(report->settled_tags, is_full)) {
      events_.back().error = {ErrorCode::limit_exceeded,
                              "a stream may have more settled messages than its later_tags"};
    }
  }
}

void ReportTracker::acknowledge_reports(const std::string& sender_name, EventKind kind,
                                        Instant raise_time, std::optional<Priority> priority) {
  for (auto entry = reports_.lower_bound({{sender_name}, {}});
       entry != reports_.end() && entry->first.first.sender_name == sender_name;) {
    if (entry->first.second == kind && entry->second.raise_time <= raise_time &&
        (!priority || get_connection_priority(entry->first.first.connection_name) == priority)) {
      acknowledged_ids_.emplace(entry->second.id, entry->first.first);
      entry = reports_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void ReportTracker::remove_absent_reports(Instant read_time,
                                          const std::vector<PendingReports>& pending) {
  std::set<std::pair<ConnectionKey, EventKind>> stored_keys;
  for (const PendingReports& reports : pending) {
    if (reports.is_damaged) {
      return;
    }
    if (reports.receipts_lost) {
      stored_keys.emplace(reports.key, EventKind::receipts_lost);
    }
    if (reports.outbox_behind) {
      stored_keys.emplace(reports.key, EventKind::outbox_behind);
    }
  }
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.second.raise_time < read_time && !stored_keys.contains(entry.first);
  });
}

std::unique_ptr<StoreRequest> ReportTracker::take_request(Instant now, bool is_store_shared) {
  const bool is_poll_due = is_store_shared && !reports_.empty() && now >= poll_time_;
  if (now < request_time_ || (has_read_store_ && !has_acknowledgements() && !is_poll_due)) {
    return nullptr;
  }
  // After the loss of a store, each of many small batches would list a row for every connection.
  const bool lists_reports = !has_read_store_ || is_poll_due;
  poll_time_ = lists_reports ? now + kPollInterval : poll_time_;
  std::vector<ReportAcknowledgement> acknowledgements;
  for (const auto& [id, key] : acknowledged_ids_) {
    acknowledgements.push_back({key, id});
  }
  for (const auto& [id, key] : sender_acknowledged_ids_) {
    acknowledgements.push_back({key, id, true});
  }
  request_time_ = kNever;
  return make_store_request(
      lists_reports ? exchange_reports : store_acknowledgements, std::move(acknowledgements),
      [this, now, lists_reports](Instant time, const std::vector<ReportAcknowledgement>& stored,
                                 const auto& pending) {
        request_time_ = pending ? time : time + kStorageRetryInterval;
        has_failed_ = !pending;
        if (!pending) {
          return;
        }
        if (lists_reports) {
          remove_absent_reports(now, *pending);
        }
        if (!std::exchange(has_read_store_, true)) {
          for (const PendingReports& reports : *pending) {
            if (is_own_sender_(reports.key.sender_name)) {
              add_reports(time, reports);
            }
          }
        }
        for (const ReportAcknowledgement& acknowledgement : stored) {
          (acknowledgement.is_from_sender ? sender_acknowledged_ids_ : acknowledged_ids_)
              .erase(acknowledgement.report_id);
        }
      });
}

}  // namespace pullwire
