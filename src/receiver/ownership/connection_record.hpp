// One ownership of a connection: its complete messages, until their receipts are stored.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "pullwire/audit.hpp"
#include "receiver/delivery/cancellation_handler.hpp"
#include "receiver/delivery/eviction_tracker.hpp"
#include "receiver/ownership/check_gap_tracker.hpp"
#include "receiver/ownership/ownership_retention.hpp"
#include "receiver/receipts/pending_receipts.hpp"
#include "receiver/receipts/pending_tags.hpp"
#include "store/receipts/watch_ownerships.hpp"

namespace pullwire {

class PeerIdentity;
class ReceiverConnection;
struct SenderRecord;
struct ShardContext;

/// What the attach that began or continued the ownership left for the next one.
struct AttachState {
  UniqueId instance_id;
  std::uint64_t attach_number = 0;
  /// The token that the instance presented before it was given this one, and what it was told. An
  /// instance that presents that token again has lost the reply.
  struct Succession {
    std::optional<UniqueId> owner_token;
    std::optional<IntervalSet> drained_sequences;
    std::optional<Instant> exclusive_since;
    bool follows_unanswered_attach = false;
  };
  std::optional<Succession> succession;
  /// Since when the attached instance has been asked to answer, because another one attaches.
  std::optional<Instant> probe_time;
  /// The latest contest mark in the store, and when this receiver first read it.
  std::optional<std::pair<UniqueId, Instant>> contest;
  /// The state that preceded the latest read of the connection's row, if that had no mark.
  std::optional<ContestState> uncontested_state;
  /// The `CheckOperation::stored_ranges` of the latest comparison.
  std::vector<StreamRange> compared_ranges;
  /// Whether an attach of the connection waits or is at the store.
  bool is_pending = false;
  /// The ownership before this one, if only a clean restart of the store has ended it.
  std::optional<Ownership> restarted_ownership;
  OwnershipRetention retention;
  CheckGapTracker check_gaps;
};

/// Deliveries share its ownership, so it may be destroyed on any thread, and after its shard.
class ConnectionRecord : public std::enable_shared_from_this<ConnectionRecord> {
 public:
  ConnectionRecord(ShardContext& context, SenderRecord& sender, const ConnectionKey& key,
                   const Ownership& ownership);

  DeliverySource& get_source() { return source_; }
  SenderRecord& get_sender() const { return sender_; }
  AttachState& get_attach_state() { return attach_state_; }
  PendingTags& get_tags() { return tags_; }
  /// Null while no sender is attached.
  ReceiverConnection* get_connection() const { return connection_; }
  void set_connection(ReceiverConnection* connection) {
    connection_ = connection;
    is_drain_requested_ = false;
    transfer_nonce_ = 0;
  }
  void set_completed_sequence(std::uint64_t sequence) { completed_sequence_ = sequence; }
  /// See StreamWrite::synced_sequences.
  void write_synced_sequences(const IntervalSet& sequences) {
    streams_.set_synced_sequences(sequences);
    schedule_write();
  }
  void detach_sender(Instant now, const Error& error, const DrainNotice& notice = {});

  /// Drops the messages that the next connection must pull again. None may be dropped between
  /// `adopt_streams` and `set_connection`, because that connection would take it for received.
  void prepare_attach(Instant now);
  /// Takes the streams of an accepted attach and the store's `outcomes`, to which it adds those
  /// stored since the attach began. Returns the sequences not to hand over, or nothing if the store
  /// was rolled back.
  std::optional<IntervalSet> adopt_streams(const AttachRequest& request,
                                           std::vector<OutcomeRun>& outcomes);
  /// While a sender is attached, stores the FencedVerdicts of `AttachState::restarted_ownership`.
  void adopt_fenced_verdicts(Instant now);
  /// Call `drop_queue` first.
  std::optional<UnlistedMessage> find_unlisted_message(const AttachRequest& request) const;
  bool has_stream(const StreamId& id) const { return streams_.get_streams().contains(id); }
  bool has_outstanding_messages() const { return streams_.has_outstanding_messages(); }
  const StreamTable& get_stream_table() const { return streams_; }
  std::size_t count_streams() const { return streams_.get_streams().size(); }

  /// Queues the complete message `sequence` for the application.
  void add_delivery(std::uint64_t sequence, std::unique_ptr<Delivery> delivery);
  /// Adds the library's own `rejection`, or `forgotten` if the message may have had an effect.
  void refuse_message(OutcomeRun rejection, std::uint64_t tag, std::uint64_t size, bool may_repeat,
                      bool may_be_ordered = true);
  /// Adds `record` of a message that is not queued to the audit log, with its names and id.
  void audit_unqueued_message(std::uint64_t sequence, AuditRecord record);
  /// Gives a verdict to those of the frame's messages that have none. One that the application
  /// holds gets it only if it is released.
  void cancel_messages(Instant now, const CancelFrame& frame);
  /// Takes back a delivery of this record.
  void settle_delivery(Instant now, std::unique_ptr<Delivery> delivery);

  /// Drops the messages that are queued or delayed. An attached sender sends them again.
  void drop_queue(Instant now);
  /// Does that, and drops what the application releases of the messages that it holds.
  void revoke_messages(Instant now);
  /// Drops `removed`, which were the last of its messages in the queue, and what was to follow.
  void drop_queue_end(Instant now, DeliveryList removed);
  /// Another program has started. No ordered message is handed over until `observe_sender` shows
  /// that the sender still runs; if it is detached or stays silent, its messages are revoked.
  void handle_possible_successor(Instant now);
  void observe_sender(Instant send_time);
  /// Notes a certificate under which messages may arrive. If `verify` finds that it is no longer
  /// trusted, they are revoked.
  void add_identity(Instant now, std::shared_ptr<const PeerIdentity> identity);
  void verify_identities(Instant now, const std::function<Status(const PeerIdentity&)>& verify);
  /// Frees a delivery that the queue has evicted. `run_timers` pulls it again when it is due.
  void evict_delivery(std::unique_ptr<Delivery> delivery);
  /// Whether nothing is admitted, because the sender has asked for a drain or waits for the
  /// application to acknowledge EventKind::receipts_lost.
  bool is_held() const { return is_held_ || is_drain_requested_; }
  bool is_drain_requested() const { return is_drain_requested_; }
  bool has_loss_report() const { return is_held_; }
  void set_held(bool is_held);
  bool has_waiting_unordered() const;
  /// Returns whether the waits of its messages may all be due to released ones.
  bool waits_for_retry(Instant now) const;
  /// Call it when the sender detaches, since no later write may follow to trim its streams.
  void trim_streams();
  /// Also drains an ownership that has neither a sender nor a message, unless it is retained.
  void run_timers(Instant now);

  /// While it is set nothing is handed over, and the drain begins once nothing is outstanding.
  void set_drain_request(Instant now, bool is_requested, std::uint32_t transfer_nonce);
  /// Ends the ownership with a drain record. Nothing may be queued, or be queued again.
  void begin_drain();
  /// Whether it has neither ended nor begun its drain.
  bool is_active() const { return state_ == State::active; }
  /// Returns whether `run_timers` has nothing to do before the next input or the end of a
  /// retention.
  bool is_idle();
  bool has_ended() const { return state_ == State::ended; }
  /// Follows the loss or the end of the ownership.
  void handle_end(Instant now, const DrainNotice& notice = {});

  /// Takes an ownership check that began at `start_time` and has found this ownership.
  void handle_check(Instant now, Instant start_time, bool is_contested);
  /// Flags the messages that the sender has accepted by `now`. See CheckGapTracker.
  void record_check_gap(Instant now);
  void refute_contest(const UniqueId& mark);
  /// Whether a write is due or in flight.
  bool is_writing() const { return receipts_.is_writing(); }
  WriteOperation take_write(Instant now);
  void finish_write(Instant now, const WriteOperation& operation, WriteResult& result);
  /// Frees the deliveries that wait for a lookup. Each keeps this object alive.
  void discard_lookups() { receipts_.discard_lookups(); }

 private:
  enum class State : std::uint8_t { active, draining, ended };
  struct AuditFields {
    std::uint64_t tag = 0;
    std::uint64_t size = 0;
    std::uint32_t delivery_count = 0;
    Instant queue_time;
  };

  /// Stores a verdict for a message that is not queued.
  void add_verdict(OutcomeRun run, std::optional<std::uint64_t> tag = std::nullopt,
                   bool may_be_ordered = true);
  void add_entry(StreamRecord& stream, OutcomeRun run, std::optional<std::uint64_t> tag);
  void schedule_write();
  /// Holds back the later ordered messages until the due write has stored the verdict of `id`.
  /// Until then, another receiver can still apply that message. `ticket` is its own, or 0 if
  /// unknown.
  void block_successors(const MessageId& id, std::uint64_t ticket = 0);
  void keep_fenced_write(Instant now, const StreamWrite& write);
  bool follows_check_gap(Instant now, std::uint64_t sequence) const;
  void cancel_queued_deliveries(Instant now);
  void cancel_delivery(Instant now, std::unique_ptr<Delivery> delivery);
  void begin_requested_drain();
  /// Call it after a write with `WriteOperation::is_transfer` has succeeded.
  DrainNotice make_drain_notice() const;
  /// Acts on `DeliverySource::successor_time`.
  void check_replaced_sender(Instant now);
  void report_outcome(Instant now, StreamRecord& stream, OutcomeRun run);
  /// Returns whether a message that was handed over before `delivery` has yet to arrive again.
  bool follows_dropped_message(const Delivery& delivery) const;
  void pull_due_messages(Instant now);
  void pull_messages(Instant now, const IntervalSet& sequences);
  /// Frees `removed`, and pulls those and the evicted messages again.
  void pull_evicted_messages(Instant now, DeliveryList removed);
  /// Appends the messages that are ordered behind an evicted one to `removed`. A pull must follow.
  void remove_evicted_successors(DeliveryList& removed);
  /// For a released delivery that has no verdict in the store.
  void finish_release(Instant now, std::unique_ptr<Delivery> delivery);
  /// Drops a released ordered message, and the queued ones that are ordered behind it.
  void drop_with_successors(Instant now, std::unique_ptr<Delivery> delivery);
  /// Returns the message to its sender's care.
  void discard_delivery(std::unique_ptr<Delivery> delivery);
  /// `kept_charge` bytes of its memory stay reserved.
  void free_delivery(std::unique_ptr<Delivery> delivery, std::uint64_t kept_charge = 0);

  ShardContext& context_;
  SenderRecord& sender_;
  DeliverySource source_;
  State state_ = State::active;
  bool is_held_ = false;
  bool is_drain_requested_ = false;
  /// Of the attached sender's drain request, and when it first arrived.
  std::uint32_t transfer_nonce_ = 0;
  Instant transfer_nonce_time_;
  ReceiverConnection* connection_ = nullptr;
  AttachState attach_state_;
  std::vector<std::shared_ptr<const PeerIdentity>> identities_;

  StreamTable streams_{*this};
  PendingReceipts receipts_{streams_};
  PendingTags tags_;
  EvictionTracker evictions_;
  CancellationHandler cancellations_{source_};
  /// Stored while an attach was pending, so that its read of the store may lack them.
  std::vector<StoredRun> recent_outcomes_;
  /// The messages that the application has had, and that were dropped without a verdict.
  std::map<MessageId, RetryState> dropped_;
  /// With an audit log, what the record of a cancellation needs of each discarded delivery.
  std::map<MessageId, AuditFields> discarded_audit_fields_;
  /// The deliveries that are in memory.
  std::uint64_t delivery_count_ = 0;
  /// `DeliverySource::delayed_count` and `retry_time` at the latest `run_timers`, and when they
  /// last changed or covered every delivery.
  std::pair<std::uint64_t, Instant> retry_sample_;
  Instant retry_activity_time_;
  /// Whether a message has arrived since that sample changed.
  bool has_new_delivery_ = false;

  /// The sender has durable outcomes below this.
  std::uint64_t completed_sequence_ = 0;
};

}  // namespace pullwire
