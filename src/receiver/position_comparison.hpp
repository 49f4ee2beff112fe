// Compares, at attach, what a sender says was confirmed with what the receipt store has.
#pragma once

#include "receiver/reassembly.hpp"
#include "wire/attach.hpp"

namespace pullwire {

struct PositionComparison {
  /// The request's streams.
  std::vector<SessionStream> streams;
  /// Confirmed ranges that the store lacks, and those that it lacked and the sender may not have
  /// heard about.
  std::vector<StreamRange> lost_ranges;
  std::vector<StreamRange> unreported_ranges;
  /// Not empty if the store has receipts for messages that the outbox does not know.
  std::vector<SettledTags> settled_tags;
};

/// Merges `stored` into `sender`, creates the request's streams and marks the lost ranges in them
/// as decided, unrestored and unreported.
PositionComparison compare_positions(SenderRecord& sender, const AttachRequest& request,
                                     const SenderReceipts& stored);

/// Queues receipts that mark the unrestored ranges as settled with a forgotten verdict. They hide
/// the loss from the next receiver of a durable store, so there they wait until the sender knows.
void restore_lost_ranges(SenderRecord& sender, ReceiptWriter& writer, bool is_store_durable);

}  // namespace pullwire
