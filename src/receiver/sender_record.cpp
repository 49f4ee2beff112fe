#include "receiver/sender_record.hpp"

#include <charconv>

namespace pullwire {

void StreamRecord::load_receipt(const Receipt& receipt, const IntervalSet& stored_verdicts) {
  ++loaded_count;
  has_loaded_verdict = !stored_verdicts.empty();
  if (receipt.sequences.end == 0) {
    // A fenced receiver may write a renewal after its successor has evicted the stream.
    const std::string& text = receipt.rejection_reason;
    std::uint64_t witness = kMaxCounter;
    std::from_chars(text.data(), text.data() + text.size(), witness);
    const bool is_valid = receipt.tag && (text.empty() || stored_verdicts.contains(witness));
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
    const std::optional<std::uint64_t> witness = receipts.find_last_verdict();
    compaction.summary.push_back(
        {name,
         id,
         renewal->index,
         {0, 0},
         Verdict::forgotten,
         renewal->trusted_sequence,
         0,
         witness >= renewal->trusted_sequence ? std::to_string(*witness) : ""});
  }
  return compaction;
}

}  // namespace pullwire
