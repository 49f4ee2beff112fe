// The next write of one ownership, and the one that is in flight.
#pragma once

#include "receiver/delivery/delivery.hpp"
#include "receiver/receipts/stream_table.hpp"

namespace pullwire {

/// The verdicts themselves are in the StreamTable. One write may be in flight at a time.
class PendingReceipts {
 public:
  /// What waits for the end of a write.
  struct Waiters {
    /// Released messages whose receipts the application may have committed. At the end of the
    /// write, those for which the store has its verdict are settled as `committed`.
    DeliveryList lookups;
    /// Those of settled messages that block their successors.
    std::vector<std::uint64_t> blocker_tickets;
    /// The memory that the settled messages still count.
    std::uint64_t charge = 0;
  };
  struct FinishedWrite {
    Waiters waiters;
    /// The verdicts that stand for the write's entries and lookups. Empty if it was fenced.
    std::vector<StoredRun> outcomes;
    std::size_t entry_count = 0;
  };

  explicit PendingReceipts(StreamTable& streams) : streams_(streams) {}

  void add_lookup(std::unique_ptr<Delivery> delivery);
  /// For a settled message whose verdict was added to the streams. Returns the bytes of its memory
  /// that stay reserved until the verdict is stored.
  std::uint64_t add_settlement(const Delivery& delivery, std::size_t reply_size);
  /// The next write ends the block with `ticket`.
  void add_blocker(std::uint64_t ticket) { due_waiters_.blocker_tickets.push_back(ticket); }
  void refute_contest(const UniqueId& mark) { refuted_mark_ = mark; }
  /// Returns false if a write was already due.
  bool mark_due() { return !std::exchange(is_due_, true); }
  /// Whether a write is due or in flight.
  bool is_writing() const { return is_due_ || is_in_flight_; }

  /// The sender has durable outcomes below `completed_sequence`.
  WriteOperation take_write(const DeliverySource& source, std::uint64_t completed_sequence);
  FinishedWrite finish_write(const WriteOperation& operation, WriteResult& result);
  /// Frees the deliveries that wait for a lookup. Each keeps its ownership alive.
  void discard_lookups();

 private:
  StreamTable& streams_;
  bool is_due_ = false;
  bool is_in_flight_ = false;
  std::optional<UniqueId> refuted_mark_;
  Waiters due_waiters_;
  Waiters in_flight_waiters_;
};

}  // namespace pullwire
