#include "sender/rollback/attach_history.hpp"

#include <fmt/core.h>

#include "sender/connection/group_routing.hpp"
#include "store/receipts/identity_invariants.hpp"
#include "wire/parameters.hpp"

namespace pullwire {
namespace {

/// Stored in outboxes, so a value never changes its meaning.
enum class StateType : std::uint64_t {
  owner_token = 1,
  acknowledged_loss_id = 2,
  outbox_behind = 3,
  report_stored = 4,
  report_acknowledged = 5,
  tag_ceiling = 6,
  group_record = 7,
  // 11, 13, 14, 24 to 27 and 34 are reserved.
  reported_end = 8,
  listed_streams = 9,
  further_tags = 10,
  lease_extension = 12,
  unnamed_report = 15,
  earliest_streams = 16,
  own_streams = 17,
  verdicts = 18,
  ambiguous_sequences = 30,
  move = 31,
  former_store_end = 32,
  missing_tag = 33,
  transactional_epoch = 35,
  uncovered_end = 36,
  report_time = 37,
  withheld_tags = 40,
};

/// A reply has kLatestStreamCount unlisted streams, and a restored store shows earlier ones again.
constexpr std::size_t kMaxReportedEndCount = 8 * kLatestStreamCount;

/// Bounds the `later_tags` of one stream in an event to 8 MiB.
constexpr std::size_t kMaxReportedTagCount = std::size_t{1} << 20U;

/// Appends `further` to `tags`. Returns whether they then cover every settled message.
bool append_further_tags(const FurtherTags& further, std::vector<std::uint64_t>& tags) {
  for (const auto& [first_tag, step, count] : further.series) {
    for (std::uint64_t index = 0; index < count; ++index) {
      if (tags.size() == kMaxReportedTagCount) {
        return false;
      }
      tags.push_back(first_tag + index * step);
    }
  }
  return !further.is_truncated;
}

template <typename T>
void keep_last_elements(std::vector<T>& elements, std::size_t count) {
  elements.erase(elements.begin(),
                 elements.end() - static_cast<std::ptrdiff_t>(std::min(elements.size(), count)));
}

std::uint64_t count_microseconds(std::chrono::system_clock::time_point time) {
  return static_cast<std::uint64_t>(std::max<std::int64_t>(time.time_since_epoch() / 1us, 1));
}

bool exceeds_limits(const AttachRequest& request) {
  // The caller of `make_request` adds a few fields.
  constexpr std::size_t kReservedSize = 64;
  return request.confirmed.size() > kMaxPendingMessages + 1 ||
         encode_attach_request(request).size() > kMaxAttachSize - kReservedSize;
}

}  // namespace

bool is_outbox_behind(const std::vector<StreamRange>& streams, const AttachReply& reply,
                      const OwnStreams& own_streams) {
  std::optional<std::uint64_t> oldest_listed_index;
  std::uint64_t newest_listed_index = 0;
  std::vector<const StreamPosition*> unlisted;
  for (const StreamPosition& position : reply.positions) {
    // Other attaches do not see a stream without a receipt, so its index proves nothing.
    if (position.settled_end == 0) {
      continue;
    }
    const auto listed =
        std::ranges::find(streams, position.tags.stream_id, &StreamRange::stream_id);
    if (listed == streams.end()) {
      unlisted.push_back(&position);
    } else if (position.settled_end > listed->sequences.end) {
      return true;
    } else {
      oldest_listed_index = std::min(oldest_listed_index.value_or(UINT64_MAX), position.index);
      newest_listed_index = std::max(newest_listed_index, position.index);
    }
  }
  const auto is_missing = [&](const StreamPosition* position) {
    // What may be another program's stream counts only if it is no older than this outbox's.
    // Streams share an index if each attached before the other had a receipt.
    const bool is_recent = position->index >= newest_listed_index;
    if (!position->has_same_outbox_name) {
      return is_recent;
    }
    const bool is_remembered = own_streams.covers_position(*position);
    // This outbox has forgotten its own earlier streams, whose sequences are lower. One of them has
    // a later index if a restore has removed its receipts, and an older copy has stored them again.
    const bool is_earlier =
        oldest_listed_index ? position->index < *oldest_listed_index : position->is_migrated;
    const bool is_forgotten =
        (is_remembered || is_earlier) && position->settled_end <= streams.front().sequences.begin;
    // It also omits finished streams between two listed ones.
    const auto next =
        std::ranges::lower_bound(streams, position->settled_end, {},
                                 [](const StreamRange& range) { return range.sequences.end; });
    const bool is_omitted = (is_remembered || !is_recent) && next != streams.begin() &&
                            next != streams.end() && position->settled_end <= next->sequences.begin;
    return !is_forgotten && !is_omitted && (is_recent || !position->is_migrated);
  };
  return reply.unlisted_tag || std::ranges::any_of(unlisted, is_missing);
}

AttachHistory::AttachHistory(Instant now, SenderContext& context, MessageLedger& ledger,
                             std::string connection_name)
    : context_(context),
      ledger_(ledger),
      connection_name_(std::move(connection_name)),
      state_(decode_state(ledger.get_attach_state())),
      is_migrated_(ledger.get_store_id() && !state_.owner_token),
      recovered_end_(ledger.get_progress().next_sequence),
      start_time_(now),
      wall_start_time_(context.read_wall_clock()) {
  ledger_.allow_stream_gaps();
  ledger_.set_ambiguous_sequences(state_.ambiguous_sequences);
  // A crash may have lost some of the moved messages, or the start of their stream.
  for (PendingMove& pending : state_.moves) {
    pending.end_sequence = std::min(pending.end_sequence, ledger_.get_progress().next_sequence);
  }
  std::erase_if(state_.moves, [&](const PendingMove& pending) {
    return pending.end_sequence <= pending.move.sequence ||
           ledger_.get_stream(pending.move.sequence).stream_id == pending.move.stream_id;
  });
  if (flags_resubmissions()) {
    ledger_.flag_tags_through(state_.tag_ceiling);
  }
  if (state_.outbox_behind && !state_.is_report_acknowledged) {
    report_outbox_behind();
  }
}

AttachHistory::State AttachHistory::decode_state(std::span<const std::byte> bytes) {
  State state;
  ByteReader reader(bytes);
  read_parameters<StateType>(reader, [&](StateType type, ByteReader& value) {
    switch (type) {
      case StateType::owner_token:
        state.owner_token = value.read_fixed<UniqueId>();
        break;
      case StateType::transactional_epoch:
        state.transactional_epoch = value.read_varint();
        break;
      case StateType::uncovered_end:
        state.uncovered_end = value.read_varint();
        break;
      case StateType::acknowledged_loss_id:
        state.acknowledged_loss_id = value.read_fixed<UniqueId>();
        break;
      case StateType::outbox_behind:
        state.outbox_behind = read_rollback_report(value);
        break;
      case StateType::report_stored:
        state.is_report_stored = true;
        break;
      case StateType::report_acknowledged:
        state.is_report_acknowledged = true;
        break;
      case StateType::report_time:
        state.report_time = value.read_varint();
        break;
      case StateType::tag_ceiling:
        state.tag_ceiling = value.read_varint();
        break;
      case StateType::missing_tag:
        state.missing_tag = value.read_varint();
        break;
      case StateType::group_record:
        state.group_record = read_remaining_bytes(value);
        break;
      case StateType::reported_end:
        state.reported_ends.push_back({value.read_fixed<StreamId>(), value.read_varint()});
        break;
      case StateType::further_tags: {
        const auto stream_id = value.read_fixed<StreamId>();
        state.further_tags[stream_id] = read_further_tags(value);
        break;
      }
      case StateType::verdicts:
        state.verdicts = read_verdict_summary(value);
        break;
      case StateType::unnamed_report:
        state.has_unnamed_report = true;
        break;
      case StateType::withheld_tags:
        state.has_withheld_tags = true;
        break;
      case StateType::ambiguous_sequences:
        state.ambiguous_sequences = read_interval_set(value);
        break;
      case StateType::former_store_end:
        state.former_store_end = value.read_varint();
        break;
      case StateType::move:
        state.moves.push_back(read_pending_move(value));
        break;
      case StateType::lease_extension:
        state.lease_extension = std::chrono::seconds(value.read_varint(kMaxLeaseExtension / 1s));
        break;
      case StateType::listed_streams:
        state.listed_streams.decode_streams(value);
        break;
      case StateType::earliest_streams:
        state.own_streams.decode_earliest_streams(value);
        break;
      case StateType::own_streams:
        state.own_streams.decode_streams(value);
        break;
    }
  });
  return state;
}

std::vector<std::byte> AttachHistory::encode_state() const {
  ParameterWriter<StateType> writer;
  writer.add_parameter(StateType::owner_token, state_.owner_token);
  writer.add_parameter(StateType::transactional_epoch, state_.transactional_epoch);
  if (state_.uncovered_end != 0) {
    writer.add_parameter(StateType::uncovered_end, state_.uncovered_end);
  }
  writer.add_parameter(StateType::acknowledged_loss_id, state_.acknowledged_loss_id);
  if (state_.outbox_behind) {
    writer.add_parameter(StateType::outbox_behind, encode_rollback_report(*state_.outbox_behind));
  }
  writer.add_flag(StateType::report_stored, state_.is_report_stored);
  writer.add_flag(StateType::report_acknowledged, state_.is_report_acknowledged);
  if (state_.report_time != 0) {
    writer.add_parameter(StateType::report_time, state_.report_time);
  }
  writer.add_parameter(StateType::tag_ceiling, state_.tag_ceiling);
  writer.add_parameter(StateType::missing_tag, state_.missing_tag);
  if (!state_.group_record.empty()) {
    writer.add_parameter(StateType::group_record, state_.group_record);
  }
  for (const MessageId& end : state_.reported_ends) {
    ValueWriter value;
    value.write_id(end.stream_id);
    value.write_varint(end.sequence);
    writer.add_parameter(StateType::reported_end, value.take_bytes());
  }
  writer.add_parameter(StateType::listed_streams, state_.listed_streams.encode_streams());
  writer.add_parameter(StateType::own_streams, state_.own_streams.encode_streams());
  for (const auto& [stream_id, tags] : state_.further_tags) {
    ValueWriter value;
    value.write_id(stream_id);
    write_further_tags(value, tags);
    writer.add_parameter(StateType::further_tags, value.take_bytes());
  }
  writer.add_parameter(StateType::verdicts, encode_verdict_summary(state_.verdicts));
  writer.add_flag(StateType::unnamed_report, state_.has_unnamed_report);
  writer.add_flag(StateType::withheld_tags, state_.has_withheld_tags);
  if (!state_.ambiguous_sequences.empty()) {
    writer.add_parameter(StateType::ambiguous_sequences, state_.ambiguous_sequences);
  }
  if (state_.former_store_end != 0) {
    writer.add_parameter(StateType::former_store_end, state_.former_store_end);
  }
  for (const PendingMove& pending : state_.moves) {
    writer.add_parameter(StateType::move, encode_pending_move(pending));
  }
  if (state_.lease_extension != Duration()) {
    writer.add_parameter(StateType::lease_extension,
                         static_cast<std::uint64_t>(state_.lease_extension / 1s));
  }
  return writer.take_bytes();
}

void AttachHistory::compact_ambiguous_sequences() {
  IntervalSet& ambiguous = state_.ambiguous_sequences;
  const std::uint64_t completed_sequence = ledger_.get_progress().completed_sequence;
  // A move of a copy of the outbox may begin at a completed sequence of an unfinished stream.
  ambiguous.erase({0, ledger_.get_stream(completed_sequence).first_sequence});
  if (const IntervalSet completed = ambiguous.intersect({0, completed_sequence});
      !completed.empty()) {
    ambiguous.insert({completed.front().begin, completed.back().end});
  }
}

void AttachHistory::record_store_change(Instant now) {
  state_.former_store_end = std::max(
      {state_.former_store_end, recovered_end_, ledger_.get_queue().get_announced_sequence()});
  add_ambiguous_sequences(now, ledger_.get_confirmed_sequences());
  store_state(now);
}

void AttachHistory::add_ambiguous_sequences(Instant now, const IntervalSet& sequences) {
  compact_ambiguous_sequences();
  IntervalSet& ambiguous = state_.ambiguous_sequences;
  const std::uint64_t completed_sequence = ledger_.get_progress().completed_sequence;
  std::uint64_t added_count = 0;
  for (const Interval& range : sequences.intersect({completed_sequence, kMaxCounter})) {
    added_count += ambiguous.insert(range);
  }
  ledger_.set_ambiguous_sequences(ambiguous);
  if (added_count != 0) {
    has_unsynced_report_ = true;
    store_state(now);
  }
}

void AttachHistory::add_move(Instant now, const StreamMove& move, std::uint64_t end_sequence,
                             const UniqueId& instance_id) {
  PW_CHECK(can_add_move());
  state_.moves.push_back({move, end_sequence, instance_id, request_.attach_number});
  store_state(now);
}

const PendingMove* AttachHistory::find_requested_move(std::size_t index) const {
  return index < request_.moves.size() ? &request_.moves[index] : nullptr;
}

void AttachHistory::renew_move(Instant now, const StreamMove& move, const UniqueId& instance_id) {
  for (PendingMove& pending : state_.moves) {
    if (pending.move == move) {
      pending.instance_id = instance_id;
      pending.attach_number = request_.attach_number;
    }
  }
  store_state(now);
}

bool AttachHistory::abandon_sequences(const IntervalSet& sequences) {
  for (const Interval& range : sequences) {
    abandoned_sequences_.insert(range);
  }
  return sequences.subtract(request_.abandoned_sequences).empty();
}

void AttachHistory::store_lease_extension(Instant now, Duration extension) {
  state_.lease_extension = extension;
  store_state(now);
}

void AttachHistory::join_group(Instant now, std::string group_name, std::vector<std::byte> record) {
  group_name_ = std::move(group_name);
  store_group_record(now, std::move(record));
}

void AttachHistory::store_group_record(Instant now, std::vector<std::byte> record) {
  state_.group_record = std::move(record);
  store_state(now);
}

bool AttachHistory::flags_resubmissions() const {
  // Unnamed outboxes in memory may be unrelated programs, whose tags have nothing in common.
  return context_.has_increasing_tags &&
         (context_.is_durable || !context_.outbox_identity.names.outbox_name.empty());
}

void AttachHistory::raise_tag_ceiling(Instant now, std::optional<std::uint64_t> ceiling) {
  state_.tag_ceiling = std::max(state_.tag_ceiling, ceiling);
  ledger_.flag_tags_through(state_.tag_ceiling);
  store_state(now);
}

AttachRequest AttachHistory::make_request(bool is_diagnostic) {
  const OutboxIdentity& identity = context_.outbox_identity;
  AttachRequest request{.outbox_name = identity.names.outbox_name.empty()
                                           ? kUnnamedOutboxPrefix + to_string(identity.log_id)
                                           : identity.names.outbox_name,
                        .connection_name = connection_name_,
                        .group_name = group_name_,
                        .is_group_assumed = is_group_assumed_,
                        .instance_id = context_.instance_id,
                        .attach_number = ++attach_number_,
                        .answered_attach_number = answered_attach_number_,
                        .is_first_attach = !has_reply(),
                        .has_durable_outbox = context_.is_durable,
                        .is_diagnostic = is_diagnostic,
                        .owner_token = state_.owner_token,
                        .streams = ledger_.list_streams(),
                        .confirmed = ledger_.get_confirmed_sequences(),
                        .exposed_sequence = std::max(ledger_.get_exposed_sequence(), detached_end_),
                        .acknowledged_loss_id = state_.acknowledged_loss_id};
  request.has_increasing_tags = context_.has_increasing_tags;
  request.transfer = transfer_.get_request();
  for (const FormerGroup& former : decode_group_record(state_.group_record).former_groups) {
    request.former_groups.push_back({former.group_name, former.last_stored_tag.value_or(0)});
  }
  keep_last_elements(request.former_groups, kMaxFormerGroupCount);
  state_.listed_streams.extend_request(request);
  request.verdicts = state_.verdicts;
  if (state_.transactional_epoch > 0U && ledger_.get_store_id() &&
      request.confirmed.find_absent(0) >= state_.uncovered_end) {
    request.transactional_owner = {*ledger_.get_store_id(), *state_.transactional_epoch};
  }
  std::erase_if(state_.moves, [&](const PendingMove& pending) {
    return pending.end_sequence <= ledger_.get_progress().completed_sequence;
  });
  request.moves = state_.moves;
  request.abandoned_sequences = abandoned_sequences_ =
      abandoned_sequences_.subtract(request.confirmed);
  // The store takes a report for proof that the outbox will not lose it.
  if (has_unstored_report() && check_report_synced()) {
    request.outbox_behind = state_.outbox_behind;
  }
  std::uint64_t omitted_sequence = UINT64_MAX;
  while (request.confirmed.size() > 1 && exceeds_limits(request)) {
    omitted_sequence = request.confirmed.begin()[request.confirmed.size() * 7 / 8 - 1].end;
    request.confirmed.erase({omitted_sequence, kMaxCounter});
  }
  if (!is_diagnostic) {
    request_ = request;
    omitted_sequence_ = omitted_sequence;
  }
  return request;
}

void AttachHistory::record_detach(Instant last_answer_time) {
  detached_end_ = ledger_.get_progress().next_sequence;
  last_answer_time_ = std::max(last_answer_time_, last_answer_time);
  SendQueue& queue = ledger_.get_queue();
  queue.visit_pending_messages({0, queue.get_announced_sequence()},
                               [&](const OutgoingMessage& message) {
                                 if (message.was_transmitted && queue.is_acked(message.sequence)) {
                                   acked_end_ = std::max(acked_end_, message.sequence + 1);
                                 }
                               });
}

void AttachHistory::handle_close() {
  if (!context_.is_durable && last_answer_time_ != Instant::min()) {
    ledger_.flag_stored_messages(last_answer_time_);
  }
}

void AttachHistory::record_owner_kind(const AttachReply& reply) {
  const auto previous_epoch = std::exchange(state_.transactional_epoch, reply.transactional_epoch);
  const bool has_same_store = ledger_.get_store_id() == reply.store_id;
  if (ledger_.get_store_id() && (!has_same_store || previous_epoch.value_or(0) == 0) &&
      reply.transactional_epoch != 0) {
    state_.uncovered_end = ledger_.get_progress().next_sequence;
  }
  has_unsynced_report_ |=
      !has_same_store || (reply.transactional_epoch == 0 && previous_epoch != 0U);
}

void AttachHistory::flag_possible_repeats(Instant now, const AttachReply& reply) {
  const bool is_same_owner = state_.owner_token == reply.owner_token;
  if (const auto flagged_end = transfer_.apply_reply(now, reply.transfer_result, is_same_owner)) {
    IntervalSet sequences;
    sequences.insert({0, *flagged_end});
    ledger_.flag_sequences(sequences);
    return;
  }
  if (is_same_owner) {
    return;
  }
  if (state_.owner_token && reply.drained_sequences) {
    ledger_.flag_sequences(*reply.drained_sequences);
    return;
  }
  ledger_.get_queue().end_session(false);
  // A discarded run may have transmitted these. See `record_detach`.
  IntervalSet sequences;
  sequences.insert(
      {0, reply.follows_unanswered_attach ? ledger_.get_progress().next_sequence : detached_end_});
  ledger_.flag_sequences(sequences);
  // Another history may since have taken the id under which a message was handed over.
  if (reply.follows_unanswered_attach) {
    state_.former_store_end = std::max(state_.former_store_end, acked_end_);
  }
  if (context_.is_durable) {
    // A copy of the outbox may have sent whatever is on the disk.
    // A message is older than its time says by as long as the monotonic clock has stood still.
    const Duration stopped_time =
        (context_.read_wall_clock() - wall_start_time_) - (now - start_time_);
    ledger_.flag_stored_messages(now - reply.exclusive_time + std::max(stopped_time, Duration()));
  }
}

void AttachHistory::apply_reply(Instant now, const AttachReply& reply) {
  ledger_.confirm_sender_name(now);
  if (ledger_.get_store_id().value_or(reply.store_id) != reply.store_id) {
    record_store_change(now);
  }
  record_owner_kind(reply);
  ledger_.set_receiver(now, reply.store_id, reply.max_message_size);
  flag_possible_repeats(now, reply);
  state_.owner_token = reply.owner_token;
  state_.is_report_stored |= request_.outbox_behind.has_value();
  state_.listed_streams.record_request(request_);
  state_.own_streams.record_request(request_);
  if (state_.verdicts.first_sequence == kMaxCounter) {
    const IntervalSet confirmed = ledger_.get_confirmed_sequences();
    state_.verdicts.first_sequence = confirmed.empty() ? 0 : confirmed.back().end;
  }
  for (const auto& [stream_id, lost] : reply.receipts_lost.value_or(RollbackReport()).lost_ranges) {
    // A copy of the outbox may have continued the stream, where this one has begun another.
    add_verdict({lost.begin, std::min(lost.end, request_.get_listed_end(stream_id))},
                Verdict::forgotten);
  }
  answered_attach_number_ = request_.attach_number;
  last_answer_time_ = Instant::min();
  acked_end_ = 0;
  if (!reply.group_connections.empty()) {
    group_connections_ = reply.group_connections;
  }
  if (!request_.outbox_name.starts_with(kUnnamedOutboxPrefix) &&
      std::exchange(state_.has_unnamed_report, false)) {
    record_earlier_streams(reply);
  }
  compare_positions(now, reply);
  if (const auto& loss = reply.receipts_lost;
      loss && loss->id != state_.acknowledged_loss_id && loss->id != reported_loss_id_) {
    reported_loss_id_ = loss->id;
    context_.events.push_back({.kind = EventKind::receipts_lost,
                               .peer_name = connection_name_,
                               .ranges = loss->lost_ranges});
  }
  store_state(now);
}

void AttachHistory::apply_probe_reply(const AttachReply& reply) {
  answered_attach_number_ = request_.attach_number;
  std::optional<std::uint64_t> max_tag = std::max(reply.unlisted_tag, reply.max_handed_tag);
  bool is_behind = max_tag > ledger_.get_recovered_state().last_stored_tag;
  for (const StreamPosition& position : reply.positions) {
    max_tag = std::max(max_tag, position.max_tag);
    is_behind |= position.settled_end > recovered_end_ ||
                 !context_.recovered_stream_ids.contains(position.tags.stream_id);
  }
  if (is_behind && max_tag > 0U) {
    state_.missing_tag = std::max(state_.missing_tag, max_tag);
  }
}

bool AttachHistory::add_verdict(SequenceRange sequences, Verdict verdict) {
  auto& [first_sequence, refused, unknown] = state_.verdicts;
  sequences.begin = std::max(sequences.begin, first_sequence);
  if (sequences.begin >= sequences.end ||
      (verdict == Verdict::consumed && !refused.find_first(sequences) &&
       !unknown.find_first(sequences))) {
    return false;
  }
  refused.erase(sequences);
  unknown.erase(sequences);
  if (verdict != Verdict::consumed) {
    (verdict == Verdict::forgotten ? unknown : refused).insert(sequences);
  }
  while (refused.size() + unknown.size() > kMaxSummaryRangeCount) {
    first_sequence = std::min(refused.empty() ? kMaxCounter : refused.front().end,
                              unknown.empty() ? kMaxCounter : unknown.front().end);
    refused.erase({0, first_sequence});
    unknown.erase({0, first_sequence});
  }
  check_verdict_summary(state_.verdicts);
  return true;
}

void AttachHistory::record_verdicts(Instant now, std::span<const OutcomeRun> runs) {
  // Every commit restates the state, so it must not keep many ranges until the next attach.
  const IntervalSet& ambiguous = state_.ambiguous_sequences;
  bool is_changed =
      ambiguous.size() > 1 && ambiguous.back().end <= ledger_.get_progress().completed_sequence;
  if (is_changed) {
    compact_ambiguous_sequences();
  }
  for (const OutcomeRun& run : runs) {
    is_changed |= add_verdict(run.sequences, run.verdict);
  }
  if (is_changed) {
    store_state(now);
  }
}

bool AttachHistory::is_reported(const StreamPosition& position) const {
  const SettledTags& tags = position.tags;
  const std::uint64_t listed_end = request_.get_listed_end(tags.stream_id);
  if (!state_.outbox_behind || position.settled_end <= listed_end) {
    return false;
  }
  const auto end = std::ranges::find(state_.reported_ends, tags.stream_id, &MessageId::stream_id);
  const std::vector<SettledTags>& reported_tags = state_.outbox_behind->settled_tags;
  const auto reported = std::ranges::find(reported_tags, tags.stream_id, &SettledTags::stream_id);
  const bool has_same_tags = reported != reported_tags.end() &&
                             reported->through_tag == tags.through_tag &&
                             reported->later_tags == tags.later_tags;
  if (end == state_.reported_ends.end()) {
    // An earlier release stored no ends.
    return has_same_tags;
  }
  // An unordered message may be settled below the end.
  const bool has_filled_gap = listed_end == 0 && reported != reported_tags.end() &&
                              tags.through_tag > reported->through_tag;
  return position.settled_end <= end->sequence && !has_filled_gap;
}

void AttachHistory::record_earlier_streams(const AttachReply& reply) {
  const auto has_reported_end = [&](const StreamPosition& position) {
    return std::ranges::count(state_.reported_ends, position.tags.stream_id,
                              &MessageId::stream_id) != 0;
  };
  const auto oldest = std::ranges::find_if(reply.positions, has_reported_end);
  if (oldest == reply.positions.end() || state_.reported_ends.size() < kLatestStreamCount) {
    return;
  }
  for (const StreamPosition& position : std::span(reply.positions.begin(), oldest)) {
    if (position.settled_end > request_.get_listed_end(position.tags.stream_id)) {
      state_.reported_ends.push_back({position.tags.stream_id, position.settled_end});
    }
  }
}

void AttachHistory::compare_positions(Instant now, AttachReply reply) {
  // Until it has attached, an outbox may be the successor of any other.
  const bool is_new_outbox = !context_.had_attached && !request_.owner_token;
  // Migrated streams have no connection name. A connection without streams takes them for
  // another's, unless it is as old as they are and the whole outbox lacks the latest.
  const auto latest = std::ranges::find_if(reply.positions.rbegin(), reply.positions.rend(),
                                           &StreamPosition::is_migrated);
  const bool lacks_migrated = is_migrated_ && latest != reply.positions.rend() &&
                              !context_.recovered_stream_ids.contains(latest->tags.stream_id);
  std::erase_if(reply.positions, [&](const StreamPosition& position) {
    return position.settled_end == 0 ||
           (!request_.is_first_attach &&
            (!position.has_same_outbox_name || position.is_migrated)) ||
           (position.is_migrated && !is_new_outbox && request_.streams.size() == 1 &&
            !lacks_migrated);
  });
  std::optional<std::uint64_t> ceiling = std::max(reply.unlisted_tag, reply.max_handed_tag);
  AttachReply news{.unlisted_tag = request_.is_first_attach ? reply.unlisted_tag : std::nullopt};
  for (StreamPosition& position : reply.positions) {
    position.has_same_outbox_name |=
        is_new_outbox && request_.outbox_name.starts_with(kUnnamedOutboxPrefix);
    ceiling = std::max(ceiling, position.max_tag);
    if (!is_reported(position)) {
      news.positions.push_back(position);
    }
  }
  const bool is_behind = is_outbox_behind(request_.streams, news, state_.own_streams);
  if (is_behind) {
    record_outbox_behind(reply);
    if (ceiling > 0U) {
      state_.missing_tag = std::max(state_.missing_tag, ceiling);
    }
  } else {
    state_.own_streams.record_proven_positions(request_, news.positions);
  }
  // The store flags resubmissions by itself. The outbox's ceiling outlasts a loss of that store,
  // and reaches the other connections of a group. An application that uses no tags has 0 in all.
  const bool lacks_tags = ceiling > ledger_.get_recovered_state().last_stored_tag;
  if (flags_resubmissions() && ceiling > 0U &&
      (is_behind || (request_.is_first_attach && (lacks_tags || !group_name_.empty())))) {
    raise_tag_ceiling(now, ceiling);
  }
}

void AttachHistory::record_outbox_behind(const AttachReply& reply) {
  RollbackReport report;
  if (state_.outbox_behind && !state_.is_report_acknowledged) {
    report = *state_.outbox_behind;
  } else {
    state_.has_withheld_tags = false;
  }
  for (const StreamPosition& position : reply.positions) {
    const StreamId& id = position.tags.stream_id;
    // An application skips what the tags cover, so it gets none that may be another program's.
    const auto has_id = [&](const SettledTags& tags) { return tags.stream_id == id; };
    if (std::erase_if(report.settled_tags, has_id) != 0 || position.has_same_outbox_name) {
      report.settled_tags.push_back(position.tags);
      state_.further_tags[id] = position.further_tags;
    } else if (!request_.outbox_name.starts_with(kUnnamedOutboxPrefix)) {
      state_.has_withheld_tags = true;
    }
    if (position.settled_end > request_.get_listed_end(id)) {
      std::erase_if(state_.reported_ends, [&](const auto& end) { return end.stream_id == id; });
      state_.reported_ends.push_back({id, position.settled_end});
    }
  }
  keep_last_elements(report.settled_tags, kLatestStreamCount);
  std::erase_if(state_.further_tags, [&](const auto& entry) {
    return (entry.second.series.empty() && !entry.second.is_truncated) ||
           std::ranges::count(report.settled_tags, entry.first, &SettledTags::stream_id) == 0;
  });
  report.has_truncated_tags = !state_.further_tags.empty();
  keep_last_elements(state_.reported_ends, kMaxReportedEndCount);
  report.id = context_.random.draw_value<UniqueId>();
  state_.outbox_behind = std::move(report);
  // An outbox in memory is behind after every restart, which does not concern the receiver.
  state_.is_report_stored = !context_.is_durable;
  state_.is_report_acknowledged = false;
  if (!context_.has_increasing_tags) {
    state_.report_time =
        std::max(state_.report_time, count_microseconds(context_.read_wall_clock()));
  }
  state_.has_unnamed_report = request_.outbox_name.starts_with(kUnnamedOutboxPrefix);
  has_unsynced_report_ = true;
  report_outbox_behind();
}

void AttachHistory::report_outbox_behind() {
  if (context_.flags_until_acknowledgement()) {
    ledger_.flag_tags_through(UINT64_MAX);
  }
  Event event{.kind = EventKind::outbox_behind,
              .peer_name = connection_name_,
              .settled_tags = state_.outbox_behind->settled_tags};
  if (state_.has_withheld_tags) {
    event.error = {ErrorCode::limit_exceeded,
                   "settled_tags omits the messages of an unnamed outbox, which is either this "
                   "outbox before it had a name or that of another program"};
  }
  for (SettledTags& tags : event.settled_tags) {
    const auto further = state_.further_tags.find(tags.stream_id);
    if (further != state_.further_tags.end() &&
        !append_further_tags(further->second, tags.later_tags)) {
      event.error = {ErrorCode::limit_exceeded,
                     fmt::format("stream {} has more settled messages than its {} later_tags",
                                 to_string(tags.stream_id), tags.later_tags.size())};
    }
  }
  context_.events.push_back(std::move(event));
}

bool AttachHistory::reopen_report(Instant now, std::chrono::system_clock::time_point data_time) {
  if (!context_.flags_until_acknowledgement() || !state_.outbox_behind ||
      count_microseconds(data_time) > state_.report_time) {
    return false;
  }
  if (std::exchange(state_.is_report_acknowledged, false)) {
    store_state(now);
    report_outbox_behind();
  }
  return true;
}

void AttachHistory::mark_reports_seen() {
  seen_loss_id_ = reported_loss_id_;
  if (state_.outbox_behind && !state_.is_report_acknowledged) {
    seen_outbox_behind_id_ = state_.outbox_behind->id;
  }
}

bool AttachHistory::acknowledge_reports(Instant now) {
  const bool acknowledges_loss = seen_loss_id_ && seen_loss_id_ != state_.acknowledged_loss_id;
  const bool acknowledges_behind =
      state_.outbox_behind && state_.outbox_behind->id == std::exchange(seen_outbox_behind_id_, {});
  if (acknowledges_loss) {
    state_.acknowledged_loss_id = seen_loss_id_;
  }
  state_.is_report_acknowledged |= acknowledges_behind;
  if (acknowledges_behind) {
    state_.further_tags.clear();
    if (context_.flags_until_acknowledgement()) {
      ledger_.flag_tags_through(std::nullopt);
    }
  }
  if (acknowledges_loss || acknowledges_behind) {
    store_state(now);
  }
  return acknowledges_loss || acknowledges_behind;
}

}  // namespace pullwire
