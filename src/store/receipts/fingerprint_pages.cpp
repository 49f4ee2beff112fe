#include "store/receipts/fingerprint_pages.hpp"

#include <array>

namespace pullwire {

void trim_fingerprints(RowCache* page_cache, const StreamId& stream_id, CachedRow& cached) {
  auto& row = std::get<StreamRow>(cached.content);
  const StreamReceipts& receipts = row.receipts;
  if (receipts.runs.empty() || receipts.runs.front().verdict != Verdict::forgotten ||
      receipts.runs.front().sequences.begin > receipts.first_sequence) {
    return;
  }
  FingerprintChain removed = row.fingerprints.trim_runs(receipts.runs.front().sequences.end);
  cached.is_changed |= !removed.entries.empty();
  if (page_cache != nullptr && !removed.entries.empty()) {
    std::string key = make_fingerprint_key(stream_id, removed.entries.back().sequence + 1);
    page_cache->create_row(std::move(key), FingerprintPageRow{std::move(removed)});
  }
}

RowRange make_fingerprint_page_range(const StreamId& stream_id) {
  return {make_fingerprint_key(stream_id, 0), make_fingerprint_key(stream_id, UINT64_MAX),
          INT32_MAX};
}

Result<FingerprintChain> read_fingerprint_pages(ReceiptTransaction& transaction,
                                                const StreamId& stream_id,
                                                const FingerprintChain& chain,
                                                std::uint64_t first_sequence) {
  if (first_sequence >= chain.get_trimmed_end()) {
    return chain;
  }
  // A page has about 32 entries, and a run without samples has at most two.
  constexpr std::size_t kMaxPageCount = kMaxFingerprintRangeCount / 16;
  const auto rows = list_ranges(
      transaction, std::array{RowRange{make_fingerprint_key(stream_id, first_sequence + 1),
                                       make_fingerprint_page_range(stream_id).end, kMaxPageCount}});
  if (!rows) {
    return rows.error();
  }
  FingerprintChain result;
  for (const StoredRow& row : rows->front()) {
    if (const std::optional<RowContent> content = decode_row(row.key, row)) {
      result.append_chain(std::get<FingerprintPageRow>(*content).fingerprints);
    }
  }
  result.append_chain(chain);
  return result;
}

}  // namespace pullwire
