// Collects a connection's messages from their frames, and completes them in send order.
#pragma once

#include <map>

#include "receiver/session/partial_message.hpp"
#include "receiver/shard_context.hpp"
#include "store/receipts/fingerprint_chain.hpp"

namespace pullwire {

/// The fields are as in DataFrame.
struct MessageSize {
  std::uint32_t wire_size = 0;
  std::uint32_t saved_size = 0;

  std::uint32_t get_original_size() const { return wire_size + saved_size; }
  std::uint64_t get_charge() const { return get_memory_charge(get_original_size()); }
};

class Reassembly {
 public:
  /// `done` holds the sequences that must not be handed over: confirmed, settled or handed.
  Reassembly(ShardContext& context, ConnectionRecord& record, IntervalSet done);
  ~Reassembly() { discard_from(0); }
  Reassembly(const Reassembly&) = delete;
  Reassembly& operator=(const Reassembly&) = delete;

  const ConnectionRecord& get_record() const { return record_; }
  const ConnectionKey& get_key() const { return record_.get_source().key; }
  Priority get_priority() const { return record_.get_source().priority; }
  /// Every message below this is done or has its memory.
  std::uint64_t get_admitted_sequence() const { return admitted_sequence_; }
  /// Returns the charges of the incomplete messages, less what compression has saved.
  std::uint64_t get_incomplete_bytes() const { return incomplete_bytes_; }
  /// Returns the payload bytes of the incomplete messages that have not arrived.
  std::uint64_t get_missing_bytes() const { return missing_bytes_; }
  /// Returns the size of the oldest incomplete message, or 0.
  std::uint64_t get_oldest_size() const {
    return slots_.empty() ? 0 : slots_.begin()->second.delivery->get_stored_bytes().size();
  }
  /// Returns the sequence of that message.
  std::optional<std::uint64_t> find_oldest_partial() const {
    return slots_.empty() ? std::nullopt : std::optional(slots_.begin()->first);
  }
  /// Returns whether a missing message would hold back the ordered message `sequence`.
  bool has_gap_before(std::uint64_t sequence) const {
    return nonblocking_.find_absent(0) < sequence;
  }
  /// Returns the payload bytes that were new, in total.
  std::uint64_t get_received_bytes() const { return received_bytes_; }
  /// Returns whether a message beyond `get_admitted_sequence` holds memory.
  bool has_unordered_reservations() const;
  /// Returns the first `max_range_count` ranges from `sequence` on whose frames would be ignored.
  IntervalSet list_done_sequences(std::uint64_t sequence, std::size_t max_range_count) const;
  /// Returns whether bytes of the message have yet to arrive.
  bool is_incomplete(std::uint64_t sequence) {
    const auto slot = find_slot(sequence);
    return slot != slots_.end() ? !slot->second.contents.is_complete() : !done_.contains(sequence);
  }
  bool needs_admission(std::uint64_t sequence);

  /// Takes over the message's memory reservation. Requires `needs_admission(sequence)`.
  void admit_message(std::uint64_t sequence, MessageSize size, TransferClass transfer_class);
  /// Moves each message that will take longer than its class allows, at `rate` bytes per second,
  /// to its new class. `lead_bytes` of earlier messages do not count as a delay. Returns the first
  /// message whose new pool has no room while a request waits for the memory that it holds, or else
  /// the last one that is in excess of the slow pool.
  std::optional<std::uint64_t> reclassify_messages(double rate, std::uint64_t lead_bytes);
  /// Refuses a message that is too large whatever its headers. Requires
  /// `needs_admission(sequence)`.
  void reject_oversized(std::uint64_t sequence, std::uint32_t size, std::uint64_t tag,
                        MessageFingerprint fingerprint, bool may_repeat);
  /// Requires `!needs_admission(frame.sequence)`. Returns false if the frame contradicts
  /// earlier ones.
  [[nodiscard]] bool add_frame(Instant now, Instant sender_start_time, const DataFrame& frame);
  /// Like `add_frame`, for all of a message that has just been admitted. No missing message may
  /// hold it back.
  [[nodiscard]] bool restore_message(std::uint64_t sequence,
                                     const FencedMessages::Message& message);
  /// Returns false if `sequences` are of another history than earlier messages of this attach,
  /// because the sender's memory was reverted. The arguments are as for a FingerprintChain.
  bool check_history(SequenceRange sequences, MessageFingerprint fingerprint) {
    return history_.add_messages(sequences, fingerprint, false);
  }
  FingerprintChain& get_history() { return history_; }
  /// Delivers the messages that became complete while a drain was requested.
  void deliver_complete_messages();
  /// Drops what has arrived of cancelled messages, and takes them as done.
  void skip_messages(SequenceRange sequences);
  /// Drops the incomplete messages from `sequence` on, and returns their memory.
  void discard_from(std::uint64_t sequence);
  /// Takes complete messages as missing again. Call `discard_from` for the first one afterwards.
  void forget_messages(const IntervalSet& sequences);

 private:
  struct Slot {
    std::unique_ptr<Delivery> delivery;
    PartialMessage contents;
    TransferClass transfer_class;
    Instant first_frame_time = kNever;
  };
  using SlotMap = std::map<std::uint64_t, Slot>;

  SlotMap::iterator find_slot(std::uint64_t sequence);
  void discard_slot(SlotMap::iterator slot);
  void deliver_message(SlotMap::iterator slot);
  /// Takes the message of `slot` out of the incomplete bytes, and returns its memory charge.
  std::uint64_t remove_incomplete(const Slot& slot);
  /// Delivers the complete ordered messages that nothing holds back any more.
  void deliver_in_order();
  void advance_admitted_sequence();

  ShardContext& context_;
  ConnectionRecord& record_;
  SenderRecord& sender_;
  SlotMap slots_;
  /// Caches the result of `find_slot`.
  SlotMap::iterator recent_slot_ = slots_.end();
  /// The sender has compared the messages of earlier attaches itself.
  FingerprintChain history_;
  IntervalSet done_;
  /// `done_` and the unordered messages: those that hold back no ordered message.
  IntervalSet nonblocking_;
  std::uint64_t admitted_sequence_;
  std::uint64_t incomplete_bytes_ = 0;
  std::uint64_t missing_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace pullwire
