#include "receiver/receipt_writer.hpp"

#include "base/storage_health.hpp"

namespace pullwire {
namespace {

/// A stream keeps up to this many unmerged receipts in the store. A compaction costs a durable
/// store a write, whereas each receipt costs an in-memory store about 200 bytes.
constexpr std::size_t kReceiptsPerDurableCompaction = 128;
constexpr std::size_t kReceiptsPerMemoryCompaction = 16;

}  // namespace

ReceiptWriter::ReceiptWriter(bool is_store_durable, Listener listener)
    : receipts_per_compaction_(is_store_durable ? kReceiptsPerDurableCompaction
                                                : kReceiptsPerMemoryCompaction),
      listener_(std::move(listener)) {}

void ReceiptWriter::add_receipt(StreamRecord& stream, Receipt receipt,
                                std::uint64_t memory_charge) {
  next_.memory_charge += memory_charge;
  stream.decided.insert(receipt.sequences);
  // Only the settled prefix may lose its inner tags by merging.
  if (receipt.verdict == Verdict::consumed && stream.batch_position < next_.streams.size() &&
      next_.streams[stream.batch_position] == &stream &&
      stream.decided.find_absent(0) >= receipt.sequences.end) {
    Receipt& previous = next_.contents.receipts[stream.batch_position];
    if (previous.verdict == Verdict::consumed &&
        previous.sequences.end == receipt.sequences.begin) {
      previous.sequences.end = receipt.sequences.end;
      previous.tag = receipt.tag;
      return;
    }
  }
  stream.batch_position = next_.streams.size();
  ++stream.unstored_count;
  next_.streams.push_back(&stream);
  next_.contents.receipts.push_back(std::move(receipt));
}

void ReceiptWriter::add_stored_receipt(StreamRecord& stream, const Receipt& receipt) {
  stream.decided.insert(receipt.sequences);
  stream.receipts.add_receipt(receipt);
  listener_(stream, receipt);
  if (++stream.uncompacted_count >= receipts_per_compaction_) {
    stream.uncompacted_count = 0;
    // The application may still claim a handed message from a snapshot that lacks its receipt.
    // Only the receipt's own key refuses that claim, so it must not be merged yet.
    const std::uint64_t below =
        std::min({stream.completed_sequence, stream.receipts.get_settled().find_absent(0),
                  stream.handed.empty() ? UINT64_MAX : stream.handed.front().begin});
    add_compaction(stream.make_compaction(below));
  }
}

const ReceiptBatch* ReceiptWriter::take_batch(Instant now) {
  if (is_batch_out_ || empty() || now < retry_time_) {
    return nullptr;
  }
  if (current_.empty()) {
    std::swap(current_, next_);
  }
  is_batch_out_ = true;
  return &current_.contents;
}

std::uint64_t ReceiptWriter::finish_batch() {
  for (std::size_t index = 0; index < current_.streams.size(); ++index) {
    --current_.streams[index]->unstored_count;
    add_stored_receipt(*current_.streams[index], current_.contents.receipts[index]);
  }
  current_.streams.clear();
  current_.contents.receipts.clear();
  current_.contents.compactions.clear();
  is_batch_out_ = false;
  return std::exchange(current_.memory_charge, 0);
}

void ReceiptWriter::fail_batch(Instant now) {
  is_batch_out_ = false;
  retry_time_ = now + kStorageRetryInterval;
}

Instant ReceiptWriter::get_deadline(Instant now) const {
  return retry_time_ > now ? retry_time_ : kNever;
}

}  // namespace pullwire
