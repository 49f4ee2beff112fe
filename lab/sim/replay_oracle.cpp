#include "lab/sim/replay_oracle.hpp"

#include <algorithm>
#include <ranges>

#include "lab/sim/store_oracle.hpp"

namespace pullwire::sim {
namespace {

std::size_t hash_reply(const std::string& reply) {
  return std::hash<std::string>()(reply);
}

bool is_refused(Outcome outcome) {
  return outcome == Outcome::rejected || outcome == Outcome::not_delivered;
}

}  // namespace

bool is_in_range(const MessageId& id, const StreamRange& range) {
  return (range.stream_id == StreamId() || have_same_origin(range.stream_id, id.stream_id)) &&
         id.sequence >= range.sequences.begin && id.sequence < range.sequences.end;
}

void ReplayOracle::report_violation(Tag tag, std::string_view problem) {
  environment_.report_violation(fmt::format("replay: {} (tag {})", problem, tag));
}

void ReplayOracle::record_rows(bool is_primary, std::span<const StoredRow> rows,
                               bool is_whole_store) {
  std::vector<Effect> effects;
  for (const StoredRow& row : rows) {
    if (const std::optional<Effect> effect = decode_effect(row)) {
      effects.push_back(*effect);
    }
  }
  std::ranges::sort(effects, {}, &Effect::index);
  if (is_primary && is_whole_store) {
    ledger_.clear();
    last_ordered_tags_.clear();
  }
  for (const Effect& effect : effects) {
    if (!commit_times_.contains(effect.index)) {
      // A replica can have a commit in doubt that its primary has lost.
      record_new_effect(is_primary && !is_failover_due_, effect);
      if (!is_primary) {
        check_former_effect(effect);
      }
    }
    if (is_primary && effect.verdict == Verdict::consumed) {
      add_to_ledger(effect);
    }
  }
  is_failover_due_ &= !is_primary;
}

void ReplayOracle::record_new_effect(bool is_primary, const Effect& effect) {
  const Duration now = environment_.get_elapsed();
  commit_times_[effect.index] = is_primary ? std::optional(now) : std::nullopt;
  Commits& commits = commits_[effect.tag];
  ++commits.count;
  evictions_.record_commit(effect.tag);
  commits.first_promotion_count =
      std::min(commits.first_promotion_count, is_primary ? primary_promotion_count_ : 0);
  if (Sender& sender = senders_[log_.messages.at(effect.tag).sender];
      sender.heard.contains(effect.tag)) {
    sender.replay_time = now;
  }
  if (effect.verdict == Verdict::consumed) {
    commits.reply_hashes.insert(effect.reply_hash);
    if (is_primary) {
      check_new_effect(effect);
    }
  }
}

void ReplayOracle::check_new_effect(const Effect& effect) {
  const MessageHistory& message = log_.messages.at(effect.tag);
  const HeardOutcomes& heard = senders_[message.sender].heard;
  const auto entry = heard.find(effect.tag);
  if (!is_transactional_ || entry == heard.end() || precedes_other_history(message)) {
    return;
  }
  if (is_refused(entry->second.outcome)) {
    report_violation(effect.tag, "a rejected, cancelled or expired message took effect");
  } else if (discarded_tags_.contains(effect.tag)) {
    report_violation(effect.tag, "a discarded message took effect");
  }
  counts_["replayed_effects"] += entry->second.outcome == Outcome::delivered ? 1 : 0;
}

void ReplayOracle::check_former_effect(const Effect& effect) {
  ++counts_["commits_at_a_former_primary"];
  const MessageHistory& message = log_.messages.at(effect.tag);
  const Sender& sender = senders_[message.sender];
  const auto first_tag = sender.first_promoted_tags.find(has_lanes_ ? 0 : message.aggregator);
  if (first_tag != sender.first_promoted_tags.end() && effect.tag >= first_tag->second) {
    report_violation(effect.tag, "the former primary got a message after the promoted one");
  }
}

void ReplayOracle::add_to_ledger(const Effect& effect) {
  if (!ledger_.emplace(effect.tag, effect).second && is_transactional_) {
    report_violation(effect.tag, "the ledger has a message twice");
  }
  const MessageHistory& message = log_.messages.at(effect.tag);
  // Messages of different histories of an outbox have no order.
  if (!is_transactional_ || !message.is_ordered || precedes_other_history(message)) {
    return;
  }
  Tag& last_tag = last_ordered_tags_[{message.sender, message.aggregator}];
  if (last_tag > effect.tag) {
    report_violation(effect.tag, fmt::format("the ledger has a message after tag {}", last_tag));
  }
  last_tag = effect.tag;
}

bool ReplayOracle::has_other_history(const MessageHistory& message) const {
  return senders_[message.sender].has_clone || precedes_other_history(message);
}

bool ReplayOracle::precedes_other_history(const MessageHistory& message) const {
  return senders_[message.sender].rollback_time >= message.accept_time;
}

bool ReplayOracle::is_refused_in_other_history(const MessageHistory& message) const {
  return precedes_other_history(message) &&
         (message.heard_outcomes.size() > 1 || message.given_verdicts.contains(Verdict::rejected) ||
          message.stored_verdicts.contains(Verdict::rejected) ||
          message.is_withdrawn(environment_.get_elapsed()) || message.is_refusable());
}

void ReplayOracle::record_failover(const std::set<Tag>& discarded_tags,
                                   bool serves_without_generation) {
  unpromoted_time_ = serves_without_generation
                         ? Duration::max()
                         : std::min(unpromoted_time_, std::optional(environment_.get_elapsed()));
  is_failover_due_ = true;
  has_failed_promotion_ = false;
  evictions_.record_failover();
  failover_time_ = environment_.get_elapsed();
  failover_promotion_count_ = promotion_count_;
  primary_promotion_count_ = 0;
  // A failover to a copy from before a discard undoes that discard.
  std::erase_if(discarded_tags_, [&](Tag tag) { return !discarded_tags.contains(tag); });
  for (Sender& sender : senders_) {
    sender.first_promoted_tags.clear();
  }
}

void ReplayOracle::record_promotion(bool is_discard, bool has_succeeded) {
  if (is_discard) {
    discard_promotion_count_ = promotion_count_ + 1;
    discard_time_ = environment_.get_elapsed();
  }
  has_failed_promotion_ = !has_succeeded;
  if (!has_succeeded) {
    return;
  }
  primary_promotion_count_ = ++promotion_count_;
  unpromoted_time_ = std::min(unpromoted_time_, std::optional(environment_.get_elapsed()));
  for (std::size_t index = 0; is_discard && index < senders_.size(); ++index) {
    for (const auto& [tag, heard] : senders_[index].heard) {
      if (heard.outcome == Outcome::delivered && !ledger_.contains(tag)) {
        discarded_tags_.insert(tag);
      }
    }
  }
}

void ReplayOracle::record_completion(std::uint32_t sender, const Completion::Data& completion) {
  // A completion that comes again after a restart does not take back a later `outcome_changed`.
  senders_[sender].heard.try_emplace(
      completion.tag,
      HeardOutcome{
          completion.outcome,
          completion.reply_dropped ? std::nullopt : std::optional(hash_reply(completion.reply)),
          environment_.get_elapsed(),
          log_.messages[completion.tag].stored_verdicts.contains(Verdict::cancelled)});
  evictions_.record_outcome(sender, completion.tag);
  // While the disk fails, `receipts_lost` can precede the completion.
  if (report_times_.contains(completion.tag) && completion.outcome == Outcome::delivered &&
      !ledger_.contains(completion.tag) && !has_other_history(log_.messages[completion.tag]) &&
      !std::exchange(senders_[sender].heard[completion.tag].is_reported_lost, true)) {
    check_loss(sender, completion.tag);
  }
  if (const auto commits = commits_.find(completion.tag);
      commits != commits_.end() &&
      commits->second.first_promotion_count > failover_promotion_count_ &&
      completion.outcome <= Outcome::rejected) {
    const std::uint32_t flow = log_.messages[completion.tag].aggregator;
    senders_[sender].first_promoted_tags.try_emplace(has_lanes_ ? 0 : flow, log_.messages.size());
  }
}

void ReplayOracle::record_event(std::uint32_t sender, std::uint32_t flow, const Event& event) {
  evictions_.record_event(sender, flow, event);
  if (event.kind == EventKind::outcome_changed) {
    for (const ChangedOutcome& change : event.changed_outcomes) {
      record_change(sender, change);
    }
  } else if (event.kind == EventKind::receipts_lost) {
    // The outbox may have stored an outcome that only a copy of it reports.
    for (const StreamRange& range : event.ranges) {
      for (const Tag tag : log_.list_tags(range)) {
        report_times_[tag] = environment_.get_elapsed();
      }
    }
    for (auto& [tag, heard] : senders_[sender].heard) {
      const MessageHistory& message = log_.messages[tag];
      if (message.aggregator != flow ||
          std::ranges::none_of(event.ranges, std::bind_front(is_in_range, message.id))) {
        continue;
      }
      report_times_[tag] = environment_.get_elapsed();
      evictions_.record_loss_report(sender, tag);
      if (!std::exchange(heard.is_reported_lost, true) && heard.outcome == Outcome::delivered &&
          !ledger_.contains(tag)) {
        check_loss(sender, tag);
      }
    }
  }
}

void ReplayOracle::record_change(std::uint32_t sender, const ChangedOutcome& change) {
  const Tag tag = change.tag;
  // After a revert, the message may have moved to another stream.
  if (tag >= log_.messages.size() || log_.messages[tag].id.sequence != change.id.sequence ||
      !have_same_origin(log_.messages[tag].id.stream_id, change.id.stream_id)) {
    report_violation(tag, "outcome_changed has another MessageId");
    return;
  }
  senders_[sender].replay_time = environment_.get_elapsed();
  const std::size_t reply_hash = hash_reply(change.reply);
  HeardOutcome& heard = senders_[sender].heard[tag];
  if (heard.outcome == change.outcome && heard.reply_hash.value_or(hash_reply({})) == reply_hash) {
    // It comes again after a restart.
    return;
  }
  ++counts_[fmt::format("changed.{}_to_{}", to_string(heard.outcome), to_string(change.outcome))];
  const MessageHistory& message = log_.messages[tag];
  const auto commits = commits_.find(tag);
  const bool is_committed = commits != commits_.end() && !commits->second.reply_hashes.empty();
  if (change.outcome == Outcome::delivered &&
      !(is_committed && (change.reply_dropped ||
                         (is_transactional_ ? commits->second.reply_hashes.contains(reply_hash)
                                            : message.given_replies.contains(change.reply))))) {
    report_violation(tag, "changed to delivered, but no database has that effect and reply");
  } else if (change.outcome == Outcome::rejected && !log_.reverted_senders.contains(sender) &&
             !message.stored_verdicts.contains(Verdict::rejected)) {
    report_violation(tag, "changed to rejected, but no database has that verdict");
  } else if (change.outcome > Outcome::rejected && heard.outcome == Outcome::delivered &&
             (is_transactional_ || !message.is_refusable()) && !heard.was_cancelled &&
             !is_refused_in_other_history(message) &&
             !(change.outcome == Outcome::unknown && precedes_other_history(message) &&
               ledger_.contains(tag))) {
    check_loss(sender, tag);
  }
  heard = {change.outcome, change.reply_dropped ? std::nullopt : std::optional(reply_hash),
           environment_.get_elapsed(), message.stored_verdicts.contains(Verdict::cancelled)};
}

void ReplayOracle::replace_outcomes(std::uint32_t sender, HeardOutcomes outcomes) {
  senders_[sender].heard = std::move(outcomes);
  senders_[sender].first_promoted_tags.clear();
  senders_[sender].rollback_time = environment_.get_elapsed();
}

void ReplayOracle::record_clone(std::uint32_t sender, std::uint32_t clone) {
  senders_[sender].rollback_time = senders_[clone].rollback_time = environment_.get_elapsed();
  senders_[sender].has_clone = senders_[clone].has_clone = true;
}

void ReplayOracle::revert_sender(std::uint32_t sender, const ReplayOracle& snapshot) {
  evictions_.revert_sender(sender, snapshot.evictions_);
  replace_outcomes(sender, snapshot.senders_[sender].heard);
}

bool ReplayOracle::is_unprovable(Tag tag) const {
  const auto commits = commits_.find(tag);
  const bool is_discarded =
      commits != commits_.end() && commits->second.first_promotion_count < discard_promotion_count_;
  const bool has_two_verdicts = (commits != commits_.end() && commits->second.count > 1) ||
                                log_.messages[tag].stored_verdicts.size() > 1;
  return has_two_verdicts && (is_discarded || evictions_.may_lack(tag));
}

void ReplayOracle::check_loss(std::uint32_t sender, Tag tag) {
  evictions_.record_loss_report(sender, tag);
  const auto commits = commits_.find(tag);
  if (commits != commits_.end() &&
      commits->second.first_promotion_count < discard_promotion_count_) {
    ++counts_["lost.discard"];
  } else if (const char* cause = evictions_.find_cause(tag)) {
    ++counts_[fmt::format("lost.{}", cause)];
  } else {
    report_violation(tag, "a delivered message is lost, although its outbox must retain it");
  }
}

bool ReplayOracle::needs_listed_loss(Tag tag, std::optional<Verdict> verdict) const {
  const MessageHistory& message = log_.messages[tag];
  // A sender without retention can meet a replica without a generation, which then raises only
  // `receipts_lost`.
  if (evictions_.was_unretained(tag) && unpromoted_time_ >= message.accept_time) {
    return false;
  }
  // After that report the outbox no longer knows the outcome, so it cannot disagree with a replica
  // that has another verdict for its id.
  const auto report_time = report_times_.find(tag);
  return report_time == report_times_.end() || report_time->second > failover_time_ ||
         verdict.value_or(Verdict::forgotten) == Verdict::forgotten;
}

std::vector<Tag> ReplayOracle::list_applied_tags() const {
  std::vector<Tag> tags;
  std::ranges::copy(std::views::keys(ledger_), std::back_inserter(tags));
  std::ranges::sort(tags, {}, [this](Tag tag) { return ledger_.at(tag).index; });
  return tags;
}

std::optional<std::string> ReplayOracle::find_disagreement(std::uint32_t sender) const {
  for (const auto& [tag, heard] : senders_[sender].heard) {
    const auto effect = ledger_.find(tag);
    const char* problem = nullptr;
    if (effect == ledger_.end()) {
      problem =
          heard.outcome == Outcome::delivered ? "the ledger lacks a delivered message" : nullptr;
    } else if (!is_transactional_) {
      continue;
    } else if (is_refused(heard.outcome)) {
      problem = "the ledger has a rejected, cancelled or expired message";
    } else if (heard.outcome == Outcome::delivered &&
               heard.reply_hash.value_or(effect->second.reply_hash) != effect->second.reply_hash &&
               commit_times_.at(effect->second.index) > std::max(heard.time, discard_time_) &&
               !precedes_other_history(log_.messages[tag])) {
      // Nothing compares the reply of an effect that a replica already has, or that precedes a
      // discard.
      problem = "the replay gave another reply";
    }
    // The store reports a loss once, which may have been to another history of the outbox.
    if (problem != nullptr && !heard.is_reported_lost &&
        !(report_times_.contains(tag) && has_other_history(log_.messages[tag]))) {
      return fmt::format("replay: {}, without a report (tag {})", problem, tag);
    }
  }
  return std::nullopt;
}

}  // namespace pullwire::sim
