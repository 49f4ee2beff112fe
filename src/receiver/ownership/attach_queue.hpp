// The attaches of one shard, from their arrival until the store has decided them.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/storage_health.hpp"
#include "receiver/ownership/connection_record.hpp"
#include "receiver/ownership/transfer_nonces.hpp"
#include "receiver/store_request.hpp"

namespace pullwire {

/// What a ReceiverConnection starts from.
struct AcceptedAttach {
  /// Null for a diagnostic attach.
  ConnectionRecord* record = nullptr;
  /// Has what the store and the record know; the shard adds its own fields.
  AttachReply reply;
  /// The sequences not to hand over, and the stored verdicts that the sender lacks.
  IntervalSet done;
  std::vector<OutcomeRun> outcomes;
  /// See AttachResult::deferred_sequences.
  IntervalSet deferred_sequences;
};

/// The attaches of one connection are decided in the order of their arrival, and those of different
/// connections share a transaction. See docs/receipt-stores.md.
class AttachQueue {
 public:
  /// Called once, but not by `add_attach` if that returns an error.
  using Handler = std::function<void(Instant, const AttachRequest&, Result<AcceptedAttach>)>;

  AttachQueue(Instant now, ShardContext& context) : context_(context), incarnation_time_(now) {}

  Status add_attach(Instant now, SenderRecord& sender, AttachRequest request, Handler handler);
  /// Refuses the attaches of `sender`, or of every sender if it is null.
  void refuse_attaches(Instant now, const SenderRecord* sender, const Error& error);
  /// Returns the time of the next call.
  Instant run_timers(Instant now);
  std::unique_ptr<StoreRequest> take_request(Instant now);
  bool is_request_out() const { return is_request_out_; }

 private:
  struct Attach {
    SenderRecord* sender = nullptr;
    AttachRequest request;
    /// Empty once it was called.
    Handler handler;
    Instant arrival_time;
    /// Its arrival, or when a full batch last left it out.
    Instant queue_time;
    /// The next step may be taken at this time; kNever while the attach is at the store.
    Instant step_time;
    /// Since when the attached instance has been asked to answer, or the store has had `mark`.
    std::optional<Instant> contest_time;
    std::optional<UniqueId> contest_mark;
    std::optional<UnlistedMessage> unlisted_message;
  };
  using AttachMap = std::map<ConnectionKey, std::deque<Attach>>;

  Instant get_expiry(const Attach& attach) const;
  static void finish_attach(Instant now, Attach& attach, Result<AcceptedAttach> result);
  /// Returns whether the attach may replace the attached one. May refuse it, or set its step time.
  static bool contest_connection(Instant now, Attach& attach, ConnectionRecord& record);
  /// Returns nothing if the attach must wait, or was refused.
  std::optional<AttachOperation> prepare_operation(Instant now, const ConnectionKey& key,
                                                   Attach& attach);
  /// Prepares the due attaches that have waited longest, and returns them in the order of their
  /// keys.
  std::vector<AttachOperation> prepare_batch(Instant now);
  UniqueId draw_token();
  /// Returns what the store's record of the previous owner proves to the sender.
  AttachState::Succession make_succession(const AttachRequest& request, AttachResult& result) const;
  /// Returns the reply to a diagnostic attach that the store has accepted.
  AttachReply make_diagnostic_reply(Instant now, const AttachOperation& operation);
  void observe_incarnation(Instant now, std::uint64_t incarnation);
  void handle_result(Instant now, const AttachOperation& operation, Result<AttachResult> result);
  Result<AcceptedAttach> adopt_ownership(Instant now, const Attach& attach,
                                         const AttachOperation& operation, AttachResult& result);

  ShardContext& context_;
  AttachMap attaches_;
  TransferNonces transfer_nonces_;
  bool is_request_out_ = false;
  /// The earliest start of a transaction that is not full.
  Instant batch_time_ = Instant::min();
  /// While a request is in flight, when `run_timers` next has work.
  Instant timer_time_ = kNever;
  /// An attach may expire before the store's error arrives, which would then be reported nowhere.
  StorageHealth storage_health_;
  /// The result of the latest request.
  Status store_status_;
  /// The duration of the latest request, if it has succeeded.
  Duration transaction_time_{};
  /// After a failure, when a transaction without attaches tests the store.
  Instant store_probe_time_ = kNever;
  /// The store's latest incarnation, and since when it has lasted.
  std::optional<std::uint64_t> incarnation_;
  Instant incarnation_time_;
  /// When this shard last accepted an attach.
  Instant last_attach_time_;
  /// The `ReceiptTransaction::read_lineage` of each incarnation in which an attach was accepted.
  std::map<std::uint64_t, std::uint64_t> lineages_;
  /// Every owner token of this queue ends with the second half of its first.
  std::optional<UniqueId> first_token_;
};

}  // namespace pullwire
