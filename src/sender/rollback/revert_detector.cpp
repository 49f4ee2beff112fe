#include "sender/rollback/revert_detector.hpp"

#include "sender/rollback/attach_history.hpp"

namespace pullwire {

std::vector<FingerprintRange> RevertDetector::expand_fingerprints(const AttachReply& reply) {
  std::vector<FingerprintRange> ranges;
  for (const SequenceRange& sequences : reply.fingerprint_digest.ranges) {
    ranges.push_back({sequences, ledger_.request_fingerprint(sequences.end - 1).value_or(0)});
  }
  if (ranges.empty() || compute_fingerprint_digest(ranges) != reply.fingerprint_digest.value) {
    return reply.fingerprints;
  }
  ranges.insert(ranges.end(), reply.fingerprints.begin() + 1, reply.fingerprints.end());
  return ranges;
}

std::vector<RevertDetector::Origin> RevertDetector::classify_ranges(
    std::span<const FingerprintRange> ranges, const IntervalSet& confirmed) {
  const std::uint64_t next_sequence = ledger_.get_progress().next_sequence;
  std::vector<Origin> origins;
  for (const FingerprintRange& range : ranges) {
    const std::uint64_t sequence = range.sequences.end - 1;
    const std::uint32_t own_value =
        range.value != 0 ? ledger_.request_fingerprint(sequence).value_or(0) : 0;
    const bool follows_foreign =
        range.is_linked && !origins.empty() && origins.back() == Origin::foreign;
    if (own_value != 0) {
      origins.push_back(own_value == range.value ? Origin::own : Origin::foreign);
    } else if (sequence >= next_sequence || follows_foreign) {
      origins.push_back(Origin::foreign);
    } else if (range.value != 0 && confirmed.contains(sequence) &&
               !ledger_.is_ambiguous(sequence)) {
      // That message got its outcome because its fingerprint had matched.
      origins.push_back(Origin::own);
    } else {
      origins.push_back(Origin::unknown);
    }
  }
  for (std::size_t index = ranges.size(); index-- > 1;) {
    if (ranges[index].is_linked && origins[index] == Origin::own &&
        origins[index - 1] == Origin::unknown) {
      origins[index - 1] = Origin::own;
    }
  }
  return origins;
}

RevertDetector::StreamComparison RevertDetector::compare_stream(
    SequenceRange listed, std::span<const FingerprintRange> ranges, std::span<const Origin> origins,
    const IntervalSet& confirmed) const {
  const IntervalSet own_confirmed = confirmed.intersect(listed);
  StreamComparison comparison{.own_end =
                                  std::max(history_.get_former_store_end(),
                                           own_confirmed.empty() ? 0 : own_confirmed.back().end)};
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const std::uint64_t sequence = ranges[index].sequences.end - 1;
    if (sequence < listed.begin || sequence >= listed.end) {
      continue;
    }
    if (origins[index] == Origin::foreign) {
      comparison.foreign_sequence = std::min(comparison.foreign_sequence, sequence);
    } else {
      comparison.own_end = std::max(comparison.own_end, sequence + 1);
    }
  }
  return comparison;
}

std::uint64_t RevertDetector::find_shared_end(SequenceRange listed,
                                              std::span<const FingerprintRange> ranges,
                                              std::span<const Origin> origins) const {
  const std::uint64_t next_sequence = ledger_.get_progress().next_sequence;
  std::uint64_t shared_end = 0;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const auto [begin, end] = ranges[index].sequences;
    const bool follows_foreign =
        ranges[index].is_linked && index != 0 && origins[index - 1] == Origin::foreign;
    if (!follows_foreign && end <= listed.end && begin < std::min(end - 1, next_sequence)) {
      shared_end = std::max(shared_end, end - 1);
    }
  }
  return shared_end;
}

bool RevertDetector::is_foreign_move(const StreamMove& move, const IntervalSet& confirmed) {
  const std::uint32_t own_value = ledger_.request_fingerprint(move.sequence).value_or(0);
  // The former stream had no message of the moved history there, so none with a proven verdict.
  return own_value != 0 && move.fingerprint != 0
             ? own_value != move.fingerprint
             : confirmed.contains(move.sequence) && !ledger_.is_ambiguous(move.sequence);
}

std::optional<std::uint64_t> RevertDetector::plan_move(SequenceRange sequences, bool is_allowed,
                                                       IntervalSet& abandoned) const {
  const std::uint64_t next_sequence = ledger_.get_progress().next_sequence;
  // A restart of the sender keeps a move, and forgets which of its messages were to be abandoned.
  if (is_allowed && history_.can_add_move() && !abandoned.find_first(sequences)) {
    return std::min(sequences.begin, next_sequence);
  }
  // New messages must not be abandoned too, so they first get a stream of their own.
  if (sequences.end > next_sequence) {
    return next_sequence;
  }
  abandoned.insert(sequences);
  return std::nullopt;
}

std::optional<std::uint64_t> RevertDetector::compare_moves(const AttachReply& reply,
                                                           std::span<const FingerprintRange> ranges,
                                                           std::span<const Origin> origins,
                                                           const IntervalSet& confirmed,
                                                           IntervalSet& abandoned) {
  const std::uint64_t next_sequence = ledger_.get_progress().next_sequence;
  for (const StreamMove& move : reply.moves) {
    const auto& [stream_id, sequence, fingerprint] = move;
    const SequenceRange listed = ledger_.get_stream_sequences(sequence);
    if (ledger_.get_stream(sequence).stream_id != stream_id ||
        confirmed.find_absent(sequence) >= std::min(listed.end, next_sequence) ||
        is_foreign_move(move, confirmed)) {
      continue;
    }
    const bool is_repeatable =
        fingerprint != 0 && ledger_.request_fingerprint(sequence) == fingerprint &&
        compare_stream(listed, ranges, origins, confirmed).own_end <= sequence;
    if (const auto first_sequence = plan_move({sequence, listed.end}, is_repeatable, abandoned)) {
      return first_sequence;
    }
  }
  return std::nullopt;
}

std::optional<std::uint64_t> RevertDetector::find_diverged_sequence(
    std::span<const FingerprintRange> ranges, std::span<const Origin> origins,
    const IntervalSet& confirmed, IntervalSet& abandoned) const {
  if (std::ranges::find(origins, Origin::foreign) == origins.end()) {
    return std::nullopt;
  }
  for (const auto& [stream_id, listed] : ledger_.list_streams()) {
    // Unordered messages of two histories can reach one stream. This sender's keep their ids.
    auto [foreign_sequence, own_end] = compare_stream(listed, ranges, origins, confirmed);
    own_end = std::max(own_end, find_shared_end(listed, ranges, origins));
    if (const std::uint64_t sequence = std::max(foreign_sequence, own_end); sequence < listed.end) {
      if (const auto first_sequence = plan_move({sequence, listed.end}, true, abandoned)) {
        return first_sequence;
      }
    }
  }
  return std::nullopt;
}

void RevertDetector::add_foreign_neighbors(std::span<const FingerprintRange> ranges,
                                           std::span<const Origin> origins,
                                           const IntervalSet& confirmed, std::uint64_t end_sequence,
                                           IntervalSet& abandoned) const {
  IntervalSet neighbors;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (origins[index] != Origin::foreign) {
      continue;
    }
    const auto [begin, end] = ranges[index].sequences;
    // A range also covers the `forgotten` verdicts directly before its first message.
    if (ledger_.get_stream_sequences(begin).begin < begin && !confirmed.contains(begin) &&
        !history_.is_abandoned(begin)) {
      neighbors.insert_value(begin - 1);
    }
    if (end < ledger_.get_stream_sequences(begin).end) {
      neighbors.insert_value(end);
    }
  }
  for (const FingerprintRange& range : ranges) {
    neighbors.erase(range.sequences);
  }
  for (const Interval& range : neighbors.intersect({0, end_sequence}).subtract(confirmed)) {
    abandoned.insert(range);
  }
}

bool RevertDetector::request_fingerprints(const AttachReply& reply) {
  bool has_all = true;
  for (const FingerprintRange& range : reply.fingerprints) {
    has_all &= range.value == 0 || ledger_.request_fingerprint(range.sequences.end - 1).has_value();
  }
  for (const SequenceRange& sequences : reply.fingerprint_digest.ranges) {
    has_all &= ledger_.request_fingerprint(sequences.end - 1).has_value();
  }
  for (const StreamMove& move : reply.moves) {
    has_all &= ledger_.request_fingerprint(move.sequence).has_value();
  }
  return has_all;
}

RevertDetector::Comparison RevertDetector::compare_fingerprints(Instant now,
                                                                const AttachReply& reply) {
  if (!request_fingerprints(reply)) {
    return Comparison::pending;
  }
  if (reply.stale_move_index) {
    return Comparison::stale_move;
  }
  const std::vector<FingerprintRange> ranges = expand_fingerprints(reply);
  const IntervalSet confirmed = ledger_.get_confirmed_sequences();
  const std::vector<Origin> origins = classify_ranges(ranges, confirmed);
  IntervalSet abandoned;
  std::optional<std::uint64_t> diverged =
      compare_moves(reply, ranges, origins, confirmed, abandoned);
  diverged = diverged ? diverged : find_diverged_sequence(ranges, origins, confirmed, abandoned);
  add_foreign_neighbors(ranges, origins, confirmed,
                        diverged.value_or(ledger_.get_progress().next_sequence), abandoned);
  if (!history_.abandon_sequences(abandoned)) {
    return Comparison::needs_attach;
  }
  if (diverged) {
    // A stream can begin among the stored messages, or after all messages.
    const SendProgress progress = ledger_.get_progress();
    const std::optional<std::uint32_t> fingerprint = ledger_.request_fingerprint(*diverged);
    if (!fingerprint ||
        (*diverged > progress.stored_sequence && *diverged < progress.next_sequence)) {
      return Comparison::pending;
    }
    diverged_sequence_ = *diverged;
    diverged_fingerprint_ = *fingerprint;
  }
  ledger_.clear_requested_fingerprints();
  if (diverged) {
    return Comparison::reverted;
  }
  // A later outcome may carry the fingerprint of a confirmed message, which the reply omits.
  compared_sequences_ = proven_sequences_ = confirmed;
  incomparable_sequences_ = {};
  IntervalSet ambiguous;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    compared_sequences_.insert(ranges[index].sequences);
    // A message whose fingerprint is destroyed takes any verdict, which must then prove nothing.
    const bool is_destroyed =
        ranges[index].value != 0 && !confirmed.contains(ranges[index].sequences.end - 1);
    if (origins[index] == Origin::own) {
      proven_sequences_.insert(ranges[index].sequences);
      flag_untransmitted_messages(ranges[index].sequences);
    } else if (origins[index] == Origin::foreign || ranges[index].is_truncated || is_destroyed) {
      ambiguous.insert(ranges[index].sequences);
    } else if (ranges[index].value != 0) {
      incomparable_sequences_.insert(ranges[index].sequences);
    }
  }
  history_.add_ambiguous_sequences(now, ambiguous);
  return Comparison::consistent;
}

void RevertDetector::compare_stale_move(Instant now, const AttachReply& reply,
                                        const UniqueId& instance_id) {
  if (const PendingMove* pending = history_.find_requested_move(*reply.stale_move_index)) {
    const IntervalSet confirmed = ledger_.get_confirmed_sequences();
    const std::vector<Origin> origins = classify_ranges(reply.fingerprints, confirmed);
    const SequenceRange compared{0, pending->end_sequence};
    const std::uint64_t own_end =
        std::max(compare_stream(compared, reply.fingerprints, origins, confirmed).own_end,
                 find_shared_end(compared, reply.fingerprints, origins));
    const auto is_foreign = [&](const StreamMove& move) {
      return is_foreign_move(move, confirmed);
    };
    if (own_end <= pending->move.sequence && std::ranges::all_of(reply.moves, is_foreign)) {
      history_.renew_move(now, pending->move, instance_id);
    } else {
      IntervalSet moved;
      moved.insert({pending->move.sequence, pending->end_sequence});
      history_.abandon_sequences(moved);
    }
  }
  ledger_.clear_requested_fingerprints();
}

void RevertDetector::flag_untransmitted_messages(SequenceRange sequences) {
  SendQueue& queue = ledger_.get_queue();
  queue.visit_pending_messages(sequences, [&](OutgoingMessage& message) {
    const bool is_from_cancel_frame =
        message.is_cancelled && message.sequence < queue.get_announced_sequence();
    message.may_repeat |= !message.was_transmitted && !is_from_cancel_frame;
  });
}

bool RevertDetector::proves_revert(const OutcomeRun& run) const {
  const auto [sequence, value] = run.proof;
  if (run.sequences.end > ledger_.get_progress().next_sequence) {
    return true;
  }
  if (value == 0 || compared_sequences_.contains(sequence)) {
    return false;
  }
  const std::uint32_t own_value = ledger_.get_queue().get_message(sequence).fingerprint.value;
  return sequence >= ledger_.get_progress().next_sequence || (own_value != 0 && own_value != value);
}

bool RevertDetector::needs_attach(const OutcomeRun& run) const {
  const auto [sequence, value] = run.proof;
  return value != 0 && sequence >= ledger_.get_queue().get_next_sequence() &&
         !compared_sequences_.contains(sequence);
}

void RevertDetector::mark_unproven_messages(Instant now, const OutcomeRun& run) const {
  const auto [sequence, value] = run.proof;
  const SendQueue& queue = ledger_.get_queue();
  const OutgoingMessage& message = queue.get_message(sequence);
  // A message that has left the queue got its outcome because its fingerprint had matched.
  const bool was_proven = proven_sequences_.contains(sequence) ||
                          (sequence < queue.get_next_sequence() && message.fingerprint.value == 0 &&
                           message.state != OutgoingMessage::State::pending);
  const bool is_match = value != 0 && (message.fingerprint.value == value ||
                                       (was_proven && !ledger_.is_ambiguous(sequence)));
  if (is_match && sequence + 1 >= run.sequences.end) {
    return;
  }
  IntervalSet sequences;
  sequences.insert({std::max(run.sequences.begin, is_match ? sequence + 1 : 0), run.sequences.end});
  for (const Interval& range : sequences.subtract(proven_sequences_)) {
    // The other verdicts are true of every message that has the id.
    if (run.verdict == Verdict::consumed || run.verdict == Verdict::rejected) {
      ledger_.mark_unproven(range);
    }
    if (const IntervalSet ambiguous = incomparable_sequences_.intersect(range);
        !ambiguous.empty()) {
      history_.add_ambiguous_sequences(now, ambiguous);
    }
  }
}

UniqueId RevertDetector::restart_stream(Instant now, const UniqueId& instance_id) {
  const std::uint64_t end_sequence = std::min(ledger_.get_stream_sequences(diverged_sequence_).end,
                                              ledger_.get_progress().next_sequence);
  if (diverged_sequence_ < end_sequence) {
    const StreamId& stream_id = ledger_.get_stream(diverged_sequence_).stream_id;
    history_.add_move(now, {stream_id, diverged_sequence_, diverged_fingerprint_}, end_sequence,
                      instance_id);
  }
  history_.restart_attaches();
  return ledger_.restart_stream(now, diverged_sequence_, diverged_fingerprint_);
}

}  // namespace pullwire
