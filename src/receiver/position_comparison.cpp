#include "receiver/position_comparison.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "receiver/stream_eviction.hpp"
#include "wire/stream_id.hpp"

namespace pullwire {
namespace {

StreamRecord& find_or_create_stream(SenderRecord& sender, const StreamId& id) {
  return sender.streams.try_emplace(id, StreamRecord{.sender = &sender, .id = id}).first->second;
}

/// Returns the sequences that `stored` has of each stream.
std::map<StreamId, IntervalSet> load_receipts(SenderRecord& sender, const SenderReceipts& stored) {
  std::map<StreamId, IntervalSet> verdicts;
  for (const Receipt& receipt : stored.receipts) {
    if (receipt.verdict != Verdict::forgotten) {
      verdicts[receipt.stream_id].insert(receipt.sequences);
    }
  }
  for (auto& [id, stream] : sender.streams) {
    stream.loaded_count = 0;
    stream.has_loaded_verdict = false;
  }
  std::map<StreamId, IntervalSet> sequences;
  for (const Receipt& receipt : stored.receipts) {
    if (is_reserved(receipt.stream_id)) {
      merge_horizon(sender.horizon, receipt);
    } else {
      find_or_create_stream(sender, receipt.stream_id)
          .load_receipt(receipt, verdicts[receipt.stream_id]);
      sequences[receipt.stream_id].insert(receipt.sequences);
    }
  }
  return sequences;
}

/// Gives an index to each stream of an attach that has no messages yet. It is that of a later
/// stream with messages if there is one, so that no index is ever raised, and otherwise a new one.
void number_streams(const SenderRecord& sender, std::span<const SessionStream> streams) {
  std::optional<std::uint64_t> later_index;
  std::size_t new_count = 0;
  for (const SessionStream& stream : std::views::reverse(streams)) {
    if (stream.record->has_messages()) {
      later_index = stream.record->index;
    } else {
      stream.record->index = later_index.value_or(0);
      new_count += later_index ? 0 : 1;
    }
  }
  std::uint64_t newest_index = 0;
  for (const auto& [id, stream] : sender.streams) {
    newest_index = std::max(newest_index, stream.get_use_index());
  }
  for (const SessionStream& stream : streams.last(new_count)) {
    stream.record->index = ++newest_index;
  }
}

/// Returns whether the receiver has seen messages that the request's outbox never stored. The
/// result must not depend on what an attach adds to `sender`, because its reply may be lost.
bool is_outbox_behind(const SenderRecord& sender, const AttachRequest& request) {
  std::set<StreamId> listed_ids;
  // The index and the first sequence of the newest listed stream that the receiver knows. A stream
  // may share its index with later ones, whose sequences are higher.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> newest;
  for (const StreamRange& listed : request.streams) {
    listed_ids.insert(listed.stream_id);
    const auto found = sender.streams.find(listed.stream_id);
    if (found == sender.streams.end()) {
      continue;
    }
    const StreamRecord& stream = found->second;
    if (stream.decided.find_first({listed.sequences.end, kMaxCounter}) ||
        stream.handed.find_first({listed.sequences.end, kMaxCounter})) {
      return true;
    }
    if (stream.has_handover()) {
      newest = std::max(newest, std::optional(std::pair(stream.index, listed.sequences.begin)));
    }
  }
  // A store that knows none of the listed streams may itself be old, and then holds their
  // predecessors, whose sequences are lower and whose start times are earlier.
  const std::uint64_t min_index = newest ? newest->first : 0;
  const std::uint64_t min_sequence =
      newest ? newest->second : request.streams.front().sequences.begin;
  return std::ranges::any_of(sender.streams, [&](const auto& entry) {
    const StreamRecord& stream = entry.second;
    const bool is_later =
        newest ? stream.index > min_index
               : get_start_tick(stream.id) > get_start_tick(request.streams.front().stream_id);
    const Interval newer{is_later ? 0 : min_sequence, kMaxCounter};
    return !listed_ids.contains(stream.id) && stream.index >= min_index &&
           (stream.decided.find_first(newer) || stream.handed.find_first(newer));
  });
}

std::vector<SettledTags> list_settled_tags(const SenderRecord& sender) {
  std::vector<const StreamRecord*> streams;
  for (const auto& [id, stream] : sender.streams) {
    if (stream.has_messages()) {
      streams.push_back(&stream);
    }
  }
  std::ranges::stable_sort(streams, {}, [](const StreamRecord* stream) {
    return std::pair(stream->index, stream->decided.find_absent(0));
  });
  // A stream without a verdict has no tags, and must not displace one that has.
  std::ranges::stable_partition(
      streams, [](const StreamRecord* stream) { return !stream->receipts.find_first_verdict(); });
  std::vector<SettledTags> tags;
  for (const StreamRecord* stream :
       std::span(streams).last(std::min(streams.size(), kMaxSettledTagStreams))) {
    tags.push_back(stream->receipts.get_tags(stream->id));
  }
  return tags;
}

/// An outbox lists only its latest streams. If a loss reaches the `first`, any earlier message may
/// be lost too: messages are settled in any order, and a sequence may belong to another outbox.
void add_unlisted_range(const StreamRange& first, std::vector<StreamRange>& ranges) {
  if (!ranges.empty() && ranges.front().stream_id == first.stream_id &&
      first.sequences.begin != 0) {
    ranges.insert(ranges.begin(), {StreamId(), {0, first.sequences.begin}});
  }
}

}  // namespace

PositionComparison compare_positions(SenderRecord& sender, const AttachRequest& request,
                                     const SenderReceipts& stored) {
  std::map<StreamId, IntervalSet> stored_sequences = load_receipts(sender, stored);
  PositionComparison comparison;
  if (request.is_first_attach && is_outbox_behind(sender, request)) {
    comparison.settled_tags = list_settled_tags(sender);
  }
  for (const StreamRange& listed : request.streams) {
    StreamRecord& stream = find_or_create_stream(sender, listed.stream_id);
    stream.sequences = listed.sequences;
    stream.is_archived = false;
    comparison.streams.push_back({&stream, listed.sequences});
  }
  number_streams(sender, comparison.streams);
  for (const auto& [record, sequences] : comparison.streams) {
    StreamRecord& stream = *record;
    const IntervalSet lost =
        request.confirmed.intersect(sequences).subtract(stored_sequences[stream.id]);
    for (const Interval& range : lost) {
      stream.decided.insert(range);
      stream.unrestored.insert(range);
      stream.unreported.insert(range);
      comparison.lost_ranges.push_back({stream.id, range});
    }
    for (const Interval& range : stream.unreported) {
      comparison.unreported_ranges.push_back({stream.id, range});
    }
  }
  add_unlisted_range(request.streams.front(), comparison.lost_ranges);
  add_unlisted_range(request.streams.front(), comparison.unreported_ranges);
  return comparison;
}

void restore_lost_ranges(SenderRecord& sender, ReceiptWriter& writer, bool is_store_durable) {
  for (auto& [id, stream] : sender.streams) {
    if (is_store_durable && !stream.unreported.empty()) {
      continue;
    }
    for (const Interval& range : std::exchange(stream.unrestored, {})) {
      writer.add_receipt(stream, stream.make_receipt(range, Verdict::forgotten));
    }
  }
}

}  // namespace pullwire
