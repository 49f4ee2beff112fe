#include "receiver/stream_eviction.hpp"

#include <algorithm>

#include "receiver/receiver_connection.hpp"
#include "wire/stream_id.hpp"

namespace pullwire {
namespace {

/// Each has one receipt, from 0 to its field of the horizon. A compaction replaces only lower ones,
/// so a fenced receiver that still writes cannot lower the horizon.
constexpr StreamId kEndSequenceId = make_reserved_stream_id(0);
constexpr StreamId kEndIndexId = make_reserved_stream_id(1);
constexpr StreamId kStartTickId = make_reserved_stream_id(2);

/// A stream in use is renewed once it is this many indexes behind one that is not.
constexpr std::size_t get_renewal_interval(std::size_t kept_count) {
  return kept_count / 16;
}

void raise_horizon_field(const SenderRecord& sender, const StreamId& id, std::uint64_t value,
                         ReceiptWriter& writer) {
  const std::string& name = sender.identity->name;
  writer.add_compaction({name, id, value, {{name, id, 0, {0, value}, Verdict::forgotten}}});
}

void delete_streams(SenderRecord& sender, std::span<StreamRecord* const> streams,
                    ReceiptWriter& writer) {
  if (streams.empty()) {
    return;
  }
  EvictionHorizon& horizon = sender.horizon;
  for (const StreamRecord* stream : streams) {
    if (!stream->decided.empty()) {
      horizon.end_sequence = std::max(horizon.end_sequence, stream->decided.back().end);
      horizon.end_index = std::max(horizon.end_index, stream->get_use_index() + 1);
      horizon.start_tick = std::max(horizon.start_tick, get_start_tick(stream->id));
    }
  }
  // A store applies compactions in order, so the horizon is never behind a deletion.
  raise_horizon_field(sender, kStartTickId, horizon.start_tick, writer);
  raise_horizon_field(sender, kEndIndexId, horizon.end_index, writer);
  raise_horizon_field(sender, kEndSequenceId, horizon.end_sequence, writer);
  for (const StreamRecord* stream : streams) {
    // The stream may come back, and get later receipts, before the store applies this.
    const std::uint64_t end = stream->decided.empty() ? 0 : stream->decided.back().end;
    writer.add_compaction({sender.identity->name, stream->id, end, {}});
    sender.streams.erase(StreamId(stream->id));
  }
}

void archive_stream(StreamRecord& stream, ReceiptWriter& writer) {
  if (std::exchange(stream.is_archived, true)) {
    return;
  }
  ReceiptCompaction compaction =
      stream.make_compaction(stream.receipts.get_settled().find_absent(0));
  if (!compaction.summary.empty() && compaction.summary.size() < stream.loaded_count) {
    writer.add_compaction(std::move(compaction));
  }
}

/// Returns the sequence from which the store itself shows that no receipt of `stream` was evicted.
/// A verdict does not show that, because a fenced receiver may have written it after the eviction.
std::uint64_t find_proven_sequence(const StreamRecord& stream) {
  if (!stream.renewal) {
    // Earlier releases stored ids without a start time, and no renewals.
    return get_start_tick(stream.id) == 0
               ? stream.receipts.find_first_verdict().value_or(kMaxCounter)
               : kMaxCounter;
  }
  return stream.renewal->index < stream.sender->horizon.end_index
             ? kMaxCounter
             : stream.renewal->trusted_sequence;
}

}  // namespace

void renew_streams(SenderRecord& sender, std::size_t kept_count, ReceiptWriter& writer) {
  std::uint64_t newest_index = 0;
  std::uint64_t newest_idle_index = 0;
  std::uint64_t end_tick = sender.horizon.end_sequence == 0 ? 0 : sender.horizon.start_tick + 1;
  for (const auto& [id, stream] : sender.streams) {
    newest_index = std::max(newest_index, stream.get_use_index());
    newest_idle_index =
        std::max(newest_idle_index, stream.is_in_use() ? 0 : stream.get_use_index());
    if (!stream.decided.empty()) {
      end_tick = std::max(end_tick, get_start_tick(id) + (stream.is_in_use() ? 0 : 1));
    }
  }
  for (auto& [id, stream] : sender.streams) {
    if (stream.owner == nullptr || !stream.owner->has_status()) {
      continue;
    }
    // Evicting a stream that started later would move the horizon over its undecided messages.
    const bool needs_record =
        get_start_tick(id) < end_tick && find_proven_sequence(stream) > stream.trusted_sequence &&
        stream.decided.find_absent(stream.trusted_sequence) < stream.sequences.end;
    const std::uint64_t recorded_index = stream.renewal ? stream.renewal->index : stream.index;
    if (needs_record || recorded_index + get_renewal_interval(kept_count) <= newest_idle_index) {
      // Each renewal takes its own index, so that a distance in indexes bounds a number of streams.
      stream.renewal = {++newest_index, stream.trusted_sequence};
      writer.add_compaction(stream.make_compaction(0));
    }
  }
}

void evict_old_streams(SenderRecord& sender, std::size_t kept_count, ReceiptWriter& writer) {
  // A stream without receipts has nothing to remember but who competed for it.
  std::erase_if(sender.streams, [](const auto& entry) {
    const StreamRecord& stream = entry.second;
    return !stream.is_in_use() && stream.decided.empty() && !stream.renewal &&
           stream.superseded_instances.empty();
  });
  std::vector<StreamRecord*> streams;
  std::size_t entry_count = 0;
  for (auto& [id, stream] : sender.streams) {
    if (!stream.is_in_use()) {
      streams.push_back(&stream);
      entry_count += stream.count_entries();
    }
  }
  std::ranges::stable_sort(streams, {}, [](const StreamRecord* stream) {
    return std::pair(stream->get_use_index(), stream->index);
  });
  // One margin allows for renewals that were not yet due. In the other stay the old streams with
  // the latest start times, so that a clock that was once far ahead does not move the horizon
  // there.
  const std::size_t margin = get_renewal_interval(kept_count);
  std::ranges::stable_sort(
      std::span(streams).first(streams.size() - std::min(streams.size(), kept_count + margin)), {},
      [](const StreamRecord* stream) { return get_start_tick(stream->id); });
  std::size_t deleted_count = 0;
  while (deleted_count + kept_count + 2 * margin < streams.size() ||
         entry_count > kMaxIdleEntryCount) {
    entry_count -= streams[deleted_count++]->count_entries();
  }
  delete_streams(sender, std::span(streams).first(deleted_count), writer);
  for (std::size_t index = deleted_count; index + margin < streams.size(); ++index) {
    archive_stream(*streams[index], writer);
  }
}

void merge_horizon(EvictionHorizon& horizon, const Receipt& receipt) {
  if (receipt.stream_id == kEndSequenceId) {
    horizon.end_sequence = std::max(horizon.end_sequence, receipt.sequences.end);
  } else if (receipt.stream_id == kEndIndexId) {
    horizon.end_index = std::max(horizon.end_index, receipt.sequences.end);
  } else if (receipt.stream_id == kStartTickId) {
    horizon.start_tick = std::max(horizon.start_tick, receipt.sequences.end);
  }
}

void forget_evicted_messages(SenderRecord& sender, const AttachRequest& request,
                             ReceiptWriter& writer) {
  const EvictionHorizon& horizon = sender.horizon;
  for (const StreamRange& listed : request.streams) {
    StreamRecord& stream = sender.streams.at(listed.stream_id);
    const std::uint64_t suspect_end =
        get_start_tick(stream.id) <= horizon.start_tick
            ? std::min(horizon.end_sequence, find_proven_sequence(stream))
            : 0;
    const std::uint64_t exposed_end = std::min(suspect_end, request.exposed_sequence);
    // Of an earlier stream, another backup may hold more messages than this outbox.
    stream.trusted_sequence = std::max(
        listed.sequences.begin, &listed == &request.streams.back() ? exposed_end : suspect_end);
    IntervalSet suspect;
    suspect.insert({listed.sequences.begin, std::min(listed.sequences.end, exposed_end)});
    for (const Interval& range : suspect.subtract(stream.decided).subtract(stream.handed)) {
      writer.add_receipt(stream, stream.make_receipt(range, Verdict::forgotten));
    }
  }
}

}  // namespace pullwire
