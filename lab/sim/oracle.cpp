#include "lab/sim/oracle.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "lab/sim/host_configs.hpp"

namespace pullwire::sim {

namespace {

/// From the store's read to the `connected` event.
constexpr Duration kMaxAttachTime = 200ms;

}  // namespace

std::uint32_t get_rejection_code(Tag tag) {
  return static_cast<std::uint32_t>(tag * 2'654'435'761U);
}

std::string get_rejection_reason(Tag tag) {
  return std::string(tag * 37 % (kMaxReasonSize + 1), static_cast<char>(tag));
}

Oracle::Oracle(Environment& environment, const std::vector<SenderDescription>& senders,
               std::uint32_t aggregator_count, bool has_durable_receipts, bool has_standby,
               std::size_t kept_stream_count)
    : environment_(environment),
      has_durable_receipts_(has_durable_receipts),
      has_standby_(has_standby),
      kept_stream_count_(kept_stream_count),
      aggregators_(aggregator_count) {
  for (const SenderDescription& description : senders) {
    senders_.push_back(
        {.description = description, .connections = std::vector<Connection>(aggregator_count)});
  }
}

void Oracle::report_violation(std::string_view guarantee, Tag tag, std::string_view problem) {
  environment_.report_violation(fmt::format("{}: {} (tag {})", guarantee, problem, tag));
}

std::uint32_t Oracle::get_name_index(const MessageHistory& message) const {
  return senders_[message.sender].description.name_index;
}

void Oracle::record_receipt(MessageHistory& message) {
  message.receipt_time = message.receipt_time.value_or(environment_.get_elapsed());
}

bool Oracle::has_many_streams(std::uint32_t name_index) const {
  return start_counts_.at(name_index) > kept_stream_count_;
}

bool Oracle::may_be_evicted(const MessageHistory& message) const {
  const std::uint32_t name_index = get_name_index(message);
  return has_many_streams(name_index) && (rolled_back_names_.contains(name_index) ||
                                          aggregators_[message.aggregator].has_foreign_receipts);
}

bool Oracle::may_list_evicted_streams(std::uint32_t name_index) const {
  // An attach that got no reply may arrive after the eviction of the streams that it lists.
  return has_many_streams(name_index) &&
         (rolled_back_names_.contains(name_index) || interrupted_names_.contains(name_index));
}

void Oracle::record_sender_start(std::uint32_t sender, const std::vector<Tag>& pending_tags,
                                 const std::vector<Completion::Data>& recovered_outcomes) {
  Sender& state = senders_[sender];
  const std::map<Tag, Obligation> previous = std::exchange(state.obligations, {});
  state.is_closing = false;
  ++start_counts_[state.description.name_index];
  for (Sender& other : senders_) {
    for (Connection& connection : other.connections) {
      if (&other == &state) {
        connection.unattached_start_count = 0;
      } else if (other.description.name_index == state.description.name_index &&
                 !connection.has_connected) {
        ++connection.unattached_start_count;
      }
    }
  }
  for (const Tag tag : pending_tags) {
    const MessageHistory& message = messages_.at(tag);
    Connection& connection = state.connections[message.aggregator];
    state.obligations[tag] = {.is_stored = true};
    connection.pending_bytes += message.size;
    if (message.is_ordered) {
      connection.last_ordered_tag = tag;
    }
    const bool is_rolled_back = rolled_back_names_.contains(state.description.name_index);
    if (message.outcome == Outcome::not_delivered ||
        (message.outcome && message.outcome != Outcome::unknown && !is_rolled_back)) {
      report_violation("P2", tag, "a message with an outcome was recovered as pending");
    }
  }
  for (const Completion::Data& completion : recovered_outcomes) {
    state.obligations[completion.tag] = {.is_stored = true};
    state.connections[completion.connection_index].pending_bytes +=
        messages_.at(completion.tag).size;
  }
  for (const auto& [tag, obligation] : previous) {
    if (obligation.is_stored && !state.obligations.contains(tag)) {
      report_violation("P5", tag, "a stored message or its unacknowledged outcome was lost");
    }
  }
}

void Oracle::record_acceptance(MessageHistory message) {
  const Tag tag = get_next_tag();
  Sender& sender = senders_[message.sender];
  Connection& connection = sender.connections[message.aggregator];
  message.accept_time = environment_.get_elapsed();
  if (message.is_ordered) {
    message.predecessor = std::exchange(connection.last_ordered_tag, tag);
  }
  sender.obligations[tag] = {};
  connection.pending_bytes += message.size;
  if (connection.pending_bytes > sender.description.send_buffer) {
    report_violation("P7", tag, "the sender accepted more than send_buffer");
  }
  if (!used_ids_.insert(message.id).second) {
    report_violation("P3", tag, "a new message got the MessageId of an earlier one");
  }
  messages_.push_back(std::move(message));
}

void Oracle::record_completion(std::uint32_t sender, const Completion::Data& completion) {
  Sender& state = senders_[sender];
  const auto obligation = state.obligations.find(completion.tag);
  if (obligation == state.obligations.end() || obligation->second.has_outcome) {
    report_violation("P2", completion.tag, "an outcome for a message that is not pending");
    return;
  }
  check_outcome(sender, completion);
  obligation->second.has_outcome = true;
  MessageHistory& message = messages_[completion.tag];
  Connection& connection = state.connections[message.aggregator];
  connection.pending_bytes -= message.size;
  if (message.first_taken_time && completion.outcome != Outcome::unknown) {
    connection.latest_confirmed_take =
        std::max(connection.latest_confirmed_take, *message.first_taken_time);
    if (!aggregators_[message.aggregator].has_lost_receipts) {
      record_receipt(message);
    }
  }
  if (!message.outcome) {
    message.outcome = completion.outcome;
    message.outcome_time = environment_.get_elapsed();
  }
}

void Oracle::check_outcome(std::uint32_t sender, const Completion::Data& completion) {
  const Tag tag = completion.tag;
  const MessageHistory& message = messages_[tag];
  const Sender& state = senders_[sender];
  const bool is_ended_by_close = state.is_closing && !state.obligations.at(tag).is_stored;
  if (completion.id != message.id || completion.connection_index != message.aggregator) {
    report_violation("P2", tag, "the outcome has another MessageId or connection");
  }
  switch (completion.outcome) {
    case Outcome::delivered:
      if (message.verdict != Verdict::consumed) {
        report_violation("P1", tag, "delivered, but the application did not consume it");
      }
      break;
    case Outcome::rejected:
      if (message.verdict != Verdict::rejected ||
          completion.rejection_code != get_rejection_code(tag) ||
          completion.rejection_reason != get_rejection_reason(tag)) {
        report_violation("P2", tag, "rejected, but not with the application's code and reason");
      }
      break;
    case Outcome::not_delivered:
      if (!is_ended_by_close || message.handed_count > 0) {
        report_violation("P2", tag, "not_delivered, but stored, handed over or not closed");
      }
      break;
    case Outcome::unknown:
      // A receiver forgets a verdict once a sender has it, so one end must have lost state.
      if (!is_ended_by_close && !may_be_evicted(message) &&
          (!message.verdict ||
           (!rolled_back_names_.contains(state.description.name_index) &&
            !(aggregators_[message.aggregator].has_lost_receipts && state.was_restarted)))) {
        report_violation("P2", tag, "unknown, without a close or a lost verdict");
      }
      break;
  }
}

void Oracle::record_acknowledgement(std::uint32_t sender, Tag tag) {
  senders_[sender].obligations.erase(tag);
}

void Oracle::record_stored_range(Sender& sender, std::uint32_t aggregator,
                                 const StreamRange& range) {
  for (auto& [tag, obligation] : sender.obligations) {
    const MessageHistory& message = messages_[tag];
    obligation.is_stored |=
        message.aggregator == aggregator && message.id.stream_id == range.stream_id &&
        message.id.sequence >= range.sequences.begin && message.id.sequence < range.sequences.end;
  }
}

void Oracle::record_sender_event(std::uint32_t sender, std::uint32_t aggregator,
                                 const Event& event) {
  Sender& state = senders_[sender];
  if (event.kind == EventKind::connected) {
    state.connections[aggregator].has_connected = true;
  } else if (event.kind == EventKind::disconnected) {
    interrupted_names_.insert(state.description.name_index);
  } else if (event.kind == EventKind::stored) {
    for (const StreamRange& range : event.ranges) {
      record_stored_range(state, aggregator, range);
    }
  } else if (event.kind == EventKind::receipts_lost) {
    // A clone may hear the report instead of the original.
    for (Sender& other : senders_) {
      other.connections[aggregator].expects_receipts_lost &=
          other.description.name_index != state.description.name_index;
    }
  } else if (event.kind == EventKind::outbox_behind) {
    state.connections[aggregator].expects_outbox_behind = false;
    if (state.description.is_durable && !aggregators_[aggregator].has_foreign_receipts &&
        !rolled_back_names_.contains(state.description.name_index) &&
        !may_list_evicted_streams(state.description.name_index)) {
      environment_.report_violation("P5: outbox_behind, but the outbox was never rolled back");
    }
  }
}

void Oracle::check_closed_sender(std::uint32_t sender) {
  for (const auto& [tag, obligation] : senders_[sender].obligations) {
    if (!obligation.has_outcome && !obligation.is_stored) {
      report_violation("P2", tag, "the sender closed without an outcome for an unstored message");
    }
  }
}

bool Oracle::record_hand_over(ReceiverProcess process, const Delivery& delivery) {
  const Tag tag = delivery.tag;
  if (tag >= messages_.size() || messages_[tag].id != delivery.id ||
      messages_[tag].aggregator != process.host % aggregators_.size() ||
      make_sender_name(get_name_index(messages_[tag])) != delivery.sender->name) {
    report_violation("P3", tag, "handed over with another MessageId, sender name or receiver");
    return false;
  }
  MessageHistory& message = messages_[tag];
  if (message.outcome == Outcome::not_delivered) {
    report_violation("P2", tag, "handed over after not_delivered");
  }
  if (message.handed_count > 0) {
    check_repeat(process, delivery);
  } else {
    check_order(process, delivery);
    message.first_handed_time = environment_.get_elapsed();
  }
  std::erase_if(releases_, [&](const Release& release) { return release.tag == tag; });
  ++message.handed_count;
  message.flagged_count += delivery.is_redelivered ? 1 : 0;
  message.holders.insert(process);
  return true;
}

void Oracle::check_repeat(ReceiverProcess process, const Delivery& delivery) {
  const MessageHistory& message = messages_[delivery.tag];
  // `consume` has no epoch check, so a fenced receiver may store a receipt after its successor has
  // read the store for the attach that brought the message.
  const std::set<Duration>& attach_times = attach_times_[{process, delivery.sender->name}];
  const auto first_attach = attach_times.lower_bound(message.accept_time);
  const bool is_late_receipt = has_standby_ && !message.is_committed &&
                               first_attach != attach_times.end() &&
                               message.receipt_time > *first_attach - kMaxAttachTime;
  if (!delivery.is_redelivered) {
    report_violation("P3", delivery.tag, "a repeat is not flagged");
    return;
  }
  // A stream that a clone delivered may have been evicted before the original's first attach.
  const Sender& original = senders_[message.sender];
  if (original.obligations.contains(delivery.tag) &&
      original.connections[message.aggregator].unattached_start_count > kept_stream_count_) {
    return;
  }
  if (message.holders.contains(process)) {
    report_violation("P3", delivery.tag, "handed over twice by one process without a release");
  } else if (message.receipt_time && !is_late_receipt) {
    report_violation("P3", delivery.tag, "handed over again although the store has its receipt");
  }
}

void Oracle::check_order(ReceiverProcess process, const Delivery& delivery) {
  const Tag tag = delivery.tag;
  const MessageHistory& message = messages_[tag];
  if (!message.is_ordered) {
    return;
  }
  if (message.predecessor && messages_[*message.predecessor].handed_count == 0 &&
      !may_be_evicted(messages_[*message.predecessor])) {
    report_violation("P4", tag, fmt::format("handed over before tag {}", *message.predecessor));
  }
  // A restored outbox may bring back a message that is older than those of a later start.
  std::optional<Tag>& last_tag =
      senders_[message.sender].connections[message.aggregator].last_first_handed_tag;
  if (last_tag > tag && !rolled_back_names_.contains(get_name_index(message))) {
    report_violation("P4", tag, fmt::format("first handed over after tag {}", *last_tag));
  }
  last_tag = tag;
  for (const Release& release : releases_) {
    const MessageHistory& released = messages_[release.tag];
    // A receiver that was fenced drops the message, and relies on the sender's copy.
    const bool may_be_gone =
        has_standby_ && !senders_[released.sender].obligations.contains(release.tag);
    if (!may_be_gone && release.process == process && release.epoch == delivery.epoch &&
        release.tag < tag && released.sender == message.sender && released.is_ordered &&
        !released.verdict) {
      report_violation("P4", tag, fmt::format("overtook the released tag {}", release.tag));
    }
  }
}

void Oracle::record_release(ReceiverProcess process, const Delivery& delivery) {
  messages_[delivery.tag].holders.erase(process);
  releases_.push_back({process, delivery.tag, delivery.epoch});
}

void Oracle::record_verdict(Tag tag, Verdict verdict, bool is_committed) {
  MessageHistory& message = messages_[tag];
  if (is_committed && message.verdict) {
    report_violation("P3", tag, "a second transaction committed");
  }
  message.verdict = verdict;
  message.first_taken_time = message.first_taken_time.value_or(environment_.get_elapsed());
  if (is_committed) {
    message.is_committed = true;
    record_receipt(message);
  }
  // A copy of the outbox has made up for a receipt that the store had lost.
  for (Sender& sender : senders_) {
    Connection& connection = sender.connections[message.aggregator];
    if (message.outcome && sender.description.name_index == get_name_index(message)) {
      connection.expects_receipts_lost &= !connection.receiver_expects_receipts_lost;
      connection.receiver_expects_receipts_lost = false;
    }
  }
}

void Oracle::record_receiver_event(ReceiverProcess process, const Event& event) {
  const std::size_t aggregator = process.host % aggregators_.size();
  if (event.kind == EventKind::connected) {
    attach_times_[{process, event.peer_name}].insert(environment_.get_elapsed());
  }
  if (event.kind != EventKind::receipts_lost) {
    return;
  }
  if (!aggregators_[aggregator].has_lost_receipts &&
      !may_list_evicted_streams(parse_sender_index(event.peer_name))) {
    environment_.report_violation("P5: receipts_lost, but the store was never rolled back");
  }
  for (Sender& sender : senders_) {
    if (make_sender_name(sender.description.name_index) == event.peer_name) {
      sender.connections[aggregator].receiver_expects_receipts_lost = false;
    }
  }
}

void Oracle::record_sender_stop(std::uint32_t sender) {
  senders_[sender].was_restarted = true;
  for (Connection& connection : senders_[sender].connections) {
    if (!connection.has_connected) {
      interrupted_names_.insert(senders_[sender].description.name_index);
    }
    connection = {.last_first_handed_tag = connection.last_first_handed_tag};
  }
}

void Oracle::record_outbox_rollback(std::uint32_t sender, Duration snapshot_time) {
  Sender& state = senders_[sender];
  state.obligations.clear();
  // After an earlier rollback, a snapshot may be ahead of the outbox that it replaces.
  if (!rolled_back_names_.insert(state.description.name_index).second) {
    return;
  }
  for (const MessageHistory& message : messages_) {
    state.connections[message.aggregator].expects_outbox_behind |=
        message.sender == sender && message.accept_time > snapshot_time && message.receipt_time;
  }
}

void Oracle::record_outbox_clone(std::uint32_t sender) {
  senders_[sender].obligations.clear();
  rolled_back_names_.insert(senders_[sender].description.name_index);
}

void Oracle::record_receiver_stop(ReceiverProcess process, StopCause cause) {
  const auto aggregator = static_cast<std::uint32_t>(process.host % aggregators_.size());
  if (!has_durable_receipts_) {
    record_receipt_loss(aggregator);
    return;
  }
  for (MessageHistory& message : messages_) {
    if (cause == StopCause::drain && message.holders.contains(process)) {
      record_receipt(message);
    }
  }
}

void Oracle::record_receipt_loss(std::uint32_t aggregator) {
  aggregators_[aggregator].has_lost_receipts = true;
  for (MessageHistory& message : messages_) {
    if (message.aggregator == aggregator) {
      message.receipt_time.reset();
    }
  }
  for (Sender& sender : senders_) {
    sender.connections[aggregator].expects_outbox_behind = false;
  }
}

void Oracle::record_receipt_rollback(std::uint32_t aggregator, Duration snapshot_time) {
  record_receipt_loss(aggregator);
  for (Sender& sender : senders_) {
    Connection& connection = sender.connections[aggregator];
    connection.expects_receipts_lost = connection.latest_confirmed_take > snapshot_time;
    connection.receiver_expects_receipts_lost = connection.expects_receipts_lost;
  }
}

void Oracle::record_receipt_clone(std::uint32_t source, std::uint32_t target) {
  // A source that is itself a copy may give the target its own receipts back.
  record_receipt_rollback(
      target, aggregators_[source].has_foreign_receipts ? Duration::max() : Duration::min());
  aggregators_[target].has_foreign_receipts = true;
}

std::optional<std::string> Oracle::find_unfinished_work(std::uint32_t sender) const {
  const Sender& state = senders_[sender];
  for (const auto& [tag, obligation] : state.obligations) {
    if (!obligation.has_outcome) {
      return fmt::format("P8: a message that was handed over {} times has no outcome (tag {})",
                         messages_[tag].handed_count, tag);
    }
  }
  for (const Connection& connection : state.connections) {
    if (connection.expects_receipts_lost || connection.receiver_expects_receipts_lost) {
      return fmt::format("P5: the {} was not told of lost receipts",
                         connection.receiver_expects_receipts_lost ? "receiver" : "sender");
    }
    if (connection.expects_outbox_behind) {
      return "P5: the sender was not told that its outbox is behind";
    }
  }
  return std::nullopt;
}

}  // namespace pullwire::sim
