#include "sender/replay/replay_tracker.hpp"

namespace pullwire {

void ReplayTracker::set_sequences(IntervalSet sequences) {
  sequences_ = std::move(sequences);
  damaged_sequences_.clear();
  previous_outcomes_.clear();
  context_.has_replay_progress = true;
}

bool ReplayTracker::load_message(std::uint64_t sequence, const StoredOutcome* retained) {
  // A message without its outcome also lacks its payload, and may have been delivered.
  const StoredOutcome destroyed{.outcome = Outcome::delivered};
  previous_outcomes_.emplace(sequence, retained != nullptr ? *retained : destroyed);
  return retained != nullptr && retained->outcome == Outcome::delivered;
}

StoredOutcome ReplayTracker::answer_message(StoredOutcome outcome, Verdict verdict) {
  const auto previous = previous_outcomes_.extract(outcome.sequence);
  PW_CHECK(!previous.empty());
  // Without transactions, `forgotten` is the ordinary answer to a replayed cancellation.
  const bool may_have_effect = verdict == Verdict::consumed ||
                               (verdict == Verdict::forgotten && !had_nontransactional_owner_);
  outcome = merge_outcomes(previous.mapped(), std::move(outcome), may_have_effect);
  if (outcome.changed_from) {
    // The acknowledgement of an earlier change would delete the record of this one.
    reported_changes_.erase({outcome.sequence, outcome.sequence + 1});
    seen_changes_.erase({outcome.sequence, outcome.sequence + 1});
  }
  return outcome;
}

void ReplayTracker::finish_message(const MessageId& id, const StoredOutcome& outcome) {
  sequences_.erase({outcome.sequence, outcome.sequence + 1});
  context_.has_replay_progress = true;
  if (outcome.changed_from) {
    add_change(id, outcome);
  }
}

void ReplayTracker::add_change(const MessageId& id, const StoredOutcome& outcome) {
  if (outcome.changed_from == Outcome::delivered &&
      (outcome.outcome == Outcome::not_delivered || outcome.outcome == Outcome::unknown)) {
    failed_sequences_.insert_value(id.sequence);
  }
  unreported_changes_.push_back({id, outcome.tag, outcome.changed_from.value(), outcome.outcome,
                                 outcome.rejection_code, outcome.rejection_reason, outcome.reply,
                                 outcome.is_reply_dropped});
}

void ReplayTracker::report_changes() {
  if (unreported_changes_.empty()) {
    return;
  }
  for (const ChangedOutcome& change : unreported_changes_) {
    reported_changes_.insert_value(change.id.sequence);
  }
  context_.events.push_back({.kind = EventKind::outcome_changed,
                             .peer_name = name_,
                             .changed_outcomes = std::exchange(unreported_changes_, {})});
}

bool ReplayTracker::acknowledge_reports(Instant now) {
  const IntervalSet seen = std::exchange(seen_changes_, {});
  for (const Interval& range : seen) {
    reported_changes_.erase(range);
    for (std::uint64_t sequence = range.begin; sequence < range.end; ++sequence) {
      context_.outbox.add_record(now, connection_index_,
                                 {name_, StoredChangeAcknowledgement{sequence}});
    }
  }
  return !seen.empty();
}

}  // namespace pullwire
