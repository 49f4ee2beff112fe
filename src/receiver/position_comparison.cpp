#include "receiver/position_comparison.hpp"

#include <algorithm>
#include <set>

#include "receiver/stream_eviction.hpp"

namespace pullwire {
namespace {

/// Raises an existing stream's index to `min_index`: two receivers that share a store may have
/// numbered the stream differently.
StreamRecord& find_or_create_stream(SenderRecord& sender, const StreamId& id,
                                    std::uint64_t min_index) {
  StreamRecord& stream =
      sender.streams.try_emplace(id, StreamRecord{.sender = &sender, .id = id}).first->second;
  stream.index = std::max(stream.index, min_index);
  return stream;
}

/// Returns whether the receiver has seen messages that the request's outbox never stored.
bool is_outbox_behind(const SenderRecord& sender, const AttachRequest& request) {
  std::set<StreamId> listed_ids;
  std::uint64_t first_unknown_index = 0;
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
    if (!stream.decided.empty() || !stream.handed.empty()) {
      first_unknown_index = std::max(first_unknown_index, stream.index + 1);
    }
  }
  // A store that knows none of the listed streams may itself be old, and then holds their
  // predecessors, whose sequences are lower.
  const Interval newer{first_unknown_index == 0 ? request.streams.front().sequences.begin : 0,
                       kMaxCounter};
  return std::ranges::any_of(sender.streams, [&](const auto& entry) {
    const StreamRecord& stream = entry.second;
    return !listed_ids.contains(stream.id) && stream.index >= first_unknown_index &&
           (stream.decided.find_first(newer) || stream.handed.find_first(newer));
  });
}

std::vector<SettledTags> list_settled_tags(SenderRecord& sender) {
  std::vector<SettledTags> tags;
  for (const StreamRecord* stream : sort_by_age(sender)) {
    if (!stream->decided.empty() || !stream->handed.empty()) {
      tags.push_back(stream->receipts.get_tags(stream->id));
    }
  }
  tags.erase(tags.begin(), tags.end() - static_cast<std::ptrdiff_t>(
                                            std::min(tags.size(), kMaxSettledTagStreams)));
  return tags;
}

}  // namespace

PositionComparison compare_positions(SenderRecord& sender, const AttachRequest& request,
                                     const SenderReceipts& stored) {
  PositionComparison comparison;
  std::map<StreamId, IntervalSet> stored_sequences;
  for (auto& [id, stream] : sender.streams) {
    stream.loaded_count = 0;
  }
  for (const Receipt& receipt : stored.receipts) {
    if (is_reserved(receipt.stream_id)) {
      merge_horizon(sender.horizon, receipt);
      continue;
    }
    StreamRecord& stream = find_or_create_stream(sender, receipt.stream_id, receipt.stream_index);
    stream.receipts.add_receipt(receipt);
    stream.decided.insert(receipt.sequences);
    ++stream.loaded_count;
    stored_sequences[receipt.stream_id].insert(receipt.sequences);
    comparison.min_stream_index = std::max(comparison.min_stream_index, receipt.stream_index + 1);
  }
  if (request.is_first_attach && is_outbox_behind(sender, request)) {
    comparison.settled_tags = list_settled_tags(sender);
  }
  const std::uint64_t new_index = std::max(
      sender.horizon.end_index, sender.streams.empty() ? 0 : sort_by_age(sender).back()->index + 1);
  std::uint64_t min_index = 0;
  for (const StreamRange& listed : request.streams) {
    StreamRecord& stream = find_or_create_stream(
        sender, listed.stream_id,
        std::max(min_index, sender.streams.contains(listed.stream_id) ? 0 : new_index));
    min_index = stream.index + 1;
    stream.first_sequence = listed.sequences.begin;
    stream.is_archived = false;
    comparison.streams.push_back({&stream, listed.sequences});
    const IntervalSet lost =
        request.confirmed.intersect(listed.sequences).subtract(stored_sequences[stream.id]);
    for (const Interval& range : lost) {
      stream.decided.insert(range);
      stream.unrestored.insert(range);
      stream.unreported.insert(range);
      comparison.lost_ranges.push_back({stream.id, range});
    }
  }
  // The streams that remain may all be older than the evicted ones.
  comparison.min_stream_index =
      std::min(std::max(comparison.min_stream_index, sender.horizon.end_index), min_index - 1);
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
