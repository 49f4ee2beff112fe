// Groups the outbox records of all connections into batches.
#pragma once

#include <vector>

#include "base/time.hpp"
#include "store/outbox_store.hpp"

namespace pullwire {

class OutboxWriter {
 public:
  struct Batch {
    std::vector<OutboxRecord> records;
    /// The connection of each record.
    std::vector<std::uint32_t> connection_indexes;
  };

  /// An acknowledgement waits briefly for another record, which saves a sync per message.
  void add_record(Instant now, std::uint32_t connection_index, OutboxRecord record);

  std::span<const OutboxRecord> take_batch(Instant now);
  /// Returns the batch that was out.
  Batch finish_batch();
  void fail_batch(Instant now);

  /// Returns when a batch becomes due, if that is after `now`.
  Instant get_deadline(Instant now) const;
  bool has_records() const { return !next_.records.empty() || !current_.records.empty(); }
  /// Returns whether a failed write may have left this message on the disk.
  bool was_attempted(std::uint32_t connection_index, std::uint64_t sequence) const;
  /// Drops the messages that no batch has had, and makes all other records due from now on.
  void close();

 private:
  Batch next_;
  /// The batch that is out, or that failed and must come again.
  Batch current_;
  bool is_batch_out_ = false;
  bool is_closed_ = false;
  Instant due_time_ = kNever;
  Instant retry_time_;
};

}  // namespace pullwire
