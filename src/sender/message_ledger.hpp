// The life of one connection's messages: acceptance, storage, outcome and acknowledgement.
#pragma once

#include "sender/send_queue.hpp"
#include "sender/sender_context.hpp"
#include "wire/attach.hpp"

namespace pullwire {

/// With a durable outbox, a message is synced before it is sent and an outcome before it is
/// reported, so that no restart can give a message a second outcome.
class MessageLedger {
 public:
  MessageLedger(Instant now, SenderContext& context, std::uint32_t connection_index,
                const ConnectionConfig& config, RecoveredConnection recovered);

  SendQueue& get_queue() { return queue_; }
  const SendQueue& get_queue() const { return queue_; }
  const RecoveredState& get_recovered_state() const { return recovered_state_; }
  const std::optional<UniqueId>& get_store_id() const { return store_id_; }

  Status check_capacity(std::uint64_t size);
  Result<MessageId> submit_message(Instant now, SharedPayload payload, const SendOptions& options);
  void apply_outcomes(Instant now, const OutcomeRun& run);
  void acknowledge_outcome(Instant now, std::uint64_t sequence);
  void handle_committed_record(const OutboxRecord& record);
  /// Reports the messages that `handle_committed_record` found stored since the last call.
  void report_stored_messages();

  /// Sets the streams and confirmed sequences of `request`.
  void fill_positions(AttachRequest& request) const;
  void apply_attach_reply(Instant now, const AttachReply& reply);
  /// Gives an outcome to each message that a durable outbox does not keep.
  void close();

  ConnectionStatistics get_statistics(Instant now) const;

 private:
  MessageId get_message_id(std::uint64_t sequence) const;
  bool has_room_for(std::uint64_t size) const;
  void report_outcome(const StoredOutcome& outcome);
  void complete_message(const StoredOutcome& outcome);
  void signal_writable();
  /// Flags what was accepted until `time` and is on the disk, from which a copy may have sent it.
  void flag_copyable_messages(Instant time);

  SenderContext& context_;
  std::uint32_t connection_index_;
  std::string name_;
  std::uint64_t send_buffer_;
  std::uint64_t receiver_size_limit_ = kMessageSizeLimit;
  SendQueue queue_;
  /// Oldest first; the last takes new messages.
  std::vector<StreamStart> streams_;
  std::optional<UniqueId> store_id_;
  RecoveredState recovered_state_;
  IntervalSet unacknowledged_;
  std::uint64_t buffered_bytes_ = 0;
  /// The size of the smallest message refused since the last `writable` event.
  std::optional<std::uint64_t> blocked_size_;
  std::uint64_t reported_stored_sequence_ = 0;
  ConnectionStatistics statistics_;
};

}  // namespace pullwire
