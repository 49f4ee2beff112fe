// Groups a shard's receipts into batches for the store, and keeps the store compact.
#pragma once

#include <functional>

#include "receiver/receiver_shard.hpp"
#include "receiver/sender_record.hpp"

namespace pullwire {

class ReceiptWriter {
 public:
  /// Called for each receipt once it is in the store.
  using Listener = std::function<void(StreamRecord&, const Receipt&)>;
  ReceiptWriter(bool is_store_durable, Listener listener);

  /// Queues `receipt`, whose sequences must have no verdict yet or be restored ones.
  /// `memory_charge` is returned by `finish_batch` with it.
  void add_receipt(StreamRecord& stream, Receipt receipt, std::uint64_t memory_charge = 0);
  /// Takes a receipt that is already in the store.
  void add_stored_receipt(StreamRecord& stream, const Receipt& receipt);
  void add_compaction(ReceiptCompaction compaction) {
    next_.contents.compactions.push_back(std::move(compaction));
  }

  /// Counts the compactions of `sender_name` that wait behind the batch that is out.
  std::size_t count_compactions(const std::string& sender_name) const {
    return static_cast<std::size_t>(std::ranges::count(next_.contents.compactions, sender_name,
                                                       &ReceiptCompaction::sender_name));
  }

  const ReceiptBatch* take_batch(Instant now);
  /// Returns the memory charges of the batch that was out.
  std::uint64_t finish_batch();
  void fail_batch(Instant now);
  /// Removes the compactions from the batch that failed, and returns them.
  std::vector<ReceiptCompaction> take_failed_compactions() {
    return std::exchange(current_.contents.compactions, {});
  }

  /// Returns when a failed batch is due again, if that is after `now`.
  Instant get_deadline(Instant now) const;
  bool empty() const { return current_.empty() && next_.empty(); }

 private:
  struct Batch {
    ReceiptBatch contents;
    /// The stream of each receipt.
    std::vector<StreamRecord*> streams;
    std::uint64_t memory_charge = 0;

    bool empty() const { return streams.empty() && contents.compactions.empty(); }
  };

  std::size_t receipts_per_compaction_;
  Listener listener_;
  Batch next_;
  /// The batch that is out, or that failed and must come again.
  Batch current_;
  bool is_batch_out_ = false;
  Instant retry_time_ = Instant::min();
};

}  // namespace pullwire
