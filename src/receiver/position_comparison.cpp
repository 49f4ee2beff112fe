#include "receiver/position_comparison.hpp"

#include <algorithm>
#include <set>

namespace pullwire {
namespace {

/// Several times what an outbox remembers, so that eviction is not mistaken for loss.
constexpr std::size_t kKeptStreamCount = 64;

std::vector<StreamRecord*> sort_by_age(SenderRecord& sender) {
  std::vector<StreamRecord*> streams;
  for (auto& [id, stream] : sender.streams) {
    streams.push_back(&stream);
  }
  std::ranges::stable_sort(streams, {}, &StreamRecord::index);
  return streams;
}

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
  std::map<StreamId, IntervalSet> stored_sequences;
  for (const Receipt& receipt : stored.receipts) {
    StreamRecord& stream = find_or_create_stream(sender, receipt.stream_id, receipt.stream_index);
    stream.receipts.add_receipt(receipt);
    stream.decided.insert(receipt.sequences);
    stored_sequences[receipt.stream_id].insert(receipt.sequences);
  }
  PositionComparison comparison;
  if (request.is_first_attach && is_outbox_behind(sender, request)) {
    comparison.settled_tags = list_settled_tags(sender);
  }
  const std::uint64_t new_index =
      sender.streams.empty() ? 0 : sort_by_age(sender).back()->index + 1;
  std::uint64_t min_index = 0;
  for (const StreamRange& listed : request.streams) {
    StreamRecord& stream = find_or_create_stream(
        sender, listed.stream_id,
        std::max(min_index, sender.streams.contains(listed.stream_id) ? 0 : new_index));
    min_index = stream.index + 1;
    stream.first_sequence = listed.sequences.begin;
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
  return comparison;
}

void restore_lost_ranges(SenderRecord& sender, ReceiptWriter& writer) {
  for (auto& [id, stream] : sender.streams) {
    for (const Interval& range : std::exchange(stream.unrestored, {})) {
      writer.add_receipt(stream, stream.make_receipt(range, Verdict::forgotten));
    }
  }
}

void evict_old_streams(SenderRecord& sender, ReceiptWriter& writer) {
  std::vector<StreamRecord*> streams = sort_by_age(sender);
  std::erase_if(streams, [](const StreamRecord* stream) { return stream->is_in_use(); });
  // A stream without receipts has nothing to remember but who competed for it.
  std::erase_if(streams, [&](const StreamRecord* stream) {
    return stream->decided.empty() && stream->superseded_instances.empty() &&
           sender.streams.erase(StreamId(stream->id)) != 0;
  });
  std::size_t entry_count = 0;
  for (const StreamRecord* stream : streams) {
    entry_count += stream->count_entries();
  }
  for (std::size_t index = 0;
       index + kKeptStreamCount < streams.size() || entry_count > kMaxIdleEntryCount; ++index) {
    entry_count -= streams[index]->count_entries();
    writer.delete_stream(*streams[index]);
    sender.streams.erase(StreamId(streams[index]->id));
  }
}

}  // namespace pullwire
