#include "store/verdict_pages.hpp"

#include <array>

namespace pullwire {
namespace {

/// An attach may have only this many outcome runs from pages, or its outcome log would overflow.
constexpr std::size_t kMaxRunCount = 2 * kMaxPendingMessages;

}  // namespace

void trim_receipts(RowCache* page_cache, const StreamId& stream_id, CachedRow& cached,
                   const IntervalSet& synced) {
  StreamReceipts& receipts = std::get<StreamRow>(cached.content).receipts;
  std::vector<OutcomeRun> runs;
  cached.is_changed |= receipts.trim_rejections(synced, page_cache != nullptr ? &runs : nullptr);
  receipts.trim_tags();
  if (page_cache == nullptr) {
    return;
  }
  // A page has consecutive sequences, and no sequence is trimmed twice. So pages do not overlap.
  VerdictPageRow page;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const std::uint64_t end = page.runs.emplace_back(runs[index]).sequences.end;
    if (index + 1 == runs.size() || runs[index + 1].sequences.begin != end) {
      page_cache->create_row(make_verdict_key(stream_id, end), std::exchange(page, {}));
    }
  }
}

RowRange make_verdict_page_range(const StreamId& stream_id) {
  return {make_verdict_key(stream_id, 0), make_verdict_key(stream_id, UINT64_MAX), INT32_MAX};
}

Result<StreamReceipts> read_verdict_pages(ReceiptTransaction& transaction,
                                          const StreamId& stream_id, const StreamReceipts& receipts,
                                          const IntervalSet& sequences) {
  IntervalSet forgotten;
  for (const OutcomeRun& run : receipts.runs) {
    if (run.verdict == Verdict::forgotten) {
      forgotten.insert(run.sequences);
    }
  }
  forgotten = forgotten.subtract(forgotten.subtract(sequences));
  StreamReceipts verdicts;
  if (forgotten.empty()) {
    return verdicts;
  }
  const std::string last_key = make_verdict_key(stream_id, forgotten.back().end);
  const auto rows = list_ranges(
      transaction, std::array{RowRange{make_verdict_key(stream_id, forgotten.front().begin + 1),
                                       last_key, kMaxRunCount},
                              RowRange{last_key, make_verdict_page_range(stream_id).end, 1}});
  if (!rows) {
    return rows.error();
  }
  for (const std::vector<StoredRow>& range_rows : *rows) {
    for (const StoredRow& row : range_rows) {
      const std::optional<RowContent> content = decode_row(row.key, row);
      if (content && verdicts.runs.size() < kMaxRunCount) {
        for (const OutcomeRun& run : std::get<VerdictPageRow>(*content).runs) {
          verdicts.add_run(run);
        }
      }
    }
  }
  return verdicts;
}

}  // namespace pullwire
