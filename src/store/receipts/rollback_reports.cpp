#include "store/receipts/rollback_reports.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr std::size_t kMaxReportRowCount = INT32_MAX;
/// Leaves room in kMaxAttachSize for the positions.
constexpr std::size_t kMaxSenderLossSize = 48 * 1024;

/// `pending` takes the id of `report`, and keeps what `report` does not supersede.
void merge_report(const RollbackReport& report, std::optional<RollbackReport>& pending) {
  RollbackReport& merged = pending ? *pending : pending.emplace();
  merged.id = report.id;
  merged.has_truncated_tags |= report.has_truncated_tags;
  for (const StreamRange& range : report.lost_ranges) {
    // Only the range that stands for all unlisted streams can be lost twice.
    if (range.stream_id == StreamId()) {
      const auto found = std::ranges::find(merged.lost_ranges, StreamId(), &StreamRange::stream_id);
      if (found != merged.lost_ranges.end()) {
        found->sequences.end = std::max(found->sequences.end, range.sequences.end);
        continue;
      }
    }
    merged.lost_ranges.push_back(range);
  }
  for (const SettledTags& tags : report.settled_tags) {
    std::erase_if(merged.settled_tags,
                  [&](const SettledTags& other) { return other.stream_id == tags.stream_id; });
    merged.settled_tags.push_back(tags);
  }
}

bool remove_report(const std::optional<UniqueId>& id, std::optional<RollbackReport>& pending) {
  if (!pending || pending->id != id) {
    return false;
  }
  pending.reset();
  return true;
}

void store_reports(const ReportRow& reports, CachedRow& cached) {
  if (reports.is_empty()) {
    cached.delete_content();
  } else {
    cached.change_content<ReportRow>() = reports;
  }
}

Status acknowledge_reports(RowCache& cache,
                           std::span<const ReportAcknowledgement> acknowledgements) {
  std::vector<CachedRow*> rows;
  for (const ReportAcknowledgement& acknowledgement : acknowledgements) {
    rows.push_back(&cache.request_locked_row(make_row_key(RowKind::report, acknowledgement.key)));
  }
  if (Status status = cache.load_rows(); !status) {
    return status;
  }
  for (std::size_t index = 0; index < rows.size(); ++index) {
    auto* reports = rows[index]->find_content<ReportRow>();
    const UniqueId& id = acknowledgements[index].report_id;
    if (reports != nullptr &&
        (acknowledgements[index].is_from_sender ? remove_report(id, reports->sender_loss)
                                                : remove_report(id, reports->receiver_loss) ||
                                                      remove_report(id, reports->outbox_behind))) {
      store_reports(*reports, *rows[index]);
    }
  }
  return {};
}

}  // namespace

void move_reports(CachedRow& source, const ConnectionKey& key, CachedRow& target) {
  const auto* reports = source.find_content<ReportRow>();
  if (reports == nullptr) {
    return;
  }
  auto& merged = target.change_content<ReportRow>();
  merged.key = key;
  for (const auto member :
       {&ReportRow::sender_loss, &ReportRow::receiver_loss, &ReportRow::outbox_behind}) {
    if (const std::optional<RollbackReport>& report = reports->*member) {
      merge_report(*report, merged.*member);
    }
  }
  source.delete_content();
}

void update_reports(const AttachOperation& operation, std::vector<StreamRange> lost_ranges,
                    ConnectionRow& connection, CachedRow& cached_reports, AttachResult& result) {
  const AttachRequest& request = operation.request;
  const auto* stored = cached_reports.find_content<ReportRow>();
  ReportRow reports = stored != nullptr ? *stored : ReportRow{operation.key};
  bool is_changed = remove_report(request.acknowledged_loss_id, reports.sender_loss);
  // A verdict that differs is found again if the reply was lost.
  const auto is_pending = [&](const StreamRange& range) {
    return reports.sender_loss &&
           std::ranges::any_of(reports.sender_loss->lost_ranges, [&](const StreamRange& other) {
             return other.stream_id == range.stream_id && other.sequences == range.sequences;
           });
  };
  std::erase_if(lost_ranges, [&](const StreamRange& range) {
    return range.stream_id != StreamId() && is_pending(range);
  });
  if (!std::ranges::all_of(lost_ranges, is_pending)) {
    const RollbackReport loss{operation.random_id, std::move(lost_ranges)};
    merge_report(loss, reports.sender_loss);
    merge_report(loss, reports.receiver_loss);
    is_changed = true;
  }
  if (request.outbox_behind && request.outbox_behind->id != connection.outbox_behind_id) {
    connection.outbox_behind_id = request.outbox_behind->id;
    merge_report(*request.outbox_behind, reports.outbox_behind);
    is_changed = true;
  }
  if (is_changed) {
    store_reports(reports, cached_reports);
  }
  result.receipts_lost = std::move(reports.sender_loss);
  if (auto& loss = result.receipts_lost;
      loss && encode_rollback_report(*loss).size() > kMaxSenderLossSize) {
    loss->lost_ranges = widen_ranges(loss->lost_ranges, kMaxAttachStreams);
  }
  result.pending_reports = {operation.key, std::move(reports.receiver_loss),
                            std::move(reports.outbox_behind)};
}

Result<std::vector<PendingReports>> store_acknowledgements(
    ReceiptStore& store, std::span<const ReportAcknowledgement> acknowledgements) {
  const Status status = run_transaction(store, TransactionKind::write,
                                        [&](ReceiptTransaction& /*transaction*/, RowCache& cache) {
                                          return acknowledge_reports(cache, acknowledgements);
                                        });
  return status ? Result(std::vector<PendingReports>()) : status.error();
}

Result<std::vector<PendingReports>> exchange_reports(
    ReceiptStore& store, std::span<const ReportAcknowledgement> acknowledgements) {
  std::vector<PendingReports> pending;
  const Status status = run_transaction(
      store, acknowledgements.empty() ? TransactionKind::read : TransactionKind::write,
      [&](ReceiptTransaction& transaction, RowCache& cache) -> Status {
        if (Status acknowledged = acknowledge_reports(cache, acknowledgements); !acknowledged) {
          return acknowledged;
        }
        const RowRange range =
            make_prefix_range({static_cast<char>(RowKind::report)}, kMaxReportRowCount);
        const auto rows = list_ranges(transaction, {&range, 1});
        if (!rows) {
          return rows.error();
        }
        for (const StoredRow& row : rows->front()) {
          CachedRow& cached = cache.add_row(row);
          const auto* reports = cached.find_content<ReportRow>();
          if (cached.is_damaged) {
            pending.push_back({.is_damaged = true});
          } else if (reports != nullptr && (reports->receiver_loss || reports->outbox_behind)) {
            pending.push_back({reports->key, reports->receiver_loss, reports->outbox_behind});
          }
        }
        return {};
      });
  return status ? Result(std::move(pending)) : status.error();
}

}  // namespace pullwire
