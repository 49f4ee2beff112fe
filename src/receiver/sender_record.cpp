#include "receiver/sender_record.hpp"

namespace pullwire {

void StreamRecord::check_index(std::uint64_t known_index) {
  if (!renewal && known_index < sender->horizon.end_index) {
    renewal = {known_index, kMaxCounter};
  }
}

void StreamRecord::load_receipt(const Receipt& receipt) {
  ++loaded_count;
  if (receipt.sequences.end == 0) {
    renewal = std::max(renewal.value_or(Renewal()),
                       {receipt.stream_index, receipt.tag.value_or(kMaxCounter)});
    return;
  }
  check_index(receipt.stream_index);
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
    compaction.summary.push_back(
        {name, id, renewal->index, {0, 0}, Verdict::forgotten, renewal->trusted_sequence});
  }
  return compaction;
}

}  // namespace pullwire
