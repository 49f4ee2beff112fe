#include "store/receipts/lost_receipts.hpp"

#include <algorithm>

#include "base/interval_set_operations.hpp"

namespace pullwire {
namespace {

/// An attach with more ranges stores one loss for each stream.
constexpr std::size_t kMaxStoredLossCount = 256;

void append_ranges(const StreamId& stream_id, const IntervalSet& sequences,
                   std::vector<StreamRange>& ranges) {
  for (const Interval& range : sequences) {
    ranges.push_back({stream_id, range});
  }
}

/// Returns those of `confirmed` for which `row` has another verdict than the sender.
IntervalSet find_differing_sequences(const VerdictSummary& summary, const StreamRow& row,
                                     const IntervalSet& confirmed) {
  const IntervalSet known = select_known_sequences(summary, confirmed);
  const IntervalSet consumed = known.subtract(summary.refused);
  const IntervalSet refused = known.subtract(consumed);
  IntervalSet differing = intersect_sets(known, row.undecided_sequences);
  for (const OutcomeRun& run : row.receipts.runs) {
    if (run.verdict != Verdict::forgotten) {
      differing = unite_sets(
          std::move(differing),
          (run.verdict == Verdict::consumed ? refused : consumed).intersect(run.sequences));
    }
  }
  return differing;
}

/// Returns the sequences whose outcomes at the sender may be from a commit that this copy of the
/// store never had. The verdict `consumed` proves nothing there: a reverted sender may have given
/// the id to another message.
IntervalSet find_unproven_sequences(const AttachRequest& request, const StoreIdentity& store,
                                    const ConnectionLineage& lineage) {
  if (request.generation_store_id != store.id) {
    return {};
  }
  const IntervalSet sequences =
      find_diverged_sequences(request.lineage, lineage).subtract(request.verdicts.unknown);
  // With the store's generation, the sender has reopened all others.
  return request.generation == store.generation.generation
             ? intersect_sets(sequences, request.unreplayed_sequences)
             : sequences;
}

/// Returns those of `summary.refused` for which `row` proves that they had no effect. The verdict
/// `forgotten` is no proof, because trimming and a purge also replace `consumed` with it.
IntervalSet list_proven_refusals(const VerdictSummary& summary, const StreamRow& row) {
  IntervalSet sequences;
  for (const OutcomeRun& run : row.receipts.runs) {
    if (run.verdict == Verdict::rejected || run.verdict == Verdict::cancelled) {
      sequences.insert(run.sequences);
    }
  }
  return intersect_sets(sequences, summary.refused);
}

/// Returns the sequences below `end` that belong to no stream of `request`.
IntervalSet list_unlisted_sequences(const AttachRequest& request, std::uint64_t end) {
  IntervalSet sequences;
  sequences.insert({0, end});
  for (const StreamRange& listed : request.streams) {
    sequences.erase(listed.sequences);
  }
  return sequences;
}

/// Returns the tag of the last message before `lost` for which one of `streams` has a tag.
std::optional<std::uint64_t> find_previous_tag(const AttachRequest& request,
                                               std::span<const ComparedStream> streams,
                                               const StreamRange& lost) {
  for (std::size_t index = streams.size(); index-- > 0;) {
    const SequenceRange& listed = request.streams[index].sequences;
    if (streams[index].row == nullptr || listed.begin >= lost.sequences.begin) {
      continue;
    }
    const std::uint64_t end = std::min(listed.end, lost.sequences.begin);
    const std::vector<StreamReceipts::Tag>& tags = streams[index].row->receipts.tags;
    const auto next =
        std::ranges::lower_bound(tags, end, {}, &StreamReceipts::Tag::get_first_sequence);
    if (next != tags.begin()) {
      return next[-1].get_value(std::min(next[-1].sequence, end - 1));
    }
  }
  return std::nullopt;
}

}  // namespace

IntervalSet select_known_sequences(const VerdictSummary& summary, const IntervalSet& confirmed) {
  return confirmed.intersect({summary.first_sequence, kMaxCounter}).subtract(summary.unknown);
}

IntervalSet list_failed_replays(const AttachRequest& request) {
  return request.generation != 0
             ? intersect_sets(request.unreplayed_sequences, request.verdicts.unknown)
             : IntervalSet();
}

ConnectionLineage collect_lineage(const AttachRequest& request,
                                  std::span<const std::uint64_t> generations,
                                  std::span<const ComparedStream> streams) {
  ConnectionLineage lineage;
  for (const std::uint64_t generation : generations) {
    IntervalSet sequences;
    for (std::size_t index = 0; index < streams.size(); ++index) {
      if (const StreamRow* row = streams[index].row) {
        const auto entry = std::ranges::find(row->lineage, generation, &LineageEntry::generation);
        if (entry != row->lineage.end()) {
          sequences = unite_sets(std::move(sequences),
                                 entry->open_sequences.intersect(request.streams[index].sequences));
        }
      }
    }
    lineage.push_back({generation, limit_range_count(std::move(sequences), kMaxOpenRangeCount)});
  }
  return lineage;
}

LostReceipts find_lost_receipts(const AttachRequest& request, const StoreIdentity& store,
                                std::span<const std::uint64_t> generations,
                                std::span<const ComparedStream> streams) {
  const IntervalSet unproven =
      find_unproven_sequences(request, store, collect_lineage(request, generations, streams));
  const std::uint64_t unlisted_end = request.streams.front().sequences.begin;
  std::uint64_t gap_end = 0;
  LostReceipts result;
  for (std::size_t index = 0; index < request.streams.size(); ++index) {
    const StreamRange& listed = request.streams[index];
    const auto [row, removed_end] = streams[index];
    const IntervalSet confirmed = request.confirmed.intersect(listed.sequences);
    IntervalSet lost =
        row != nullptr ? confirmed.subtract(row->receipts.list_settled()) : confirmed;
    result.missing_sequences =
        unite_sets(std::move(result.missing_sequences), lost.intersect({removed_end, kMaxCounter}));
    if (row != nullptr) {
      lost =
          unite_sets(std::move(lost), find_differing_sequences(request.verdicts, *row, confirmed));
      lost =
          unite_sets(std::move(lost), intersect_sets(confirmed, unproven)
                                          .subtract(list_proven_refusals(request.verdicts, *row)));
    }
    const IntervalSet replayable = lost.intersect({removed_end, kMaxCounter});
    result.replayable_sequences = unite_sets(std::move(result.replayable_sequences), replayable);
    const auto add_unlisted_range = [&](std::uint64_t end) {
      result.ranges.push_back({StreamId(), {0, end}});
      if (!replayable.empty()) {
        result.replayable_sequences = unite_sets(std::move(result.replayable_sequences),
                                                 list_unlisted_sequences(request, end));
      }
    };
    // An outbox lists only its latest streams. If a loss reaches its horizon, any earlier message
    // may be lost too.
    if (result.ranges.empty() && !lost.empty() && unlisted_end != 0 &&
        listed.sequences.begin <= std::max(unlisted_end, request.loss_horizon)) {
      add_unlisted_range(unlisted_end);
    }
    // The streams in a gap had finished before the next listed one that is finished.
    if (index != 0 && request.streams[index - 1].sequences.end != listed.sequences.begin) {
      gap_end = listed.sequences.begin;
    }
    if (gap_end != 0 && !lost.empty()) {
      add_unlisted_range(gap_end);
    }
    gap_end = confirmed.find_absent(listed.sequences.begin) < listed.sequences.end ? gap_end : 0;
    append_ranges(listed.stream_id, lost, result.ranges);
  }
  return result;
}

std::optional<GenerationRefusal> find_refusal(const AttachRequest& request,
                                              const StoreIdentity& store,
                                              const LostReceipts& lost) {
  const std::uint64_t generation = store.generation.generation;
  // The generations of two stores say nothing about each other.
  const bool is_same_store = request.generation_store_id.value_or(store.id) == store.id;
  if (is_same_store && generation < std::max(request.generation, request.min_generation)) {
    return GenerationRefusal{RefusalReason::store_superseded};
  }
  if (request.is_diagnostic) {
    return std::nullopt;
  }
  if (generation != request.generation) {
    return GenerationRefusal{RefusalReason::replay_required,
                             limit_range_count(lost.replayable_sequences, kMaxRefusalRangeCount)};
  }
  // A verdict `forgotten` would suppress the replay for which the operator may still decide.
  if (IntervalSet missing = lost.missing_sequences.subtract(request.unreplayed_sequences);
      !missing.empty() && is_same_store && store.is_durable &&
      (generation != 0 || request.is_retaining)) {
    return GenerationRefusal{RefusalReason::promotion_required,
                             limit_range_count(std::move(missing), kMaxRefusalRangeCount)};
  }
  return std::nullopt;
}

LossReports make_loss_reports(const AttachRequest& request, std::uint64_t generation,
                              std::span<const ComparedStream> streams,
                              std::vector<StreamRange> lost_ranges) {
  const IntervalSet& unreplayed = request.unreplayed_sequences;
  if (generation == 0 || unreplayed.empty()) {
    return {.blocking_ranges = std::move(lost_ranges)};
  }
  LossReports reports;
  IntervalSet failed = list_failed_replays(request);
  const IntervalSet unlisted = list_unlisted_sequences(request, kMaxCounter);
  if (const IntervalSet earlier = intersect_sets(unlisted, unreplayed); !earlier.empty()) {
    reports.stored_ranges = reports.unreplayed_ranges = {{StreamId(), {0, earlier.back().end}}};
  }
  for (const auto& [stream_id, range] : lost_ranges) {
    IntervalSet sequences;
    sequences.insert(range);
    if (stream_id == StreamId()) {
      if (!unlisted.intersect(range).subtract(unreplayed).empty()) {
        reports.blocking_ranges.push_back({stream_id, range});
      }
      continue;
    }
    append_ranges(stream_id, sequences.subtract(unreplayed), reports.blocking_ranges);
    // A rejected or cancelled message had no effect that could be lost. It is reported only if it
    // has one in this store.
    const auto listed = std::ranges::find(request.streams, stream_id, &StreamRange::stream_id);
    const StreamRow* row = streams[listed - request.streams.begin()].row;
    IntervalSet ineffective = request.verdicts.refused.intersect(range);
    if (row != nullptr && !ineffective.empty()) {
      ineffective = ineffective.subtract(row->receipts.list_settled());
    }
    sequences = unreplayed.intersect(range).subtract(ineffective);
    append_ranges(stream_id, sequences, reports.stored_ranges);
    append_ranges(stream_id, sequences.subtract(request.verdicts.unknown),
                  reports.unreplayed_ranges);
    failed.erase(range);
  }
  for (std::size_t index = 0; index < streams.size(); ++index) {
    const StreamRange& listed = request.streams[index];
    IntervalSet sequences = failed.intersect(listed.sequences);
    if (const StreamRow* row = streams[index].row) {
      sequences = sequences.subtract(row->listed_failed_replays);
    }
    append_ranges(listed.stream_id, sequences, reports.stored_ranges);
  }
  return reports;
}

void append_losses(const ConnectionKey& key, const AttachRequest& request, std::uint64_t generation,
                   std::span<const ComparedStream> streams, const std::vector<StreamRange>& ranges,
                   std::vector<LostMessages>& losses) {
  for (const StreamRange& range :
       ranges.size() > kMaxStoredLossCount ? widen_ranges(ranges, kMaxStoredLossCount) : ranges) {
    losses.push_back({key, range, find_previous_tag(request, streams, range),
                      request.max_unreplayed_tag, generation});
  }
}

}  // namespace pullwire
