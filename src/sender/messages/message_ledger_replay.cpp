// The part of MessageLedger that makes finished messages pending again.
#include "base/interval_set_operations.hpp"
#include "sender/messages/message_ledger.hpp"

namespace pullwire {

void MessageLedger::drop_backlog_outcomes() {
  backlog_.drop_outcomes();
  unproven_sequences_.clear();
}

void MessageLedger::apply_replay_plan(Instant now, const ReplayPlan& plan) {
  PW_CHECK(!has_unsynced_outcomes());
  if (!plan.reopened_sequences.empty()) {
    context_.outbox.add_record(now, connection_index_,
                               {name_, StoredReopen{plan.reopened_sequences}});
    ++unsynced_replay_record_count_;
  }
  add_discard_record(now, plan.discarded_sequences);
}

void MessageLedger::discard_finished_messages(Instant now, const IntervalSet& sequences) {
  if (is_retaining_) {
    const IntervalSet confirmed = get_confirmed_sequences();
    add_discard_record(now, intersect_sets(sequences, confirmed).subtract(replay_.get_sequences()));
  }
}

void MessageLedger::add_discard_record(Instant now, const IntervalSet& sequences) {
  if (!sequences.empty()) {
    context_.outbox.add_record(now, connection_index_, {name_, StoredDiscard{sequences}});
    ++unsynced_replay_record_count_;
  }
}

bool MessageLedger::check_replayed_messages(const OutboxRead& read, const OutboxReadResult& result,
                                            std::vector<StreamRange>& damaged) {
  IntervalSet missing =
      replay_.get_sequences().intersect({read.sequences.begin, result.end_sequence});
  if (missing.empty()) {
    return true;
  }
  for (const StoredMessage& message : result.messages) {
    if (!message.is_damaged) {
      missing.erase({message.sequence, message.sequence + 1});
    }
  }
  missing = missing.subtract(get_confirmed_sequences());
  std::ranges::copy(list_ranges(missing.subtract(reported_damage_)), std::back_inserter(damaged));
  replay_.set_damaged_sequences(std::move(missing));
  return replay_.get_damaged_sequences().empty();
}

void MessageLedger::handle_replay_record(Instant now, const IntervalSet& replayed_sequences) {
  --unsynced_replay_record_count_;
  const IntervalSet added = replayed_sequences.subtract(replay_.get_sequences());
  const IntervalSet removed = replay_.get_sequences().subtract(replayed_sequences);
  if (context_.is_closed || (added.empty() && removed.empty())) {
    return;
  }
  unload_window(now);
  backlog_.change_replayed_messages(added, removed);
  meter_.change_replayed_count(added.count_values(), removed.count_values());
  replay_.set_sequences(replayed_sequences);
  queue_.restart_at(backlog_.empty() ? next_sequence_ : backlog_.get_first_sequence());
  queue_.raise_unordered_end(context_.retention.get_summary(name_).unordered_end);
  next_read_charge_ = 0;
  requested_fingerprints_.clear();
  context_.may_need_read = true;
  if (!added.empty()) {
    context_.events.push_back(
        {.kind = EventKind::replay_started, .peer_name = name_, .ranges = list_ranges(added)});
  }
}

void MessageLedger::unload_window(Instant now) {
  // A plan is applied, and its records are synced, while no outcome can arrive.
  PW_CHECK(!has_unsynced_outcomes());
  backlog_.prepare_earlier_messages(now);
  queue_.visit_pending_messages({0, next_sequence_}, [&](const OutgoingMessage& message) {
    cancellations_.remove_expiry(message);
    budget_.remove_message(message.get_buffered_size());
    backlog_.return_message(message, message.is_silent && !replay_.contains(message.sequence));
  });
}

std::optional<std::uint64_t> MessageLedger::get_max_unretained_tag() const {
  return is_retaining_ ? context_.retention.get_summary(name_).max_evicted_tag : max_finished_tag_;
}

std::vector<StreamRange> MessageLedger::list_ranges(const IntervalSet& sequences) const {
  std::vector<StreamRange> ranges;
  for (auto [begin, end] : sequences) {
    while (begin < end) {
      const std::uint64_t stream_end = std::min(end, get_stream_sequences(begin).end);
      ranges.push_back({get_accepted_id(begin).stream_id, {begin, stream_end}});
      begin = stream_end;
    }
  }
  return ranges;
}

}  // namespace pullwire
