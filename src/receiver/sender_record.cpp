#include "receiver/sender_record.hpp"

#include <fmt/core.h>

#include <iterator>
#include <sstream>

namespace pullwire {
namespace {

/// Returns the first and the last of `verdicts`. An eviction deletes a stream's lowest receipts,
/// and a fenced receiver may write one of them again.
std::string encode_witnesses(const IntervalSet& verdicts) {
  return verdicts.empty() ? ""
                          : fmt::format("{} {}", verdicts.front().begin, verdicts.back().end - 1);
}

bool contains_witnesses(const IntervalSet& verdicts, const std::string& text) {
  std::istringstream input(text);
  return std::all_of(std::istream_iterator<std::uint64_t>(input), {},
                     [&](std::uint64_t witness) { return verdicts.contains(witness); });
}

}  // namespace

void StreamRecord::load_receipt(const Receipt& receipt, const IntervalSet& stored_verdicts) {
  ++loaded_count;
  has_loaded_verdict = !stored_verdicts.empty();
  if (receipt.sequences.end == 0) {
    // One receiver may write a renewal after another has evicted the stream.
    const bool is_valid =
        receipt.tag && contains_witnesses(stored_verdicts, receipt.rejection_reason);
    renewal = std::max(renewal.value_or(Renewal()),
                       {receipt.stream_index, is_valid ? *receipt.tag : kMaxCounter});
    return;
  }
  // Two receivers that share a store may have numbered the stream differently.
  index = std::max(index, receipt.stream_index);
  receipts.add_receipt(receipt);
  decided.insert(receipt.sequences);
}

Receipt StreamRecord::make_receipt(SequenceRange range, Verdict verdict) const {
  return {sender->identity->name, id, index, range, verdict};
}

ReceiptCompaction StreamRecord::make_compaction(std::uint64_t below) {
  const std::string& name = sender->identity->name;
  ReceiptCompaction compaction{name, id, below, receipts.summarize(make_receipt(), below)};
  if (renewal) {
    // A former owner may remember evicted verdicts, which lie below the trusted sequence.
    const IntervalSet verdicts =
        receipts.list_verdicts().intersect({renewal->trusted_sequence, kMaxCounter});
    compaction.summary.push_back({name,
                                  id,
                                  renewal->index,
                                  {0, 0},
                                  Verdict::forgotten,
                                  renewal->trusted_sequence,
                                  0,
                                  encode_witnesses(verdicts)});
  }
  return compaction;
}

}  // namespace pullwire
