#include "sender/message_ledger.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "wire/stream_id.hpp"

namespace pullwire {
namespace {

/// The least that a message counts against the send buffer, and what its outcome counts.
constexpr std::uint64_t kMinCharge = 256;

constexpr std::uint64_t get_charge(std::uint64_t size) {
  return std::max(size, kMinCharge);
}

Outcome to_outcome(Verdict verdict) {
  switch (verdict) {
    case Verdict::consumed:
      return Outcome::delivered;
    case Verdict::rejected:
      return Outcome::rejected;
    default:
      return Outcome::unknown;
  }
}

}  // namespace

MessageLedger::MessageLedger(Instant now, SenderContext& context, std::uint32_t connection_index,
                             const ConnectionConfig& config, RecoveredConnection recovered)
    : context_(context),
      connection_index_(connection_index),
      name_(config.receivers[0].name),
      send_buffer_(std::max(config.send_buffer, kMinCharge)),
      queue_(recovered.pending_messages.empty() ? recovered.next_sequence
                                                : recovered.pending_messages.front().sequence),
      streams_(std::move(recovered.streams)),
      store_id_(recovered.receipt_store_id),
      attach_state_(std::move(recovered.attach_state)),
      recovered_state_{.last_stored_tag = recovered.last_stored_tag},
      reported_stored_sequence_(recovered.next_sequence) {
  // A fresh stream at every start: a restored disk must not give a new message an old identity.
  streams_.push_back({draw_stream_id(context.random), recovered.next_sequence});
  auto pending = recovered.pending_messages.begin();
  while (queue_.get_next_sequence() < recovered.next_sequence) {
    OutgoingMessage message{.state = OutgoingMessage::State::completed};
    if (pending != recovered.pending_messages.end() &&
        pending->sequence == queue_.get_next_sequence()) {
      buffered_bytes_ += get_charge(pending->payload.bytes.size());
      recovered_state_.pending_tags.push_back(pending->tag);
      ++statistics_.pending_messages;
      message = {std::move(pending->payload), pending->tag, now, pending->is_ordered, true};
      ++pending;
    }
    queue_.push_message(std::move(message));
    queue_.mark_next_stored();
  }
  for (const StoredOutcome& outcome : recovered.outcomes) {
    report_outcome(outcome);
  }
}

MessageId MessageLedger::get_message_id(std::uint64_t sequence) const {
  const auto next = std::ranges::upper_bound(streams_, sequence, {}, &StreamStart::first_sequence);
  PW_CHECK(next != streams_.begin());
  return {std::prev(next)->stream_id, sequence};
}

bool MessageLedger::has_room_for(std::uint64_t size) const {
  return buffered_bytes_ + get_charge(size) <= send_buffer_ &&
         queue_.get_next_sequence() - queue_.get_first_sequence() < kMaxPendingMessages;
}

Status MessageLedger::check_capacity(std::uint64_t size) {
  if (context_.is_closed) {
    return Error{ErrorCode::closed, "the sender is closed"};
  }
  if (const std::uint64_t limit = std::min(context_.max_message_size, receiver_size_limit_);
      size > limit) {
    return Error{ErrorCode::message_too_large,
                 fmt::format("the message has {} bytes, but the {}'s max_message_size is {}", size,
                             limit == context_.max_message_size ? "sender" : "receiver", limit)};
  }
  if (streams_.size() > kMaxAttachStreams) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("the outbox holds messages of {} earlier starts; let them drain and "
                             "open the sender again",
                             kMaxAttachStreams)};
  }
  if (!has_room_for(size)) {
    blocked_size_ = std::min(size, blocked_size_.value_or(size));
    return Error{ErrorCode::would_block, fmt::format("the send buffer holds {} of {} bytes",
                                                     buffered_bytes_, send_buffer_)};
  }
  return {};
}

Result<MessageId> MessageLedger::submit_message(Instant now, SharedPayload payload,
                                                const SendOptions& options) {
  if (const Status status = check_capacity(payload.bytes.size()); !status) {
    return status.error();
  }
  const std::uint64_t sequence = queue_.get_next_sequence();
  buffered_bytes_ += get_charge(payload.bytes.size());
  ++statistics_.pending_messages;
  if (context_.is_durable) {
    if (sequence == streams_.back().first_sequence) {
      context_.outbox.add_record(now, connection_index_, {name_, streams_.back()});
    }
    context_.outbox.add_record(
        now, connection_index_,
        {name_, StoredMessage{sequence, options.tag, options.ordered, payload}});
  }
  queue_.push_message({std::move(payload), options.tag, now, options.ordered,
                       flagged_tag_ceiling_ && options.tag <= *flagged_tag_ceiling_});
  if (!context_.is_durable) {
    queue_.mark_next_stored();
  }
  return MessageId{streams_.back().stream_id, sequence};
}

void MessageLedger::apply_outcomes(Instant now, const OutcomeRun& run) {
  const std::uint64_t end = std::min(run.sequences.end, queue_.get_stored_sequence());
  for (std::uint64_t sequence = std::max(run.sequences.begin, queue_.get_first_sequence());
       sequence < end; sequence = std::max(sequence + 1, queue_.get_first_sequence())) {
    const OutgoingMessage& message = queue_.get_message(sequence);
    if (message.state != OutgoingMessage::State::pending) {
      continue;
    }
    StoredOutcome outcome{sequence, message.tag, to_outcome(run.verdict), run.rejection_code,
                          run.rejection_reason};
    queue_.mark_answered(sequence);
    if (context_.is_durable) {
      context_.outbox.add_record(now, connection_index_, {name_, std::move(outcome)});
    } else {
      complete_message(outcome);
    }
  }
}

void MessageLedger::report_outcome(const StoredOutcome& outcome) {
  unacknowledged_.insert_value(outcome.sequence);
  buffered_bytes_ += kMinCharge;
  context_.completions.push_back({get_message_id(outcome.sequence), outcome.tag, outcome.outcome,
                                  outcome.rejection_code, outcome.rejection_reason,
                                  connection_index_});
}

void MessageLedger::complete_message(const StoredOutcome& outcome) {
  const std::uint64_t size = queue_.get_message(outcome.sequence).size;
  buffered_bytes_ -= get_charge(size);
  --statistics_.pending_messages;
  if (outcome.outcome == Outcome::delivered) {
    ++statistics_.delivered_messages;
    statistics_.delivered_bytes += size;
  }
  statistics_.rejected_messages += outcome.outcome == Outcome::rejected ? 1 : 0;
  queue_.mark_completed(outcome.sequence);
  report_outcome(outcome);
  signal_writable();
}

void MessageLedger::acknowledge_outcome(Instant now, std::uint64_t sequence) {
  if (!unacknowledged_.contains(sequence)) {
    return;
  }
  unacknowledged_.erase({sequence, sequence + 1});
  buffered_bytes_ -= kMinCharge;
  if (context_.is_durable && sequence < queue_.get_stored_sequence()) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredAcknowledgement{sequence}});
  }
  signal_writable();
}

void MessageLedger::signal_writable() {
  if (blocked_size_ && has_room_for(*blocked_size_)) {
    blocked_size_.reset();
    context_.events.push_back({.kind = EventKind::writable, .peer_name = name_});
  }
}

void MessageLedger::handle_committed_record(const OutboxRecord& record) {
  if (std::holds_alternative<StoredMessage>(record.change) && !context_.is_closed) {
    queue_.mark_next_stored();
  } else if (const auto* outcome = std::get_if<StoredOutcome>(&record.change)) {
    complete_message(*outcome);
  } else if (std::holds_alternative<StoredAttachState>(record.change)) {
    --unsynced_attach_state_count_;
  }
}

void MessageLedger::report_stored_messages() {
  const SequenceRange stored{reported_stored_sequence_, queue_.get_stored_sequence()};
  if (stored.begin != stored.end) {
    reported_stored_sequence_ = stored.end;
    context_.events.push_back({.kind = EventKind::stored,
                               .peer_name = name_,
                               .ranges = {{streams_.back().stream_id, stored}}});
  }
}

void MessageLedger::store_attach_state(Instant now, std::vector<std::byte> state) {
  if (state == attach_state_) {
    return;
  }
  attach_state_ = std::move(state);
  if (context_.is_durable) {
    ++unsynced_attach_state_count_;
    context_.outbox.add_record(now, connection_index_, {name_, StoredAttachState{attach_state_}});
  }
}

void MessageLedger::confirm_sender_name(Instant now) {
  OutboxNames& names = context_.outbox_identity.names;
  if (names.sender_name != context_.sender_name) {
    names.sender_name = context_.sender_name;
    context_.outbox.add_record(now, connection_index_, {.change = names});
  }
}

std::vector<StreamRange> MessageLedger::list_streams() const {
  // Past the limit the newest stream stays empty, and `check_capacity` keeps it so.
  const std::size_t count = std::min(streams_.size(), kMaxAttachStreams);
  std::vector<StreamRange> streams;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t end = index + 1 < count ? streams_[index + 1].first_sequence : kMaxCounter;
    streams.push_back({streams_[index].stream_id, {streams_[index].first_sequence, end}});
  }
  return streams;
}

IntervalSet MessageLedger::get_confirmed_sequences() const {
  IntervalSet confirmed;
  confirmed.insert({0, queue_.get_first_sequence()});
  for (std::uint64_t sequence = queue_.get_first_sequence();
       sequence < queue_.get_stored_sequence(); ++sequence) {
    if (queue_.get_message(sequence).state != OutgoingMessage::State::pending) {
      confirmed.insert_value(sequence);
    }
  }
  return confirmed;
}

std::uint64_t MessageLedger::get_exposed_sequence() const {
  std::uint64_t end = queue_.get_stored_sequence();
  while (!context_.is_durable && end > queue_.get_first_sequence() &&
         !queue_.get_message(end - 1).may_repeat && !queue_.get_message(end - 1).was_transmitted) {
    --end;
  }
  return end;
}

void MessageLedger::flag_sequences(const IntervalSet& sequences) {
  for (const Interval& range :
       sequences.intersect({queue_.get_first_sequence(), queue_.get_next_sequence()})) {
    for (std::uint64_t sequence = range.begin; sequence < range.end; ++sequence) {
      queue_.get_message(sequence).may_repeat = true;
    }
  }
}

void MessageLedger::flag_tags_through(std::optional<std::uint64_t> ceiling) {
  flagged_tag_ceiling_ = ceiling;
  for (std::uint64_t sequence = queue_.get_first_sequence();
       ceiling && sequence < queue_.get_next_sequence(); ++sequence) {
    OutgoingMessage& message = queue_.get_message(sequence);
    message.may_repeat |= message.tag <= *ceiling;
  }
}

void MessageLedger::flag_stored_messages(Instant time) {
  for (std::uint64_t sequence = queue_.get_first_sequence();
       sequence < queue_.get_next_sequence() &&
       (sequence < queue_.get_stored_sequence() ||
        context_.outbox.was_attempted(connection_index_, sequence));
       ++sequence) {
    OutgoingMessage& message = queue_.get_message(sequence);
    message.may_repeat |= message.submit_time <= time;
  }
}

void MessageLedger::set_receiver(Instant now, const UniqueId& store_id,
                                 std::uint64_t max_message_size) {
  receiver_size_limit_ = max_message_size;
  if (std::exchange(store_id_, store_id) != store_id && context_.is_durable) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredReceiptStoreId{store_id}});
  }
}

void MessageLedger::close() {
  const std::uint64_t end = queue_.get_next_sequence();
  for (std::uint64_t sequence = context_.is_durable ? queue_.get_stored_sequence() : 0;
       (sequence = std::max(sequence, queue_.get_first_sequence())) < end; ++sequence) {
    const OutgoingMessage& message = queue_.get_message(sequence);
    if (message.state == OutgoingMessage::State::pending) {
      const bool may_arrive = message.may_repeat || message.was_transmitted ||
                              context_.outbox.was_attempted(connection_index_, sequence);
      queue_.mark_answered(sequence);
      complete_message(
          {sequence, message.tag, may_arrive ? Outcome::unknown : Outcome::not_delivered});
    }
  }
}

ConnectionStatistics MessageLedger::get_statistics(Instant now) const {
  ConnectionStatistics statistics = statistics_;
  statistics.peer_name = name_;
  statistics.buffered_bytes = buffered_bytes_;
  if (queue_.get_first_sequence() != queue_.get_next_sequence()) {
    statistics.oldest_unconfirmed_age =
        now - queue_.get_message(queue_.get_first_sequence()).submit_time;
  }
  return statistics;
}

}  // namespace pullwire
