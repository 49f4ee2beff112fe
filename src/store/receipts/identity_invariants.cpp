#include "store/receipts/identity_invariants.hpp"

#include "base/check.hpp"

namespace pullwire {

void check_listed_stream(const StreamRow& row, const ConnectionKey& key,
                         const IntervalSet& confirmed) {
  PW_CHECK(row.sender_name.empty() || row.sender_name == key.sender_name);
  PW_CHECK(row.outbox_name == key.outbox_name);
  PW_CHECK(confirmed.subtract(row.receipts.list_settled()).empty());
}

void check_stream_order(const StreamRow& row, SequenceRange listed_sequences,
                        std::uint64_t max_unlisted_index) {
  PW_CHECK(row.index >= max_unlisted_index ||
           row.receipts.find_unsettled(listed_sequences.begin) >= listed_sequences.end);
}

void check_start_fence(const ConnectionRow& row, const UniqueId& instance_id) {
  PW_CHECK(row.instance_id == instance_id || row.drained_sequences);
}

void check_verdict_summary(const VerdictSummary& summary) {
  PW_CHECK(summary.refused.size() + summary.unknown.size() <= kMaxSummaryRangeCount);
  PW_CHECK(summary.refused.subtract(summary.unknown) == summary.refused);
}

}  // namespace pullwire
