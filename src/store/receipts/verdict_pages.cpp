#include "store/receipts/verdict_pages.hpp"

#include <array>
#include <ranges>

#include "store/receipts/fingerprint_pages.hpp"

namespace pullwire {

void trim_receipts(RowCache* page_cache, const StreamId& stream_id, CachedRow& cached,
                   const IntervalSet& synced) {
  StreamReceipts& receipts = std::get<StreamRow>(cached.content).receipts;
  std::vector<OutcomeRun> runs;
  cached.is_changed |= receipts.trim_rejections(synced, page_cache != nullptr ? &runs : nullptr);
  receipts.trim_tags();
  trim_fingerprints(page_cache, stream_id, cached);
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

Result<PagedVerdicts> read_verdict_pages(ReceiptTransaction& transaction, const StreamId& stream_id,
                                         const StreamReceipts& receipts,
                                         const IntervalSet& sequences, std::size_t max_run_count) {
  IntervalSet forgotten;
  for (const OutcomeRun& run : receipts.runs) {
    if (run.verdict == Verdict::forgotten) {
      forgotten.insert(run.sequences);
    }
  }
  forgotten = forgotten.subtract(forgotten.subtract(sequences));
  if (forgotten.empty() || max_run_count == 0) {
    return PagedVerdicts{.deferred_sequences = std::move(forgotten)};
  }
  const std::string last_key = make_verdict_key(stream_id, forgotten.back().end);
  const auto rows = list_ranges(
      transaction, std::array{RowRange{make_verdict_key(stream_id, forgotten.front().begin + 1),
                                       last_key, max_run_count},
                              RowRange{last_key, make_verdict_page_range(stream_id).end, 1}});
  if (!rows) {
    return rows.error();
  }
  PagedVerdicts result;
  std::size_t run_count = 0;
  for (const StoredRow& row : std::views::join(*rows)) {
    if (const std::optional<RowContent> content = decode_row(row.key, row)) {
      for (const OutcomeRun& run : std::get<VerdictPageRow>(*content).runs) {
        result.verdicts.add_run(run);
        ++run_count;
      }
    } else {
      ++run_count;
    }
    if (run_count >= max_run_count) {
      forgotten.erase({0, get_key_end_sequence(row.key)});
      result.deferred_sequences = std::move(forgotten);
      break;
    }
  }
  return result;
}

}  // namespace pullwire
