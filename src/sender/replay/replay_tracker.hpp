// One connection's reopened messages, and the outcomes that their replay has changed.
#pragma once

#include "sender/replay/replay_rules.hpp"
#include "sender/sender_context.hpp"

namespace pullwire {

/// It has state for single messages only while they are in the send window.
class ReplayTracker {
 public:
  ReplayTracker(SenderContext& context, std::uint32_t connection_index, const std::string& name,
                IntervalSet sequences)
      : context_(context),
        connection_index_(connection_index),
        name_(name),
        sequences_(std::move(sequences)) {}

  /// Returns the reopened messages whose new outcomes are not synced.
  const IntervalSet& get_sequences() const { return sequences_; }
  bool contains(std::uint64_t sequence) const { return sequences_.contains(sequence); }
  /// Requires that the window is empty.
  void set_sequences(IntervalSet sequences);

  /// Returns the reopened messages that are damaged in the outbox and have no verdict of the store.
  /// No message enters the window until they have a verdict or are discarded.
  const IntervalSet& get_damaged_sequences() const { return damaged_sequences_; }
  void set_damaged_sequences(IntervalSet sequences) { damaged_sequences_ = std::move(sequences); }
  void erase_damaged_sequences(SequenceRange sequences) { damaged_sequences_.erase(sequences); }

  /// Takes the retained outcome of a message that enters the window, or null if damage has
  /// destroyed it. Returns whether its payload may be sent.
  bool load_message(std::uint64_t sequence, const StoredOutcome* retained);
  /// Returns the record for a message of the window, for which the store has `verdict`.
  StoredOutcome answer_message(StoredOutcome outcome, Verdict verdict);
  /// Takes `AttachReply::had_nontransactional_owner`, before the outcomes of that attach.
  void set_nontransactional_owner(bool value) { had_nontransactional_owner_ = value; }
  /// Takes that record once it is synced.
  void finish_message(const MessageId& id, const StoredOutcome& outcome);
  /// Takes a recovered record with `changed_from`.
  void add_change(const MessageId& id, const StoredOutcome& outcome);
  /// Returns, once, the delivered messages whose replay has ended without a hand-over's verdict.
  IntervalSet take_failed_sequences() { return std::exchange(failed_sequences_, {}); }
  bool has_failed_sequences() const { return !failed_sequences_.empty(); }
  /// Raises one `outcome_changed` for the changes since the previous call.
  void report_changes();

  /// These two are as in AttachHistory.
  void mark_reports_seen() { seen_changes_ = reported_changes_; }
  bool acknowledge_reports(Instant now);

 private:
  SenderContext& context_;
  std::uint32_t connection_index_;
  const std::string& name_;
  IntervalSet sequences_;
  IntervalSet damaged_sequences_;
  std::map<std::uint64_t, PreviousOutcome> previous_outcomes_;
  std::vector<ChangedOutcome> unreported_changes_;
  /// The sequences of the unacknowledged changes, and those of them that the application has seen.
  IntervalSet reported_changes_;
  IntervalSet seen_changes_;
  IntervalSet failed_sequences_;
  bool had_nontransactional_owner_ = false;
};

}  // namespace pullwire
