#include "receiver/stream_eviction.hpp"

#include <algorithm>

namespace pullwire {
namespace {

/// Each has one receipt, from 0 to its field of the horizon. A compaction replaces only lower ones,
/// so a fenced receiver that still writes cannot lower the horizon.
constexpr StreamId kEndSequenceId = make_reserved_stream_id(0);
constexpr StreamId kEndIndexId = make_reserved_stream_id(1);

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
      horizon.end_index = std::max(horizon.end_index, stream->index + 1);
    }
  }
  // A store applies compactions in order, so the horizon is never behind a deletion.
  if (horizon.end_index != 0) {
    raise_horizon_field(sender, kEndSequenceId, horizon.end_sequence, writer);
    raise_horizon_field(sender, kEndIndexId, horizon.end_index, writer);
  }
  for (const StreamRecord* stream : streams) {
    writer.add_compaction({sender.identity->name, stream->id, kMaxCounter, {}});
    sender.streams.erase(StreamId(stream->id));
  }
}

void archive_stream(StreamRecord& stream, ReceiptWriter& writer) {
  if (std::exchange(stream.is_archived, true)) {
    return;
  }
  const std::uint64_t below = stream.receipts.get_settled().find_absent(0);
  std::vector<Receipt> summary = stream.receipts.summarize(stream.make_receipt(), below);
  if (!summary.empty() && summary.size() < stream.loaded_count) {
    writer.add_compaction({stream.sender->identity->name, stream.id, below, std::move(summary)});
  }
}

/// A stream that comes back after its eviction gets only forgotten verdicts below the horizon.
bool is_remembered(const StreamRecord& stream, Interval sequences) {
  return stream.handed.find_first(sequences) ||
         std::ranges::any_of(stream.receipts.list_outcomes(sequences), [](const OutcomeRun& run) {
           return run.verdict != Verdict::forgotten;
         });
}

}  // namespace

std::vector<StreamRecord*> sort_by_age(SenderRecord& sender) {
  std::vector<StreamRecord*> streams;
  for (auto& [id, stream] : sender.streams) {
    streams.push_back(&stream);
  }
  std::ranges::stable_sort(streams, {}, &StreamRecord::index);
  return streams;
}

void evict_old_streams(SenderRecord& sender, std::size_t kept_count, ReceiptWriter& writer) {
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
  std::size_t deleted_count = 0;
  while (deleted_count + kept_count < streams.size() || entry_count > kMaxIdleEntryCount) {
    entry_count -= streams[deleted_count++]->count_entries();
  }
  delete_streams(sender, std::span(streams).first(deleted_count), writer);
  for (std::size_t index = deleted_count; index + kept_count / 16 < streams.size(); ++index) {
    archive_stream(*streams[index], writer);
  }
}

void merge_horizon(EvictionHorizon& horizon, const Receipt& receipt) {
  if (receipt.stream_id == kEndSequenceId) {
    horizon.end_sequence = std::max(horizon.end_sequence, receipt.sequences.end);
  } else if (receipt.stream_id == kEndIndexId) {
    horizon.end_index = std::max(horizon.end_index, receipt.sequences.end);
  }
}

bool may_have_evicted_copy(const SenderRecord& sender, const AttachRequest& request) {
  return !request.min_stream_index &&
         request.streams.back().sequences.begin < sender.horizon.end_sequence;
}

void forget_evicted_messages(SenderRecord& sender, const AttachRequest& request,
                             ReceiptWriter& writer) {
  const EvictionHorizon& horizon = sender.horizon;
  for (const StreamRange& listed : request.streams) {
    StreamRecord& stream = sender.streams.at(listed.stream_id);
    // The sender's current stream is new unless the horizon has passed it since it was attached.
    const bool is_new = &listed == &request.streams.back() &&
                        request.min_stream_index.value_or(kMaxCounter) >= horizon.end_index;
    const Interval suspect{
        listed.sequences.begin,
        std::min({listed.sequences.end, request.stored_sequence, horizon.end_sequence})};
    if (is_new || suspect.begin >= suspect.end ||
        is_remembered(stream, {0, horizon.end_sequence})) {
      continue;
    }
    IntervalSet sequences;
    sequences.insert(suspect);
    for (const Interval& range : sequences.subtract(stream.decided)) {
      writer.add_receipt(stream, stream.make_receipt(range, Verdict::forgotten));
    }
  }
}

}  // namespace pullwire
