// What a receiver knows of one sender name, across its sessions.
#pragma once

#include <map>
#include <memory>

#include "pullwire/receiver.hpp"
#include "receiver/delivery.hpp"
#include "receiver/sender_limits.hpp"
#include "receiver/stream_receipts.hpp"

namespace pullwire {

class ReceiverConnection;
class ReceiverSession;
struct SenderRecord;

/// Says that a stream was still attached when its name had reached `index`. The store has it as a
/// receipt with an empty range. It is void once the eviction horizon has passed `index`, or if the
/// store lacks the first or the last verdict that it had then.
struct Renewal {
  std::uint64_t index = 0;
  /// See StreamRecord.
  std::uint64_t trusted_sequence = 0;
  auto operator<=>(const Renewal&) const = default;
};

struct StreamRecord {
  SenderRecord* sender = nullptr;
  StreamId id;
  /// Orders the streams of the name by their first attach.
  std::uint64_t index = 0;
  std::optional<Renewal> renewal;
  /// No receipt at or above this sequence has been evicted. Set by each attach.
  std::uint64_t trusted_sequence = 0;
  /// What the store has.
  StreamReceipts receipts;
  /// The sequences that have a verdict, stored or not.
  IntervalSet decided;
  /// The sequences in the delivery queue or with the application.
  IntervalSet handed;
  /// Confirmed sequences that the store had lost: those still to be written back, and those that
  /// the sender may not have heard about.
  IntervalSet unrestored;
  IntervalSet unreported;

  /// The connection that may send its messages, and the instances that lost it to a copy.
  ReceiverConnection* owner = nullptr;
  std::vector<UniqueId> superseded_instances;
  /// As the latest attach has listed them. Lower ones belong to earlier streams.
  SequenceRange sequences;
  /// The sender has durable outcomes below this.
  std::uint64_t completed_sequence = 0;

  std::size_t uncompacted_count = 0;
  /// The receipts that an attach found in the store.
  std::size_t loaded_count = 0;
  /// Whether one of them has a verdict. `receipts` may also have those that were evicted elsewhere.
  bool has_loaded_verdict = false;
  /// Whether its receipts were merged since a session last had it.
  bool is_archived = false;
  /// Receipts that are not yet stored.
  std::size_t unstored_count = 0;
  /// The position of its latest receipt in the batch being collected, if it is there.
  std::size_t batch_position = 0;

  bool is_in_use() const {
    return owner != nullptr || !handed.empty() || unstored_count != 0 || !unrestored.empty();
  }
  std::size_t count_entries() const {
    return std::max(receipts.count_entries(), decided.size()) + unstored_count;
  }
  std::uint64_t get_use_index() const { return std::max(index, renewal ? renewal->index : 0); }
  bool has_messages() const { return !decided.empty() || !handed.empty(); }
  bool has_handover() const { return !handed.empty() || has_loaded_verdict; }
  /// Takes a receipt that an attach has read from the store. `stored_verdicts` are the stream's
  /// consumed and rejected sequences in that read.
  void load_receipt(const Receipt& receipt, const IntervalSet& stored_verdicts);
  /// Returns a receipt with only the names set.
  Receipt make_receipt(SequenceRange range = {}, Verdict verdict = Verdict::consumed) const;
  /// See StreamReceipts::summarize.
  ReceiptCompaction make_compaction(std::uint64_t below);
};

/// What is left of the streams that were evicted.
struct EvictionHorizon {
  /// None of them had a verdict at or above this sequence.
  std::uint64_t end_sequence = 0;
  /// Their indexes and renewals were below this.
  std::uint64_t end_index = 0;
  /// None of their ids had a later start time.
  std::uint64_t start_tick = 0;
};

struct SenderRecord {
  std::shared_ptr<SenderIdentity> identity;
  SenderPolicy policy;
  std::map<StreamId, StreamRecord> streams;
  EvictionHorizon horizon;
  std::vector<ReceiverSession*> sessions;
  std::vector<ReceiverConnection*> connections;
  /// All memory that its messages hold, and the part for those not yet in the delivery queue.
  std::uint64_t reserved_bytes = 0;
  std::uint64_t incomplete_bytes = 0;
  /// Set until the application acknowledges EventKind::receipts_lost.
  bool is_held = false;
  /// While set, a former owner's lease may still run; it has ended kTakeoverDelay after
  /// `ownership_time`.
  bool is_taking_over = false;
  /// No other receiver has attached the name since this time.
  Instant ownership_time;
  /// Whether the application saw a message that was then dropped without a verdict.
  bool has_unsettled_handover = false;
  Instant active_time;

  /// Link credit that was granted, less what its arrivals have earned.
  DecayingSum unearned_credit{kCreditRecoveryTime};
  /// Set while it has more than kMaxEntryCount entries.
  bool has_excess_entries = false;
  /// Its entries are counted again at this time, or sooner after many frames.
  Instant entry_count_time = Instant::min();
  std::size_t uncounted_frame_count = 0;

  std::uint64_t consumed_count = 0;
  std::uint64_t rejected_count = 0;
  std::uint64_t consumed_bytes = 0;
  std::uint64_t reconnect_count = 0;
};

}  // namespace pullwire
