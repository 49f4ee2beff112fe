// Keeps one connection attached: at its primary receiver if possible, and otherwise at a standby.
#pragma once

#include "sender/connection/failover_detector.hpp"
#include "sender/connection/group_store.hpp"
#include "sender/connection/interruption_tracker.hpp"
#include "sender/connection/member_list_observer.hpp"
#include "sender/connection/store_failover.hpp"
#include "sender/rollback/attach_history.hpp"

namespace pullwire {

/// The candidates of a lane.
struct Ranking {
  std::span<ReceiverEndpoint* const> get_active_endpoints() const {
    return std::span(endpoints).first(active_count);
  }

  /// The preferred one first.
  std::vector<ReceiverEndpoint*> endpoints;
  /// The candidates after this many are draining members and seeds.
  std::size_t active_count = 0;
};

/// What a connection does while another running copy of the outbox has a connection of its group.
enum class ContestRole : std::uint8_t {
  none,
  /// It attaches, and transmits no data.
  paused,
  /// It leaves its receiver to that copy, and starts no attach.
  yielding,
};

class SenderConnection {
 public:
  /// The messages of another connection below `end_sequence`.
  struct Predecessor {
    const MessageLedger* ledger = nullptr;
    std::uint64_t end_sequence = 0;
  };

  /// `endpoints` are those of `config.receivers`, and outlive the connection.
  SenderConnection(Instant now, SenderContext& context, std::uint32_t index,
                   const ConnectionConfig& config, RecoveredConnection recovered,
                   std::vector<ReceiverEndpoint*> endpoints);

  const std::string& get_name() const { return ledger_.get_name(); }
  MessageLedger& get_ledger() { return ledger_; }
  AttachHistory& get_history() { return history_; }
  const std::vector<ReceiverEndpoint*>& get_endpoints() const { return endpoints_; }
  /// Returns the endpoint of the attachment, or of the next one.
  ReceiverEndpoint& get_current_endpoint() const { return *endpoints_[receiver_index_]; }
  /// Returns whether it transmits to a working receiver and has no reason to leave it.
  /// `update_state` then neither depends on another endpoint nor changes one.
  bool is_steady() const {
    return is_transmitting() && count_return_targets() == 0 && !move_probe_.attachment &&
           failover_detector_.is_trusted() &&
           !get_current_endpoint().get_store_monitor().has_failed();
  }
  PollSchedule::Activity get_activity() const {
    using enum PollSchedule::Activity;
    // Lane 0 must see each new list, and watches its member on behalf of the other lanes.
    return !is_steady()                               ? unsteady
           : ledger_.count_pending_messages() != 0    ? has_messages
           : is_ranked() && list_observer_ == nullptr ? dormant
                                                      : idle;
  }
  bool is_diagnostic() const { return is_diagnostic_; }
  bool is_report_only() const { return is_report_only_; }
  /// A *tag probe* is a report-only connection with the name of one that the outbox has for another
  /// owner. It only learns which tags that one lacks, and stores nothing. To the receipt store, it
  /// is a start that was killed after its attach. `group_name` is that of the owner.
  void mark_tag_probe(std::string group_name) {
    is_tag_probe_ = true;
    history_.assume_group(std::move(group_name));
  }
  bool is_tag_probe() const { return is_tag_probe_; }
  /// See ConnectionConfig::is_removed.
  bool is_removed() const { return is_removed_; }
  /// While it is held, it attaches but does not begin to transmit.
  void set_held(bool is_held) { is_held_ = is_held; }
  /// It also does not begin to transmit until `predecessors` have outcomes.
  void set_predecessors(std::vector<Predecessor> predecessors) {
    predecessors_ = std::move(predecessors);
  }
  /// Returns whether a receiver has refused it for another copy of the outbox, and it has neither
  /// had a reply nor yielded since.
  bool is_superseded() const { return is_superseded_; }
  /// Returns whether that is a change, which `update_state` must follow.
  bool set_contest_role(ContestRole role);
  /// Returns whether it is attached, and has compared the reply with its messages.
  bool has_verified_attachment() const {
    return find_attachment() != nullptr && attachment_->revert_detector != nullptr;
  }
  /// Returns the latest time at which its receiver has shown that it has no message of a discarded
  /// run, or Instant::min() without a verified attachment.
  Instant get_verified_time() const;
  /// Returns how recent that time must be in its whole group, or Instant::min() if it is detached.
  Instant get_required_verified_time() const;
  /// While it is suspended, it transmits no data. Repeat the call after each `update_state`.
  /// Returns whether it has ended a suspension.
  bool set_suspended(bool is_suspended);
  /// From now on it counts as connected only at its primary, unless it has a ranking.
  void mark_group_member() { is_group_member_ = true; }
  /// Null while it is not attached.
  AttachedConnection* find_attachment() const {
    return attachment_ ? attachment_->connection : nullptr;
  }
  /// Null unless it is attached, and has applied the reply.
  const AttachReply* find_applied_reply() const {
    return find_attachment() != nullptr && state_ != State::attaching ? &*attachment_->reply
                                                                      : nullptr;
  }

  /// For a group, at regular intervals. Returns whether `check_wait` and a next sample are needed.
  bool sample_wait(Instant now);
  /// Follows `sample_wait`. Returns whether its receiver is slow. It may then have a request for
  /// any endpoint.
  bool check_wait(Instant now);
  /// From then on it uses only receivers with the group's store. Call it before `update_state`.
  void set_group_store(GroupStore& store) { group_store_ = &store; }
  /// From then on each attach asks for the group's member list. Call it before `update_state`.
  void set_member_list_observer(MemberListObserver& observer) { list_observer_ = &observer; }

  /// Replaces its receivers. It keeps its attachment until the rules for a return move it, even at
  /// a receiver that `ranking` lacks.
  void set_ranking(Instant now, const Ranking& ranking);
  /// Ends the backoff before its next return.
  void allow_return(Instant now) { move_policy_.allow_return(now); }
  /// See `MovePolicy::postpone_moves`.
  void postpone_moves(Instant time) { move_policy_.postpone_moves(time); }
  /// While it is deferred, it starts no attach.
  void set_attach_deferred(bool is_deferred) { is_attach_deferred_ = is_deferred; }
  bool is_attach_deferred() const { return is_attach_deferred_; }
  /// Returns whether an attach has failed since the latest reply.
  bool has_failed_attach() const { return failure_count_ != 0; }
  /// Starts a diagnostic attach in `probe`. `round` counts the earlier attempts at `endpoint`.
  void start_probe(Instant now, std::optional<Attachment>& probe, ReceiverEndpoint& endpoint,
                   std::size_t round);
  /// The sum of the sizes of the messages that this start has accepted.
  std::uint64_t get_offered_size() const { return offered_size_; }
  void add_offered_size(std::uint64_t size) { offered_size_ += size; }
  /// For an urgent lane outside a group. From then on it uses only the receipt store of `base`.
  void set_base_ledger(const MessageLedger& base) { base_ledger_ = &base; }

  /// Like `AttachHistory::acknowledge_reports`, and tells the receiver of an acknowledged loss.
  bool acknowledge_reports(Instant now);

  /// Ends its attachment. Afterwards `update_state` must not be called.
  void stop_attaching(Instant now);

  /// Follows what has happened to its attachments, and runs its timers. Returns when it should next
  /// be called.
  Instant update_state(Instant now);
  ConnectionStatistics get_statistics(Instant now) const;
  bool is_connected() const { return state_ >= State::connected && !attachment_->error; }
  std::optional<UniqueId> get_receipt_store_id() const {
    return is_connected() ? std::optional(attachment_->reply->store_id) : std::nullopt;
  }

 private:
  enum class State : std::uint8_t {
    attaching,
    /// It has the reply, but may not transmit yet.
    paused,
    connected,
    /// The receiver has been asked to drain, for the move in `drain_`.
    draining,
  };
  /// The diagnostic attach that asks the receiver at `index` to admit `request`.
  struct MoveProbe {
    std::optional<Attachment> attachment;
    std::size_t index = 0;
    MoveRequest request;
    /// Set while an admitted return waits for the outcomes of the messages that are under way.
    std::optional<Instant> flush_deadline;
  };
  struct Drain {
    std::size_t target_index = 0;
    Instant start_time;
    /// When it is withdrawn.
    Instant deadline;
    /// Only then may it become a takeover.
    bool is_source_slow = false;
  };

  /// Returns whether the standbys or addresses may lead to more than one running receiver.
  bool has_alternatives() const;
  void start_attachment(Instant now, std::optional<Attachment>& attachment,
                        ReceiverEndpoint& endpoint, bool is_diagnostic,
                        const std::optional<MoveRequest>& move_request = {});
  /// Returns the time that each of several receivers gets to answer a handshake.
  Duration get_rotation_timeout(std::size_t round) const;
  bool is_ranked() const { return candidate_count_ != 0; }
  bool is_at_other_member() const {
    return is_group_member_ && !is_ranked() && (receiver_index_ != 0 || is_removed_);
  }
  /// Returns how many of the first receivers it would leave its current one for.
  std::size_t count_return_targets() const {
    if (is_ranked() && receiver_index_ >= active_count_) {
      return receiver_index_;
    }
    return receiver_index_ != 0 && (is_ranked() || !is_removed_) ? 1 : 0;
  }
  void start_move_probe(Instant now, MoveProbe& probe, std::size_t index,
                        const MoveRequest& request);
  void stop_move_probe(Instant now, MoveProbe& probe);
  void stop_move_probes(Instant now);
  /// `probe` has a reply. Returns whether its receiver has admitted the move, and still suits.
  bool is_move_admitted(Instant now, const MoveProbe& probe) const;
  /// `probe` has a reply. Begins the drain, or returns when its receiver may be asked again.
  std::optional<Instant> finish_move_probe(Instant now, MoveProbe& probe);
  /// After a return that has not happened, selects the next target. Only a whole round backs off.
  void postpone_return(Instant now);
  /// `index` is that of the receiver that the event concerns.
  void report_event(EventKind kind, std::size_t index, std::optional<Error> error = {});
  /// Reports why the primary does not take the connection back, unless that is known.
  void report_refused_return(const Error& error);
  /// Returns whether the attachment's reply has the store of its group or its base connection, and
  /// otherwise detaches.
  bool verify_store(Instant now);
  /// Returns whether it may start an attach.
  bool may_attach() const;
  /// Pauses or resumes the data of a connection that is transmitting.
  void update_mode();
  void handle_reply(Instant now);
  /// Passes the latest list that the attachment has received to `list_observer_`.
  void forward_member_list(Instant now);
  void send_loss_acknowledgement();
  void select_next_receiver();
  /// Lets the receiver's lease outlast two of its control intervals.
  void update_lease_extension(Instant now);
  /// Returns whether the outcomes of the attachment count. Detaches if it shows a revert.
  bool verify_attachment(Instant now);
  void handle_revert(RevertedEnd end);
  /// Returns whether an attach that the store has refused is repeated at the same receiver.
  bool waits_for_store(Instant now);
  void handle_failed_attach(Instant now, const Error& error, bool was_unanswered);
  void handle_detach(Instant now, const Error& error);
  /// Returns the index of the first other receiver whose session is open and answers.
  std::optional<std::size_t> find_open_alternative() const;
  void detach_from_receiver(Instant now, const Error& error);
  bool is_transmitting() const { return state_ == State::connected && find_attachment(); }
  PendingMessages get_pending_messages(Instant now);
  bool is_receiver_slow(Instant now);
  /// See `MovePolicy::plan_move`.
  std::optional<MoveRequest> plan_move(Instant now, std::size_t index);
  Duration draw_jitter(Duration maximum);

  /// These return when they should next be called.
  Instant resume_transmission(Instant now);
  Instant check_silence(Instant now);
  /// Sets `target_index` if it has ended the attachment for a move to that receiver.
  Instant check_store(Instant now, std::optional<std::size_t>& target_index);
  Instant check_return(Instant now);
  Instant check_move(Instant now);
  /// Returns `now` once the drain of an admitted return may begin.
  Instant check_flush(Instant now);
  Instant check_drain(Instant now);

  SenderContext& context_;
  std::vector<ReceiverEndpoint*> endpoints_;
  bool is_diagnostic_;
  bool is_group_member_ = false;
  /// Of the primary's latest reported failure, until the connection is there again.
  std::optional<ErrorCode> primary_error_code_;
  bool is_removed_;
  /// Of the latest Ranking; 0 without one. `endpoints_` continues with the former candidates that
  /// the attachment uses.
  std::size_t candidate_count_ = 0;
  std::size_t active_count_ = 0;
  bool is_attach_deferred_ = false;
  std::uint64_t offered_size_ = 0;
  /// Such a connection raises no `connected` or `disconnected` event.
  bool is_report_only_;
  bool is_tag_probe_ = false;
  bool is_held_ = false;
  bool is_suspended_ = false;
  bool is_superseded_ = false;
  ContestRole contest_role_ = ContestRole::none;
  std::vector<Predecessor> predecessors_;
  /// Null outside a group.
  GroupStore* group_store_ = nullptr;
  /// Null unless the connection fetches its group's member list.
  MemberListObserver* list_observer_ = nullptr;
  const MessageLedger* base_ledger_ = nullptr;
  /// As in the latest request of `attachment_`.
  std::optional<UniqueId> required_store_id_;
  MessageLedger ledger_;
  AttachHistory history_;
  RevertDetector revert_detector_{ledger_, history_};
  /// After a revert, the connection attaches as a new start of the sender would.
  UniqueId instance_id_ = context_.instance_id;

  /// The receiver of the attachment, or of the next one.
  std::size_t receiver_index_ = 0;
  std::optional<Attachment> attachment_;
  State state_ = State::attaching;
  /// When to attach next, while there is no attachment.
  Instant attach_time_;
  /// No receiver with another store may get a message before this.
  Instant failover_time_;
  /// The same without alternatives, while the previous receiver may have messages in its queue.
  Instant address_move_time_;
  /// When a status may last have had the lease extension that `history_` has stored.
  Instant extension_use_time_;
  /// The end of the pause that `failover_time_` imposes on this attachment.
  Instant resume_time_;
  FailoverDetector failover_detector_;
  InterruptionTracker interruptions_;
  FailoverPolicy policy_;
  MovePolicy move_policy_;
  StoreFailover store_failover_;
  /// The start of the first attach that this receiver's store has refused since the latest reply.
  std::optional<Instant> refused_attach_time_;
  Duration last_round_trip_time_{};
  std::uint64_t connect_count_ = 0;
  std::uint32_t failure_count_ = 0;
  /// Counts the short attachments in a row that another receiver has fenced.
  std::uint32_t fenced_count_ = 0;

  /// For a move from a slow receiver.
  MoveProbe move_probe_;
  /// For a return. Without an attachment, its index is that of the next receiver to ask.
  MoveProbe return_probe_;
  /// The latest of the attachment, even if it was withdrawn.
  std::optional<Drain> drain_;
  /// After a withdrawal, when the next move may be planned.
  Instant drain_retry_time_ = Instant::min();
};

}  // namespace pullwire
