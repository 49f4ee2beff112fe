#include "receiver/sender_record.hpp"

namespace pullwire {

void StreamRecord::load_receipt(const Receipt& receipt) {
  ++loaded_count;
  if (receipt.sequences.end == 0) {
    renewal_index = std::max(renewal_index.value_or(0), receipt.stream_index);
    return;
  }
  // Two receivers that share a store may have numbered the stream differently.
  index = std::max(index, receipt.stream_index);
  receipts.add_receipt(receipt);
  decided.insert(receipt.sequences);
}

Receipt StreamRecord::make_receipt(SequenceRange sequences, Verdict verdict) const {
  return {sender->identity->name, id, index, sequences, verdict};
}

ReceiptCompaction StreamRecord::make_compaction(std::uint64_t below) {
  const std::string& name = sender->identity->name;
  ReceiptCompaction compaction{name, id, below, receipts.summarize(make_receipt(), below)};
  if (renewal_index) {
    compaction.summary.push_back({name, id, *renewal_index, {0, 0}, Verdict::forgotten});
  }
  return compaction;
}

}  // namespace pullwire
