#include "lab/sim/revert_oracle.hpp"

#include "lab/sim/oracle.hpp"

namespace pullwire::sim {

void RevertOracle::report_violation(Tag tag, std::string_view problem) {
  environment_.report_violation(fmt::format("after a revert: {} (tag {})", problem, tag));
}

bool RevertOracle::has_receipt(const MessageHistory& message, const HandOver& hand_over) const {
  const std::optional<Verdict> verdict = stores_[message.aggregator]->find_verdict(hand_over.id);
  return verdict && message.given_verdicts.contains(*verdict);
}

bool RevertOracle::has_lost_attaches(const MessageHistory& message) const {
  // The discarded run follows the snapshot, which has the message.
  return stores_[message.aggregator]->get_rollback_time() >= message.accept_time;
}

void RevertOracle::record_hand_over(Tag tag, const MessageId& id, const UniqueId& owner_token,
                                    bool is_flagged, bool is_fenced) {
  const bool is_unflagged = !is_flagged && !is_fenced;
  const MessageHistory& message = log_.messages[tag];
  std::vector<HandOver>& hand_overs = hand_overs_[tag];
  for (const HandOver& earlier : hand_overs) {
    if (!log_.reverted_senders.contains(message.sender)) {
      continue;
    }
    if (earlier.id == id) {
      if (is_unflagged && earlier.is_unflagged && !has_lost_attaches(message)) {
        report_violation(tag, "a second hand-over is not flagged");
      }
      continue;
    }
    const bool is_held = message.given_verdicts.empty() &&
                         message.is_taken.at(earlier.owner_token) &&
                         earlier.owner_token == owner_token;
    // Neither end has a record of what another copy of the sender gave to another store.
    const bool is_unrecorded =
        may_have_copy(message) &&
        stores_[message.aggregator]->are_of_two_stores(earlier.owner_token, owner_token);
    // If another history's message has had the same id and verdict, one of the two has lost its
    // receipt to a fence, a crash or a restore. ApplicationStore finds a double effect even then.
    const auto may_own_receipt = [&](const auto& entry) {
      return entry.first != tag && has_receipt(log_.messages[entry.first], earlier) &&
             std::ranges::count(entry.second, earlier.id, &HandOver::id) != 0;
    };
    const bool is_settled =
        has_receipt(message, earlier) && std::ranges::none_of(hand_overs_, may_own_receipt);
    if (!is_unrecorded && (is_held || is_settled)) {
      report_violation(tag, "a message was repeated under a new id");
    } else if (!is_flagged && id != message.id) {
      report_violation(tag, "a repeat under a new id is not flagged");
    }
  }
  hand_overs.push_back({id, owner_token, is_unflagged});
}

bool RevertOracle::has_other_history(std::uint32_t sender, Tag tag) const {
  const MessageHistory& message = log_.messages[tag];
  return std::ranges::any_of(log_.messages, [&](const MessageHistory& other) {
    // A later message is lost in each rollback that follows it, and a clone never has it.
    return have_same_origin(other.id.stream_id, message.id.stream_id) &&
           other.id.sequence >= message.id.sequence && &other != &message &&
           (other.accept_time <= rollback_time_ || other.sender != sender);
  });
}

bool RevertOracle::follows_divergence(const MessageHistory& message) const {
  std::set<std::uint64_t> sequences;
  return std::ranges::any_of(log_.messages, [&](const MessageHistory& other) {
    return have_same_origin(other.id.stream_id, message.id.stream_id) &&
           other.id.sequence <= message.id.sequence && !sequences.insert(other.id.sequence).second;
  });
}

bool RevertOracle::may_have_contested_move(std::uint32_t sender,
                                           const MessageHistory& message) const {
  // The proof is in journal/stream-moves.md.
  const auto has_run_since_acceptance = [&](std::uint32_t other) {
    return other != sender && stop_times_.contains(other) &&
           stop_times_.at(other) >= message.accept_time;
  };
  return follows_divergence(message) &&
         (message.accept_time <= rollback_time_ ||
          std::ranges::any_of(log_.reverted_senders, has_run_since_acceptance));
}

void RevertOracle::check_no_effect(Tag tag, bool is_ended_by_close, bool is_transactional) {
  const MessageHistory& message = log_.messages[tag];
  if (is_transactional && !message.given_verdicts.contains(Verdict::consumed)) {
    return;
  }
  for (const HandOver& hand_over : hand_overs_[tag]) {
    // Only the store or the receiver tells the sender of what its discarded run has transmitted,
    // and a close waits for neither. See journal/stream-moves.md.
    const bool is_stored = has_receipt(message, hand_over);
    const bool has_record = is_stored || !has_lost_attaches(message) ||
                            stores_[message.aggregator]->is_current_token(hand_over.owner_token);
    const bool is_unrecorded =
        message.accept_time <= rollback_time_ && (is_ended_by_close || !has_record);
    if ((is_stored || !is_transactional) && !is_unrecorded) {
      report_violation(tag, "not_delivered or refused, but the message took effect");
    }
  }
}

void RevertOracle::check_outcome(std::uint32_t sender, const Completion::Data& completion,
                                 bool is_ended_by_close, bool is_transactional) {
  const Tag tag = completion.tag;
  const MessageHistory& message = log_.messages[tag];
  const StoreOracle& store = *stores_[message.aggregator];
  switch (completion.outcome) {
    case Outcome::delivered:
      if (!message.given_verdicts.contains(Verdict::consumed) ||
          !(completion.reply_dropped || message.given_replies.contains(completion.reply))) {
        report_violation(tag, "delivered, but no application consumed it with this reply");
      }
      break;
    case Outcome::rejected:
      if (message.is_refusable(completion.rejection_code)) {
        check_no_effect(tag, is_ended_by_close, is_transactional);
      } else if (completion.rejection_code == kRejectedTooManyDeliveries
                     ? !store.is_over_delivery_limit(message)
                     : !message.given_verdicts.contains(Verdict::rejected) ||
                           completion.rejection_code != get_rejection_code(tag)) {
        report_violation(tag, "rejected, but no application rejected it with this code");
      }
      break;
    case Outcome::not_delivered:
      check_no_effect(tag, is_ended_by_close, is_transactional);
      break;
    case Outcome::unknown:
      if (!is_ended_by_close && !message.is_withdrawn(environment_.get_elapsed()) &&
          !message.is_refusable() && !store.get_rollback_time() &&
          !has_other_history(sender, tag) &&
          store.find_verdict(completion.id) != Verdict::forgotten &&
          !(store.is_forgotten_after_move(completion.id) &&
            may_have_contested_move(sender, message))) {
        report_violation(tag, "unknown, but no other history has used its stream from there on");
      }
      break;
  }
}

}  // namespace pullwire::sim
