// What one connection carries from attach to attach: its owner's token, and its rollback reports.
#pragma once

#include "sender/message_ledger.hpp"
#include "wire/attach.hpp"

namespace pullwire {

/// Returns whether `reply`, to a first attach that listed `streams`, shows messages that the outbox
/// has no record of.
bool is_outbox_behind(const std::vector<StreamRange>& streams, const AttachReply& reply);

/// Writes the attach requests, and decides from each reply which messages may be repeats. A durable
/// outbox keeps its state.
class AttachHistory {
 public:
  /// Reports a stored `outbox_behind` again unless it was acknowledged.
  AttachHistory(SenderContext& context, MessageLedger& ledger, std::string connection_name);

  /// The caller sets the fields that depend on the receiver.
  AttachRequest make_request(bool is_diagnostic);
  /// Takes the reply to the latest request that was not a diagnostic. Nothing may be transmitted
  /// until the ledger has synced its attach state if `has_unstored_report` then holds.
  void apply_reply(Instant now, const AttachReply& reply);
  /// Returns whether a further attach must take an `outbox_behind` to the receipt store.
  bool has_unstored_report() const { return state_.outbox_behind && !state_.is_report_stored; }

  /// The application has taken every event so far.
  void mark_reports_seen();
  /// Acknowledges the reports that were seen. Returns whether there was one.
  bool acknowledge_reports(Instant now);

 private:
  struct State {
    std::optional<UniqueId> owner_token;
    std::optional<UniqueId> acknowledged_loss_id;
    /// The latest one, whether the receipt store has it, and whether it was acknowledged.
    std::optional<RollbackReport> outbox_behind;
    bool is_report_stored = false;
    bool is_report_acknowledged = false;
    /// The highest tag that may have taken effect without the outbox knowing.
    std::optional<std::uint64_t> tag_ceiling;
  };

  void load_state();
  void store_state(Instant now);
  void flag_possible_repeats(Instant now, const AttachReply& reply);
  void record_outbox_behind(const AttachReply& reply);
  void report_outbox_behind();

  SenderContext& context_;
  MessageLedger& ledger_;
  std::string connection_name_;
  State state_;
  std::uint64_t attach_number_ = 0;
  bool has_reply_ = false;
  /// The streams of the latest request; needed only for the first reply.
  std::vector<StreamRange> listed_streams_;
  /// The latest `receipts_lost` that became an event, and the reports that the application has
  /// seen.
  std::optional<UniqueId> reported_loss_id_;
  std::optional<UniqueId> seen_loss_id_;
  std::optional<UniqueId> seen_outbox_behind_id_;
};

}  // namespace pullwire
