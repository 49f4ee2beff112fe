#include "sender/messages/message_ledger.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "sender/connection/group_routing.hpp"
#include "store/log/crc32c.hpp"
#include "wire/headers.hpp"
#include "wire/stream_id.hpp"

namespace pullwire {
namespace {

/// Reads and commits take turns: a shorter read slows the drain, and a longer one the commits.
constexpr std::uint64_t kMaxReadCharge = 8_MiB;
/// Further ranges of a stream widen its last one.
constexpr std::size_t kMaxDamagedRangeCount = 4096;

Outcome to_outcome(Verdict verdict) {
  switch (verdict) {
    case Verdict::consumed:
      return Outcome::delivered;
    case Verdict::rejected:
      return Outcome::rejected;
    case Verdict::cancelled:
      return Outcome::not_delivered;
    default:
      return Outcome::unknown;
  }
}

/// Two runs of a reverted sender differ in `now` unless their clock is coarse.
std::uint32_t compute_fingerprint(std::uint32_t previous_value, Instant now, std::uint64_t tag,
                                  std::span<const std::byte> payload) {
  constexpr std::size_t kMaxHashedSize = 4096;
  const std::array<std::uint64_t, 3> fields = {
      static_cast<std::uint64_t>(now.time_since_epoch().count()), tag, payload.size()};
  const std::uint32_t checksum = extend_crc32c(previous_value, std::as_bytes(std::span(fields)));
  return std::max(1U,
                  extend_crc32c(checksum, payload.first(std::min(payload.size(), kMaxHashedSize))));
}

/// Returns another id for each `key`, with the layout of `id`.
StreamId derive_stream_id(StreamId id, std::uint64_t key) {
  constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  auto words = std::bit_cast<std::array<std::uint64_t, 2>>(id);
  words[0] = std::rotl((words[0] + key + 1) * kOddMultiplier, 32);
  return std::bit_cast<StreamId>(words);
}

/// An urgent lane may be opened long after the start. By then a revert may have made the random
/// source repeat an id of another connection, so the lane's id follows from that of the start.
StreamId choose_first_stream_id(const SenderContext& context, const std::string& name) {
  if (get_connection_priority(name) == Priority::normal) {
    return draw_stream_id(context.random);
  }
  auto words = std::bit_cast<std::array<std::uint64_t, 2>>(context.instance_id);
  for (std::uint64_t& word : words) {
    word ^= hash_name(name);
  }
  return make_stream_id(std::bit_cast<UniqueId>(words));
}

void append_id(std::vector<StreamRange>& ranges, const MessageId& id) {
  if (ranges.empty() || ranges.back().stream_id != id.stream_id ||
      ranges.back().sequences.end != id.sequence) {
    ranges.push_back({id.stream_id, {id.sequence, id.sequence}});
  }
  ++ranges.back().sequences.end;
}

}  // namespace

MessageLedger::MessageLedger(Instant now, SenderContext& context, std::uint32_t connection_index,
                             const ConnectionConfig& config, RecoveredConnection recovered)
    : context_(context),
      connection_index_(connection_index),
      name_(config.get_name()),
      budget_(context, connection_index, config.send_buffer, get_connection_priority(name_)),
      backlog_(now, recovered,
               context.outbox_clock.convert_submit_time(now, recovered.backlog.first_submit_time)),
      queue_(backlog_.empty() ? recovered.next_sequence : backlog_.get_first_sequence(),
             get_connection_priority(name_)),
      meter_(queue_, backlog_, recovered),
      next_sequence_(recovered.next_sequence),
      stored_sequence_(recovered.next_sequence),
      last_stored_tag_(recovered.last_stored_tag),
      recovered_passed_tag_(recovered.passed_tag),
      streams_(std::move(recovered.streams)),
      store_id_(recovered.receipt_store_id),
      attach_state_(std::move(recovered.attach_state)),
      recovered_state_{.last_stored_tag = recovered.last_stored_tag},
      damaged_ranges_(std::move(recovered.damaged_ranges)) {
  queue_.set_unordered_end(recovered.unordered_end);
  queue_.set_accepted_sequence(recovered.next_sequence);
  // A fresh stream at every start: a restored disk must not give a new message an old identity.
  streams_.push_back({choose_first_stream_id(context, name_), recovered.next_sequence});
  for (const StreamStart& stream : streams_) {
    queue_.mark_stream_start(stream.first_sequence);
  }
  if (recovered.pending_tags) {
    recovered_state_.pending_tags = std::move(*recovered.pending_tags);
  } else {
    unlisted_sequences_ = std::move(recovered.pending_messages);
  }
  for (const StoredOutcome& outcome : recovered.outcomes) {
    report_outcome(outcome);
  }
  if (!damaged_ranges_.empty()) {
    report_damage(damaged_ranges_);
  }
}

const StreamStart& MessageLedger::get_stream(std::uint64_t sequence) const {
  const auto next = std::ranges::upper_bound(streams_, sequence, {}, &StreamStart::first_sequence);
  return next == streams_.begin() ? *next : *std::prev(next);
}

SequenceRange MessageLedger::get_stream_sequences(std::uint64_t sequence) const {
  const auto next = std::ranges::upper_bound(streams_, sequence, {}, &StreamStart::first_sequence);
  return {get_stream(sequence).first_sequence,
          next == streams_.end() ? kMaxCounter : next->first_sequence};
}

MessageId MessageLedger::get_message_id(std::uint64_t sequence) const {
  PW_CHECK(sequence >= streams_.front().first_sequence);
  return {get_stream(sequence).stream_id, sequence};
}

MessageId MessageLedger::get_accepted_id(std::uint64_t sequence) const {
  for (const auto& [stream_id, sequences] : moved_ranges_) {
    if (sequence >= sequences.begin && sequence < sequences.end) {
      return {stream_id, sequence};
    }
  }
  return get_message_id(sequence);
}

UniqueId MessageLedger::restart_stream(Instant now, std::uint64_t first_sequence,
                                       std::uint32_t fingerprint) {
  const StreamStart former = get_stream(first_sequence);
  // The random source was reverted too, and repeats itself after each revert to that snapshot.
  const StreamId drawn_id = derive_stream_id(
      draw_stream_id(context_.random), static_cast<std::uint64_t>(now.time_since_epoch().count()));
  const StreamStart stream{
      fingerprint != 0
          ? derive_stream_id(derive_stream_id(former.stream_id, first_sequence), fingerprint)
          : drawn_id,
      first_sequence};
  auto next = std::ranges::upper_bound(streams_, first_sequence, {}, &StreamStart::first_sequence);
  const bool is_last = next == streams_.end();
  moved_ranges_.push_back(
      {former.stream_id, {first_sequence, is_last ? next_sequence_ : next->first_sequence}});
  if (first_sequence == former.first_sequence) {
    next = streams_.erase(std::prev(next));
  }
  next = streams_.insert(next, stream);
  queue_.mark_stream_start(first_sequence);
  if (is_last) {
    queue_.reset_announced(first_sequence);
  }
  IntervalSet accepted;
  accepted.insert({0, next_sequence_});
  flag_sequences(accepted);
  if (context_.is_durable && first_sequence > stored_sequence_) {
    context_.outbox.add_record(now, connection_index_, {name_, stream});
    unsynced_streams_.assign({stream});
  } else if (context_.is_durable) {
    // In the outbox, a stream start replaces all later ones.
    unsynced_streams_.assign(next, streams_.end());
    for (const StreamStart& start : unsynced_streams_) {
      context_.outbox.add_stream_restart(now, connection_index_, {name_, start});
    }
    // The record of `former` may still wait, and would replace that one.
    if (stored_sequence_ <= former.first_sequence) {
      context_.outbox.add_record(now, connection_index_, {name_, stream});
      unsynced_streams_.push_back(stream);
    }
  }
  return drawn_id;
}

std::optional<std::uint32_t> MessageLedger::request_fingerprint(std::uint64_t sequence) {
  const std::uint32_t value = queue_.get_fingerprint(sequence);
  // The outbox keeps those of an earlier start's completed messages. Only an ambiguous message
  // needs it, since the outcome of any other is a proof.
  const bool is_in_outbox =
      backlog_.contains(sequence) ||
      (value == 0 && context_.is_durable && sequence < stored_sequence_ && is_ambiguous(sequence));
  context_.may_need_read |= is_in_outbox;
  return is_in_outbox ? requested_fingerprints_[sequence] : value;
}

Status MessageLedger::check_capacity(std::uint64_t size) {
  if (context_.is_closed) {
    return Error{ErrorCode::closed, "the sender is closed"};
  }
  if (const std::uint64_t limit =
          std::min(context_.max_message_size, queue_.get_receiver_size_limit());
      size > limit) {
    return Error{ErrorCode::message_too_large,
                 fmt::format("the message has {} bytes, but the {}'s max_message_size is {}", size,
                             limit == context_.max_message_size ? "sender" : "receiver", limit)};
  }
  if (has_excess_streams()) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("the outbox holds messages of {} earlier starts; let them drain and "
                             "open the sender again",
                             kMaxAttachStreams)};
  }
  Status status = budget_.check_acceptance(size);
  if (!status) {
    meter_.record_refusal();
  }
  return status;
}

Result<MessageId> MessageLedger::submit_message(Instant now, SharedPayload payload,
                                                const SendOptions& options,
                                                std::uint32_t saved_size) {
  const std::uint64_t counted_size = get_counted_size(payload.bytes.size(), options.headers);
  if (const Status status = check_capacity(counted_size + saved_size); !status) {
    return status.error();
  }
  const std::uint64_t sequence = next_sequence_++;
  if (!options.ordered) {
    queue_.set_unordered_end(next_sequence_);
  }
  last_fingerprint_ = compute_fingerprint(last_fingerprint_, now, options.tag, payload.bytes);
  budget_.set_unstored_count(next_sequence_ - stored_sequence_);
  const std::uint64_t expiry_time = options.expires_at ? to_expiry_time(*options.expires_at) : 0;
  const bool has_headers = !options.headers.empty();
  const auto size = static_cast<std::uint32_t>(payload.bytes.size()) + saved_size;
  meter_.add_message(now, size);
  unstored_messages_.push_back({options.tag, size});
  if (context_.is_durable) {
    queue_.set_accepted_sequence(next_sequence_);
    if (sequence == streams_.back().first_sequence) {
      context_.outbox.add_record(now, connection_index_, {name_, streams_.back()});
    }
    context_.outbox.add_record(
        now, connection_index_,
        {name_, StoredMessage{sequence, options.tag, options.ordered, payload, false, has_headers,
                              expiry_time, Cancellation::none, context_.has_increasing_tags,
                              last_fingerprint_, context_.outbox_clock.get_submit_time(now), 0,
                              saved_size}});
  }
  if (backlog_.empty() && swapper_.has_window_room(counted_size)) {
    queue_message({.payload = std::move(payload),
                   .tag = options.tag,
                   .submit_time = now,
                   .original_submit_time = now,
                   .original_size = size,
                   .is_ordered = options.ordered,
                   .may_repeat = flagged_tag_ceiling_ && options.tag <= *flagged_tag_ceiling_,
                   .has_headers = has_headers,
                   .expiry_time = expiry_time,
                   .fingerprint = {last_fingerprint_},
                   .saved_size = saved_size});
  } else {
    backlog_.add_message(now, sequence);
    context_.may_need_read = true;
  }
  if (!context_.is_durable) {
    handle_stored_sequence(now, nullptr);
  }
  return MessageId{streams_.back().stream_id, sequence};
}

void MessageLedger::store_passed_tag(Instant now, std::optional<std::uint64_t> tag) {
  if (std::exchange(passed_tag_, tag) != tag) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredPassedTag{tag}});
  }
}

void MessageLedger::queue_message(OutgoingMessage message) {
  if (message.expiry_time != 0) {
    cancellations_.add_expiry(message.expiry_time, queue_.get_next_sequence());
  }
  budget_.add_message(message.payload.bytes.size());
  queue_.push_message(std::move(message));
}

void MessageLedger::cancel_message(Instant now, std::uint64_t sequence) {
  if (sequence < queue_.get_next_sequence() || backlog_.contains(sequence)) {
    cancellations_.cancel_message(now, sequence, Cancellation::requested, stored_sequence_);
    signal_writable();
  }
}

Instant MessageLedger::expire_messages(Instant now) {
  if (now >= flush_expiry_time_) {
    flush_sequence_ = 0;
  }
  const std::uint64_t charge = budget_.get_used_charge();
  const Instant deadline = cancellations_.expire_messages(now);
  if (budget_.get_used_charge() != charge) {
    signal_writable();
  }
  return deadline;
}

void MessageLedger::withdraw_message(std::uint64_t sequence) {
  PW_CHECK(sequence >= stored_sequence_);
  all_withdrawals_.insert_value(sequence);
  meter_.remove_message(get_unstored_size(sequence));
  if (sequence < queue_.get_next_sequence()) {
    cancellations_.stop_message(sequence, Cancellation::none);
  } else {
    backlog_.cancel_message(sequence);
  }
  if (!context_.outbox.cancel_message(connection_index_, sequence)) {
    withdrawn_.insert_value(sequence);
  }
  if (withdrawn_.contains(sequence) ||
      sequence < context_.outbox.get_progress(connection_index_).doubtful_sequence) {
    doubtful_withdrawals_.insert_value(sequence);
  }
  signal_writable();
}

std::uint64_t MessageLedger::get_read_sequence() const {
  const IntervalSet& missing = queue_.get_missing_payloads();
  return missing.empty() ? queue_.get_next_sequence() : missing.front().begin;
}

SendBudget::Scope MessageLedger::get_backlog_scope() const {
  return get_read_sequence() < flush_sequence_ ? SendBudget::Scope::messages
                                               : SendBudget::Scope::messages_and_outcomes;
}

std::uint64_t MessageLedger::get_max_read_charge() const {
  return std::min({kMaxReadCharge, budget_.get_free_charge(get_backlog_scope()),
                   context_.has_urgent_lane ? context_.outbox.get_request_limit() : UINT64_MAX});
}

std::optional<OutboxRead> MessageLedger::plan_read() {
  std::vector<std::uint64_t> sequences;
  for (const auto& [sequence, fingerprint] : requested_fingerprints_) {
    if (!fingerprint && sequence < stored_sequence_) {
      sequences.push_back(sequence);
    }
  }
  if (!sequences.empty()) {
    return OutboxRead{.connection_name = name_, .fingerprint_sequences = std::move(sequences)};
  }
  if (const IntervalSet& missing = queue_.get_missing_payloads(); !missing.empty()) {
    swapper_.make_room_to_reload(get_backlog_scope());
    if (!swapper_.has_room_to_reload(get_backlog_scope())) {
      return std::nullopt;
    }
    return OutboxRead{.connection_name = name_,
                      .sequences = missing.front(),
                      .max_charge = get_max_read_charge(),
                      .may_first_exceed_bound = true};
  }
  const std::uint64_t begin = queue_.get_next_sequence();
  if (queue_.is_throttled() && queue_.has_later_unordered() &&
      !swapper_.has_window_room(next_read_charge_, get_backlog_scope())) {
    swapper_.unload_acked_payloads();
  }
  if (begin >= stored_sequence_ ||
      !swapper_.has_window_room(next_read_charge_, get_backlog_scope())) {
    return std::nullopt;
  }
  return OutboxRead{
      .connection_name = name_,
      .sequences = {begin, std::min(stored_sequence_, begin + budget_.get_free_count())},
      .max_charge = get_max_read_charge(),
      .may_first_exceed_bound = next_read_charge_ != 0,
      .current_time = context_.read_expiry_clock()};
}

void MessageLedger::reload_payloads(const OutboxRead& read, const OutboxReadResult& result,
                                    std::vector<StreamRange>& damaged) {
  for (std::uint64_t sequence = get_read_sequence();
       sequence >= read.sequences.begin &&
       sequence < std::min(result.end_sequence, queue_.get_next_sequence()) &&
       swapper_.has_room_to_reload(get_backlog_scope());
       sequence = get_read_sequence()) {
    const auto stored =
        std::ranges::lower_bound(result.messages, sequence, {}, &StoredMessage::sequence);
    const bool is_intact =
        stored != result.messages.end() && stored->sequence == sequence && !stored->is_damaged;
    if (!is_intact) {
      append_id(damaged, get_accepted_id(sequence));
    }
    swapper_.reload_first_payload(is_intact ? std::optional(stored->payload) : std::nullopt);
  }
}

void MessageLedger::handle_read(Instant now, const OutboxRead& read,
                                const OutboxReadResult& result) {
  const auto get_fingerprint = [&](std::uint64_t sequence) {
    const auto entry = result.fingerprints.find(sequence);
    return entry != result.fingerprints.end() ? entry->second : 0;
  };
  for (const std::uint64_t sequence : read.fingerprint_sequences) {
    requested_fingerprints_[sequence] = get_fingerprint(sequence);
  }
  std::vector<StreamRange> damaged;
  auto next = result.messages.begin();
  next_read_charge_ = result.end_sequence >= queue_.get_next_sequence() ? result.next_charge : 0;
  reload_payloads(read, result, damaged);
  while (!backlog_.empty() && backlog_.get_first_sequence() < result.end_sequence) {
    const std::uint64_t sequence = backlog_.get_first_sequence();
    next = std::find_if(next, result.messages.end(),
                        [&](const StoredMessage& message) { return message.sequence >= sequence; });
    const bool is_cancelled = backlog_.is_first_cancelled();
    const StoredMessage* stored =
        !is_cancelled && next != result.messages.end() && next->sequence == sequence ? &*next
                                                                                     : nullptr;
    if (stored != nullptr) {
      backlog_.raise_original_time(
          context_.outbox_clock.convert_submit_time(now, stored->submit_time));
    }
    if (const std::uint64_t charge =
            get_message_charge(stored != nullptr ? stored->payload.bytes.size() : 0);
        !swapper_.has_window_room(charge, get_backlog_scope())) {
      next_read_charge_ = charge;
      break;
    }
    if (!is_cancelled && (stored == nullptr || stored->is_damaged)) {
      if (stored == nullptr) {
        meter_.remove_message(0);
      }
      if (!reported_damage_.contains(sequence)) {
        append_id(damaged, get_accepted_id(sequence));
      }
    }
    load_message(now, stored, stored == nullptr && !is_cancelled ? get_fingerprint(sequence) : 0);
  }
  if (result.next_charge != 0 && result.end_sequence == queue_.get_next_sequence()) {
    backlog_.raise_original_time(
        context_.outbox_clock.convert_submit_time(now, result.next_submit_time));
  }
  if (!damaged.empty()) {
    store_damage(now, damaged);
    report_damage(std::move(damaged));
  }
}

void MessageLedger::store_damage(Instant now, const std::vector<StreamRange>& ranges) {
  for (const StreamRange& range : ranges) {
    if (damaged_ranges_.size() < kMaxDamagedRangeCount ||
        damaged_ranges_.back().stream_id != range.stream_id) {
      damaged_ranges_.push_back(range);
    } else {
      SequenceRange& last = damaged_ranges_.back().sequences;
      last = {std::min(last.begin, range.sequences.begin), std::max(last.end, range.sequences.end)};
    }
  }
  context_.outbox.add_record(now, connection_index_, {name_, StoredDamagedRanges{damaged_ranges_}});
}

void MessageLedger::report_damage(std::vector<StreamRange> ranges) {
  for (const StreamRange& range : ranges) {
    reported_damage_.insert(range.sequences);
  }
  context_.events.push_back(
      {.kind = EventKind::storage_damaged,
       .peer_name = name_,
       .error = Error{ErrorCode::corrupt_storage, "these messages are damaged in the outbox"},
       .ranges = std::move(ranges)});
}

void MessageLedger::acknowledge_damage(Instant now) {
  if (!std::exchange(damaged_ranges_, {}).empty()) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredDamagedRanges()});
  }
}

void MessageLedger::load_message(Instant now, const StoredMessage* stored,
                                 std::uint32_t lost_fingerprint) {
  OutgoingMessage message{
      .is_cancelled = true, .is_silent = true, .fingerprint = {lost_fingerprint}};
  if (stored != nullptr) {
    message = {
        .payload = stored->payload,
        .tag = stored->tag,
        .original_submit_time = context_.outbox_clock.convert_submit_time(now, stored->submit_time),
        .original_size = stored->get_original_size(),
        .is_ordered = stored->is_ordered,
        .may_repeat = flagged_tag_ceiling_ && stored->tag <= *flagged_tag_ceiling_,
        .is_cancelled = stored->is_damaged,
        .has_headers = stored->has_headers,
        .expiry_time = stored->expiry_time,
        .fingerprint = {stored->fingerprint},
        .saved_size = stored->payload.bytes.empty() ? 0 : stored->saved_size};
  }
  const std::uint64_t sequence = backlog_.get_first_sequence();
  const std::optional<OutcomeRun> outcome = backlog_.take_first_message(message);
  queue_message(std::move(message));
  if (stored != nullptr) {
    cancellations_.handle_queued_message(now, sequence, stored->cancellation);
  }
  queue_.mark_next_stored();
  queue_.skip_to(backlog_.empty() ? next_sequence_ : backlog_.get_first_sequence());
  if (outcome) {
    answer_message(now, queue_.get_message(sequence), *outcome);
  }
}

bool MessageLedger::apply_outcomes(Instant now, const OutcomeRun& run) {
  Interval sequences{run.sequences.begin,
                     std::min(run.sequences.end, queue_.get_stored_sequence())};
  while (const OutgoingMessage* message = queue_.find_pending_message(sequences)) {
    sequences.begin = message->sequence + 1;
    answer_message(now, *message, run);
  }
  return backlog_.add_outcomes(run, stored_sequence_) &&
         std::max(run.sequences.begin, stored_sequence_) >=
             std::min(run.sequences.end, next_sequence_);
}

void MessageLedger::answer_message(Instant now, const OutgoingMessage& message,
                                   const OutcomeRun& run) {
  StoredOutcome outcome{message.sequence,   message.tag,          to_outcome(run.verdict),
                        run.rejection_code, run.rejection_reason, message.is_silent,
                        run.reply,          run.is_reply_dropped};
  const bool is_ambiguous =
      ambiguous_sequences_.contains(message.sequence) ||
      (unproven_sequences_.contains(message.sequence) && message.fingerprint.value != 0);
  unproven_sequences_.erase({message.sequence, message.sequence + 1});
  if (run.verdict >= Verdict::forgotten && (message.is_cancelled || !is_ambiguous)) {
    // A copy of the outbox may have cancelled it.
    outcome.cancellation = run.verdict == Verdict::cancelled && !message.is_cancelled
                               ? Cancellation::requested
                               : message.cancellation;
    // An earlier start, or a copy of the outbox, may have withdrawn it at its expiry.
    if (!message.is_cancelled && message.expiry_time != 0 &&
        message.expiry_time <= context_.read_expiry_clock()) {
      outcome.cancellation = Cancellation::expired;
    }
  } else if (is_ambiguous) {
    // The library's own refusal explains why this receiver did not hand the message over.
    const bool is_refusal = run.rejection_code == kRejectedTooLarge ||
                            run.rejection_code == kRejectedUnknownHeader ||
                            run.rejection_code == kRejectedMalformed;
    outcome = {.sequence = message.sequence,
               .tag = message.tag,
               .outcome = Outcome::unknown,
               .rejection_code = is_refusal ? run.rejection_code : 0,
               .rejection_reason = is_refusal ? run.rejection_reason : "",
               .is_silent = message.is_silent};
  }
  if (message.expiry_time != 0) {
    cancellations_.remove_expiry(message);
  }
  queue_.mark_answered(outcome.sequence);
  if (context_.is_durable) {
    context_.outbox.add_record(now, connection_index_, {name_, std::move(outcome)});
  } else {
    complete_message(outcome);
  }
}

void MessageLedger::report_outcome(const StoredOutcome& outcome) {
  unacknowledged_.insert_value(outcome.sequence);
  budget_.add_outcome(outcome.sequence, outcome.reply.size());
  context_.completions.push_back({get_accepted_id(outcome.sequence), outcome.tag, outcome.outcome,
                                  outcome.rejection_code, outcome.rejection_reason,
                                  connection_index_, outcome.reply, outcome.is_reply_dropped,
                                  outcome.cancellation, get_priority()});
}

void MessageLedger::add_audit_record(const StoredOutcome& outcome) {
  const OutgoingMessage& message = queue_.get_message(outcome.sequence);
  if (AuditSink* audit = context_.audit; audit != nullptr && !outcome.is_silent) {
    audit->add_record(
        {context_.sender_name, name_, get_message_id(outcome.sequence), outcome.tag,
         message.size + message.saved_size, outcome.outcome, outcome.rejection_code},
        outcome.sequence < queue_.get_next_sequence() ? message.submit_time : audit->read_time());
  }
}

void MessageLedger::complete_message(const StoredOutcome& outcome) {
  add_audit_record(outcome);
  const OutgoingMessage& message = queue_.get_message(outcome.sequence);
  const std::uint64_t size = message.is_cancelled ? 0 : message.size + message.saved_size;
  const bool is_queued = outcome.sequence < queue_.get_next_sequence();
  const std::uint64_t original_size =
      is_queued ? message.original_size : get_unstored_size(outcome.sequence);
  if (is_queued) {
    budget_.remove_message(message.get_buffered_size());
    queue_.mark_completed(outcome.sequence);
  } else {
    backlog_.erase_message(outcome.sequence);
  }
  if (!outcome.is_silent) {
    meter_.remove_message(original_size);
    statistics_.delivered_messages += outcome.outcome == Outcome::delivered ? 1 : 0;
    statistics_.delivered_bytes += outcome.outcome == Outcome::delivered ? size : 0;
    statistics_.rejected_messages += outcome.outcome == Outcome::rejected ? 1 : 0;
    report_outcome(outcome);
  }
  signal_writable();
}

void MessageLedger::acknowledge_outcome(Instant now, std::uint64_t sequence) {
  if (!unacknowledged_.contains(sequence)) {
    return;
  }
  unacknowledged_.erase({sequence, sequence + 1});
  budget_.remove_outcome(sequence);
  if (context_.is_durable && sequence < stored_sequence_) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredAcknowledgement{sequence}});
  }
  signal_writable();
}

void MessageLedger::signal_writable() {
  if (budget_.take_writable_flag()) {
    context_.events.push_back({.kind = EventKind::writable, .peer_name = name_});
  }
}

void MessageLedger::handle_committed_record(Instant now, const OutboxRecord& record) {
  const auto* cancellation = std::get_if<StoredCancellation>(&record.change);
  if (cancellation != nullptr) {
    doubtful_withdrawals_.erase(cancellation->sequences);
  }
  if (const auto* message = std::get_if<StoredMessage>(&record.change)) {
    const SequenceRange sequences{message->sequence, message->sequence + 1};
    const bool is_withdrawn = withdrawn_.contains(message->sequence);
    if (is_withdrawn) {
      withdrawn_.erase(sequences);
      stored_withdrawals_.insert(sequences);
    } else {
      append_id(stored_ranges_, get_accepted_id(message->sequence));
      if (!context_.has_increasing_tags || last_stored_tag_ < message->tag) {
        last_stored_tag_ = message->tag;
      }
    }
    handle_stored_sequence(now, is_withdrawn ? nullptr : message);
  } else if (cancellation != nullptr && cancellation->sequences.begin == stored_sequence_) {
    handle_stored_sequence(now, nullptr);
  } else if (const auto* outcome = std::get_if<StoredOutcome>(&record.change)) {
    complete_message(*outcome);
  } else if (const auto* request = std::get_if<StoredCancelRequest>(&record.change)) {
    cancellations_.handle_synced_request(*request);
  } else if (std::holds_alternative<StoredAttachState>(record.change)) {
    --unsynced_attach_state_count_;
  } else if (const auto* stream = std::get_if<StreamStart>(&record.change);
             stream != nullptr && !is_stream_synced() && *stream == unsynced_streams_.front()) {
    unsynced_streams_.pop_front();
  }
}

void MessageLedger::handle_stored_sequence(Instant now, const StoredMessage* message) {
  const std::uint64_t sequence = stored_sequence_++;
  unstored_messages_.pop_front();
  budget_.set_unstored_count(next_sequence_ - stored_sequence_);
  cancellations_.handle_stored_message(now, sequence);
  if (sequence < queue_.get_next_sequence()) {
    queue_.mark_next_stored();
  } else if (sequence == queue_.get_next_sequence() && message != nullptr && !context_.is_closed &&
             swapper_.has_window_room(message->payload.bytes.size())) {
    load_message(now, message);
  }
}

void MessageLedger::finish_commit(Instant now) {
  // A commit that succeeded has left none.
  for (const Interval& sequences : std::exchange(withdrawn_, {})) {
    for (std::uint64_t sequence = sequences.begin; sequence < sequences.end; ++sequence) {
      context_.outbox.cancel_message(connection_index_, sequence);
    }
  }
  // A failed batch is split. If only the cancellation were synced, `last_stored_tag` would name a
  // message that is never sent.
  if (!stored_withdrawals_.empty()) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredLastTag{last_stored_tag_}});
  }
  for (const Interval& sequences : std::exchange(stored_withdrawals_, {})) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredCancellation{sequences}});
  }
  if (!stored_ranges_.empty()) {
    context_.events.push_back({.kind = EventKind::stored,
                               .peer_name = name_,
                               .ranges = std::exchange(stored_ranges_, {})});
  }
  signal_writable();
}

void MessageLedger::drop_unstored_message(const StoredMessage& message) {
  const bool may_be_stored =
      message.sequence < context_.outbox.get_progress(connection_index_).doubtful_sequence;
  if (message.sequence < queue_.get_next_sequence()) {
    queue_.mark_answered(message.sequence);
  }
  complete_message(
      {message.sequence, message.tag, may_be_stored ? Outcome::unknown : Outcome::not_delivered});
}

void MessageLedger::abandon_message(const StoredMessage& message) {
  if (withdrawn_.contains(message.sequence)) {
    return;
  }
  add_audit_record({message.sequence, message.tag, Outcome::unknown});
  context_.completions.push_back({.id = get_accepted_id(message.sequence),
                                  .tag = message.tag,
                                  .outcome = Outcome::unknown,
                                  .connection_index = connection_index_,
                                  .priority = get_priority()});
  withdraw_message(message.sequence);
}

void MessageLedger::store_attach_state(Instant now, std::vector<std::byte> state) {
  if (state == attach_state_) {
    return;
  }
  attach_state_ = std::move(state);
  if (context_.is_durable) {
    // Each rejection changes the state, and a commit needs only the last one.
    if (is_attach_state_synced() || !context_.outbox.remove_attach_state(name_)) {
      ++unsynced_attach_state_count_;
    }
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
  const std::size_t count = std::min(streams_.size(), max_stream_count_);
  std::vector<StreamRange> streams;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t end = index + 1 < count ? streams_[index + 1].first_sequence : kMaxCounter;
    streams.push_back({streams_[index].stream_id, {streams_[index].first_sequence, end}});
  }
  return streams;
}

void MessageLedger::allow_stream_gaps() {
  const IntervalSet confirmed = get_confirmed_sequences();
  std::size_t finished_count = 0;
  for (std::size_t index = 1; index < streams_.size(); ++index) {
    finished_count +=
        confirmed.find_absent(streams_[index - 1].first_sequence) >= streams_[index].first_sequence
            ? 1
            : 0;
  }
  max_stream_count_ =
      kMaxAttachStreams + finished_count - std::min(finished_count, kFinishedStreamCount);
}

IntervalSet MessageLedger::get_confirmed_sequences() const {
  IntervalSet unconfirmed = queue_.get_pending_sequences();
  for (const Interval& sequences : backlog_.get_unanswered_sequences()) {
    unconfirmed.insert(sequences);
  }
  IntervalSet stored;
  stored.insert({0, stored_sequence_});
  return stored.subtract(unconfirmed);
}

std::uint64_t MessageLedger::get_exposed_sequence() const {
  std::uint64_t end = stored_sequence_;
  for (; !context_.is_durable && end > queue_.get_first_sequence(); --end) {
    const OutgoingMessage& message = queue_.get_message(end - 1);
    if (message.may_repeat || message.was_transmitted ||
        message.state != OutgoingMessage::State::pending) {
      break;
    }
  }
  return end;
}

void MessageLedger::flag_sequences(const IntervalSet& sequences) {
  for (const Interval& range : sequences) {
    queue_.visit_pending_messages(range,
                                  [](OutgoingMessage& message) { message.may_repeat = true; });
    backlog_.flag_sequences(range);
  }
}

void MessageLedger::flag_tags_through(std::optional<std::uint64_t> ceiling) {
  // The backlog gets the present ceiling while it is loaded.
  if (const auto previous_ceiling = std::exchange(flagged_tag_ceiling_, ceiling)) {
    backlog_.flag_tags_through(*previous_ceiling);
  }
  if (ceiling) {
    queue_.visit_pending_messages({0, next_sequence_}, [&](OutgoingMessage& message) {
      message.may_repeat |= message.tag <= *ceiling;
    });
  }
}

void MessageLedger::flag_stored_messages(Instant time) {
  const std::uint64_t end =
      std::max(stored_sequence_, context_.outbox.get_progress(connection_index_).written_sequence);
  queue_.visit_pending_messages({0, end}, [&](OutgoingMessage& message) {
    message.may_repeat |= message.submit_time <= time;
  });
  backlog_.flag_submitted_messages(time, end);
}

void MessageLedger::set_receiver(Instant now, const UniqueId& store_id,
                                 std::uint64_t max_message_size) {
  queue_.set_receiver_size_limit(max_message_size);
  if (std::exchange(store_id_, store_id) != store_id && context_.is_durable) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredReceiptStoreId{store_id}});
  }
}

void MessageLedger::close() {
  Interval sequences{0, context_.is_durable ? 0 : next_sequence_};
  while (const OutgoingMessage* message = queue_.find_pending_message(sequences)) {
    sequences.begin = message->sequence + 1;
    const bool may_arrive = message->may_repeat || message->was_transmitted;
    queue_.mark_answered(message->sequence);
    complete_message({.sequence = message->sequence,
                      .tag = message->tag,
                      .outcome = may_arrive ? Outcome::unknown : Outcome::not_delivered,
                      .cancellation = message->cancellation});
  }
}

ConnectionStatistics MessageLedger::get_statistics(Instant now) const {
  ConnectionStatistics statistics = statistics_;
  statistics.peer_name = name_;
  statistics.buffered_bytes = budget_.get_used_charge();
  const BacklogReport report = meter_.make_report(now);
  statistics.pending_messages = report.message_count;
  statistics.pending_bytes = report.byte_count;
  statistics.oldest_unconfirmed_age = report.oldest_age;
  if (queue_.get_first_sequence() != queue_.get_next_sequence()) {
    statistics.oldest_queued_age =
        now - queue_.get_message(queue_.get_first_sequence()).submit_time;
  } else if (!backlog_.empty()) {
    statistics.oldest_queued_age = now - backlog_.get_first_submit_time();
  }
  return statistics;
}

}  // namespace pullwire
