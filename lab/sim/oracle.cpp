#include "lab/sim/oracle.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "lab/sim/host_configs.hpp"

namespace pullwire::sim {

namespace {

/// As docs/limits.md states it.
constexpr std::ptrdiff_t kKeptRejectionCount = 128;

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
      aggregator_count_(aggregator_count),
      has_durable_receipts_(has_durable_receipts),
      has_standby_(has_standby),
      rollbacks_(environment, log_, senders, aggregator_count, kept_stream_count) {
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

bool Oracle::may_be_forgotten(Tag tag) const {
  const MessageHistory& message = log_.messages[tag];
  if (rollbacks_.may_be_evicted(tag) || (message.verdict && rollbacks_.was_receipt_lost(tag))) {
    return true;
  }
  const auto is_rejected = [&](Tag other) {
    return log_.messages[other].verdict == Verdict::rejected;
  };
  return message.verdict && rollbacks_.was_rolled_back(get_name_index(message)) &&
         std::ranges::count_if(
             log_.list_tags({message.id.stream_id, {message.id.sequence, UINT64_MAX}}),
             is_rejected) > kKeptRejectionCount;
}

void Oracle::record_sender_start(std::uint32_t sender, const std::vector<Tag>& pending_tags,
                                 const std::vector<Completion::Data>& recovered_outcomes) {
  Sender& state = senders_[sender];
  const std::map<Tag, Obligation> previous = std::exchange(state.obligations, {});
  state.is_closing = false;
  for (const Tag tag : pending_tags) {
    const MessageHistory& message = log_.messages.at(tag);
    Connection& connection = state.connections[message.aggregator];
    state.obligations[tag] = {.is_stored = true};
    connection.pending_bytes += message.size;
    if (message.is_ordered) {
      connection.last_ordered_tag = tag;
    }
    const bool is_rolled_back = rollbacks_.was_rolled_back(state.description.name_index);
    if (message.outcome == Outcome::not_delivered ||
        (message.outcome && message.outcome != Outcome::unknown && !is_rolled_back)) {
      report_violation("P2", tag, "a message with an outcome was recovered as pending");
    }
  }
  std::vector<Tag> recovered_tags = pending_tags;
  for (const Completion::Data& completion : recovered_outcomes) {
    recovered_tags.push_back(completion.tag);
    state.obligations[completion.tag] = {.is_stored = true};
    state.connections[completion.connection_index].pending_bytes +=
        log_.messages.at(completion.tag).size;
  }
  rollbacks_.record_recovery(sender, recovered_tags);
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
  if (!log_.tags.emplace(message.id, tag).second) {
    report_violation("P3", tag, "a new message got the MessageId of an earlier one");
  }
  log_.messages.push_back(std::move(message));
  rollbacks_.record_acceptance(tag);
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
  MessageHistory& message = log_.messages[completion.tag];
  state.connections[message.aggregator].pending_bytes -= message.size;
  if (obligation->second.is_stored || !state.is_closing) {
    rollbacks_.record_outcome(sender, completion.tag);
  }
  if (!message.outcome) {
    message.outcome = completion.outcome;
    message.outcome_time = environment_.get_elapsed();
  }
}

void Oracle::check_outcome(std::uint32_t sender, const Completion::Data& completion) {
  const Tag tag = completion.tag;
  const MessageHistory& message = log_.messages[tag];
  const Sender& state = senders_[sender];
  const bool is_ended_by_close = state.is_closing && !state.obligations.at(tag).is_stored;
  if (completion.id != message.id || completion.connection_index != message.aggregator) {
    report_violation("P2", tag, "the outcome has another MessageId or connection");
  }
  if (!is_ended_by_close && !rollbacks_.was_receipt_written(tag)) {
    report_violation("P1", tag, "an outcome before the store had a receipt");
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
      if (!is_ended_by_close && !may_be_forgotten(tag)) {
        report_violation("P2", tag, "unknown, without a close or a lost verdict");
      }
      break;
  }
}

void Oracle::record_acknowledgement(std::uint32_t sender, Tag tag) {
  senders_[sender].obligations.erase(tag);
}

void Oracle::record_stored_range(Sender& sender, const StreamRange& range) {
  for (const Tag tag : log_.list_tags(range)) {
    rollbacks_.record_storage(tag);
    if (const auto obligation = sender.obligations.find(tag);
        obligation != sender.obligations.end()) {
      obligation->second.is_stored = true;
    }
  }
}

void Oracle::record_sender_event(std::uint32_t sender, std::uint32_t aggregator,
                                 const Event& event) {
  Sender& state = senders_[sender];
  if (event.kind == EventKind::stored) {
    for (const StreamRange& range : event.ranges) {
      record_stored_range(state, range);
    }
  }
  rollbacks_.record_sender_event(sender, aggregator, event);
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
  if (tag >= log_.messages.size() || log_.messages[tag].id != delivery.id ||
      log_.messages[tag].aggregator != process.host % aggregator_count_ ||
      make_sender_name(get_name_index(log_.messages[tag])) != delivery.sender->name) {
    report_violation("P3", tag, "handed over with another MessageId, sender name or receiver");
    return false;
  }
  MessageHistory& message = log_.messages[tag];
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
  const MessageHistory& message = log_.messages[delivery.tag];
  if (!delivery.is_redelivered) {
    report_violation("P3", delivery.tag, "a repeat is not flagged");
    return;
  }
  if (message.holders.contains(process)) {
    report_violation("P3", delivery.tag, "handed over twice by one process without a release");
    return;
  }
  const StoredReceipt* receipt = rollbacks_.find_receipt(delivery.tag);
  if (receipt == nullptr) {
    return;
  }
  // `consume` has no epoch check, so a fenced receiver may store a receipt after its successor has
  // read the store.
  const bool is_fenced_write = receipt->writer.value_or(process) != process;
  // An outbox that had the outcome may report the loss of its receipt after a copy has queued it.
  const bool is_restored_range = !receipt->has_verdict &&
                                 rollbacks_.was_receipt_lost(delivery.tag) &&
                                 rollbacks_.was_rolled_back(get_name_index(message));
  const bool is_late_receipt =
      (is_fenced_write || is_restored_range) &&
      receipt->write_time >=
          rollbacks_.get_first_read_time(process, get_name_index(message), delivery.epoch);
  if (!is_late_receipt) {
    report_violation("P3", delivery.tag, "handed over again although the store has its receipt");
  }
}

void Oracle::check_skipped_messages(Tag tag) {
  // Only a store that has lost its forgotten verdict lets a skipped message through.
  const MessageHistory& message = log_.messages[tag];
  if (message.skip_time > rollbacks_.get_replacement_time(message.aggregator)) {
    report_violation("P4", tag, "first handed over after a successor");
  }
  for (std::optional<Tag> other = message.predecessor;
       other && log_.messages[*other].handed_count == 0 && !log_.messages[*other].skip_time;
       other = log_.messages[*other].predecessor) {
    if (!rollbacks_.may_be_evicted(*other)) {
      report_violation("P4", tag, fmt::format("handed over before tag {}", *other));
    }
    log_.messages[*other].skip_time = environment_.get_elapsed();
  }
}

void Oracle::check_order(ReceiverProcess process, const Delivery& delivery) {
  const Tag tag = delivery.tag;
  const MessageHistory& message = log_.messages[tag];
  if (!message.is_ordered) {
    return;
  }
  check_skipped_messages(tag);
  // A restored outbox may bring back a message that is older than those of a later start.
  std::optional<Tag>& last_tag =
      senders_[message.sender].connections[message.aggregator].last_first_handed_tag;
  if (last_tag > tag && !rollbacks_.was_rolled_back(get_name_index(message))) {
    report_violation("P4", tag, fmt::format("first handed over after tag {}", *last_tag));
  }
  last_tag = tag;
  for (const Release& release : releases_) {
    const MessageHistory& released = log_.messages[release.tag];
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
  log_.messages[delivery.tag].holders.erase(process);
  releases_.push_back({process, delivery.tag, delivery.epoch});
}

void Oracle::record_verdict(Tag tag, Verdict verdict, bool is_committed) {
  MessageHistory& message = log_.messages[tag];
  if (is_committed && message.verdict) {
    report_violation("P3", tag, "a second transaction committed");
  }
  message.verdict = verdict;
  message.first_taken_time = message.first_taken_time.value_or(environment_.get_elapsed());
}

void Oracle::record_sender_stop(std::uint32_t sender) {
  for (Connection& connection : senders_[sender].connections) {
    connection = {.last_first_handed_tag = connection.last_first_handed_tag};
  }
}

void Oracle::record_outbox_rollback(std::uint32_t sender, const OutboxModel& outbox) {
  senders_[sender].obligations.clear();
  rollbacks_.replace_outbox(sender, outbox);
}

void Oracle::record_receiver_stop(ReceiverProcess process, StopCause cause) {
  for (Tag tag = 0; cause == StopCause::drain && tag < log_.messages.size(); ++tag) {
    if (log_.messages[tag].holders.contains(process) && rollbacks_.find_receipt(tag) == nullptr &&
        !rollbacks_.was_receipt_lost(tag)) {
      report_violation("P3", tag, "a drain ended before the store had the receipt");
    }
  }
  if (!has_durable_receipts_) {
    rollbacks_.replace_store(process.host % aggregator_count_, {});
  }
}

std::optional<std::string> Oracle::find_unfinished_work(std::uint32_t sender) const {
  const Sender& state = senders_[sender];
  for (const auto& [tag, obligation] : state.obligations) {
    if (!obligation.has_outcome) {
      return fmt::format("P8: a message that was handed over {} times has no outcome (tag {})",
                         log_.messages[tag].handed_count, tag);
    }
  }
  if (rollbacks_.expects_attach(sender)) {
    return "P5: no attach followed a rollback";
  }
  return std::nullopt;
}

}  // namespace pullwire::sim
