#include "sender/attach_history.hpp"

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
};

/// At most 8 bytes each, these leave room in kMaxAttachSize for the streams and a report. The
/// receiver repeats the outcomes of further ranges.
constexpr std::size_t kMaxConfirmedRanges = 8192;

}  // namespace

bool is_outbox_behind(const std::vector<StreamRange>& streams, const AttachReply& reply) {
  std::optional<std::uint64_t> newest_listed_index;
  std::vector<const StreamPosition*> unlisted;
  for (const StreamPosition& position : reply.positions) {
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
      newest_listed_index = std::max(newest_listed_index, std::optional(position.index));
    }
  }
  // Streams share an index if each attached before the other had a receipt.
  // A store that knows no listed stream may itself be old. It then has this outbox's earlier
  // streams, whose sequences are lower.
  return reply.unlisted_tag || std::ranges::any_of(unlisted, [&](const StreamPosition* position) {
           return newest_listed_index ? position->index >= *newest_listed_index
                                      : !position->has_same_outbox_name ||
                                            position->settled_end > streams.front().sequences.begin;
         });
}

AttachHistory::AttachHistory(SenderContext& context, MessageLedger& ledger,
                             std::string connection_name)
    : context_(context),
      ledger_(ledger),
      connection_name_(std::move(connection_name)),
      state_(decode_state(ledger.get_attach_state())) {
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
      case StateType::tag_ceiling:
        state.tag_ceiling = value.read_varint();
        break;
      case StateType::group_record:
        state.group_record = read_remaining_bytes(value);
        break;
    }
  });
  return state;
}

void AttachHistory::store_state(Instant now) {
  ParameterWriter<StateType> writer;
  writer.add_parameter(StateType::owner_token, state_.owner_token);
  writer.add_parameter(StateType::acknowledged_loss_id, state_.acknowledged_loss_id);
  if (state_.outbox_behind) {
    writer.add_parameter(StateType::outbox_behind, encode_rollback_report(*state_.outbox_behind));
  }
  writer.add_flag(StateType::report_stored, state_.is_report_stored);
  writer.add_flag(StateType::report_acknowledged, state_.is_report_acknowledged);
  writer.add_parameter(StateType::tag_ceiling, state_.tag_ceiling);
  if (!state_.group_record.empty()) {
    writer.add_parameter(StateType::group_record, state_.group_record);
  }
  ledger_.store_attach_state(now, writer.take_bytes());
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
                        .instance_id = context_.instance_id,
                        .attach_number = ++attach_number_,
                        .is_first_attach = !has_reply_,
                        .has_durable_outbox = context_.is_durable,
                        .is_diagnostic = is_diagnostic,
                        .owner_token = state_.owner_token,
                        .streams = ledger_.list_streams(),
                        .confirmed = ledger_.get_confirmed_sequences(),
                        .exposed_sequence = ledger_.get_exposed_sequence(),
                        .acknowledged_loss_id = state_.acknowledged_loss_id};
  if (request.confirmed.size() > kMaxConfirmedRanges) {
    request.confirmed.erase({request.confirmed.begin()[kMaxConfirmedRanges].begin, kMaxCounter});
  }
  if (has_unstored_report()) {
    request.outbox_behind = state_.outbox_behind;
  }
  if (!has_reply_) {
    listed_streams_ = request.streams;
  }
  return request;
}

void AttachHistory::flag_possible_repeats(Instant now, const AttachReply& reply) {
  if (state_.owner_token == reply.owner_token) {
    return;
  }
  if (state_.owner_token && reply.drained_sequences) {
    ledger_.flag_sequences(*reply.drained_sequences);
    return;
  }
  ledger_.get_queue().end_session(false);
  if (context_.is_durable) {
    // A copy of the outbox may have sent whatever is on the disk.
    ledger_.flag_stored_messages(now - reply.exclusive_time);
  }
}

void AttachHistory::apply_reply(Instant now, const AttachReply& reply) {
  ledger_.confirm_sender_name(now);
  ledger_.set_receiver(now, reply.store_id, reply.max_message_size);
  flag_possible_repeats(now, reply);
  state_.owner_token = reply.owner_token;
  state_.is_report_stored = state_.outbox_behind.has_value();
  if (!std::exchange(has_reply_, true) &&
      is_outbox_behind(std::exchange(listed_streams_, {}), reply)) {
    record_outbox_behind(now, reply);
  }
  if (const auto& loss = reply.receipts_lost;
      loss && loss->id != state_.acknowledged_loss_id && loss->id != reported_loss_id_) {
    reported_loss_id_ = loss->id;
    context_.events.push_back({.kind = EventKind::receipts_lost,
                               .peer_name = connection_name_,
                               .ranges = loss->lost_ranges});
  }
  store_state(now);
}

void AttachHistory::record_outbox_behind(Instant now, const AttachReply& reply) {
  RollbackReport report = state_.outbox_behind.value_or(RollbackReport());
  std::vector<SettledTags>& tags = report.settled_tags;
  std::optional<std::uint64_t> ceiling = reply.unlisted_tag;
  for (const StreamPosition& position : reply.positions) {
    if (position.settled_end != 0) {
      std::erase_if(tags, [&](const SettledTags& earlier) {
        return earlier.stream_id == position.tags.stream_id;
      });
      tags.push_back(position.tags);
      ceiling = std::max(ceiling, position.max_tag);
    }
  }
  tags.erase(tags.begin(),
             tags.end() - std::min<std::ptrdiff_t>(std::ssize(tags), kLatestStreamCount));
  // The outbox stays behind until one of its new messages is settled, which is no further news.
  if (!state_.outbox_behind || reply.unlisted_tag ||
      encode_rollback_report(report) != encode_rollback_report(*state_.outbox_behind)) {
    report.id = context_.random.draw_value<UniqueId>();
    state_.outbox_behind = std::move(report);
    // An outbox in memory is behind after every restart, which does not concern the receiver.
    state_.is_report_stored = !context_.is_durable;
    state_.is_report_acknowledged = false;
    has_unsynced_report_ = true;
    report_outbox_behind();
  }

  // An application that uses no tags has 0 in all.
  if (flags_resubmissions() && ceiling > 0U) {
    raise_tag_ceiling(now, ceiling);
  }
}

void AttachHistory::report_outbox_behind() {
  context_.events.push_back({.kind = EventKind::outbox_behind,
                             .peer_name = connection_name_,
                             .settled_tags = state_.outbox_behind->settled_tags});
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
  if (acknowledges_loss || acknowledges_behind) {
    store_state(now);
  }
  return acknowledges_loss || acknowledges_behind;
}

}  // namespace pullwire
