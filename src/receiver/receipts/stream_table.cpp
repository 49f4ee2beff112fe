#include "receiver/receipts/stream_table.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {

bool StreamTable::list_streams(std::span<const StreamRange> listed, const IntervalSet& stored) {
  for (auto& [id, stream] : streams_) {
    stream.sequences = {};
  }
  listed_streams_.clear();
  bool is_complete = true;
  for (const auto& [id, sequences] : listed) {
    StreamRecord& stream = *listed_streams_.emplace_back(&streams_[id]);
    is_complete &=
        stream.decided.intersect(sequences).subtract(stream.outstanding).subtract(stored).empty();
    stream.connection = &connection_;
    stream.sequences = sequences;
    stream.write.stream_id = id;
    stream.write.first_sequence = sequences.begin;
    stream.write.min_watermark = std::min(stored.find_absent(sequences.begin), sequences.end);
    stream.decided.insert({0, sequences.begin});
    for (const Interval& range : stored.intersect(sequences)) {
      stream.decided.insert(range);
    }
  }
  std::erase_if(streams_, [](const auto& entry) {
    const StreamRecord& stream = entry.second;
    return stream.sequences.end == 0 && stream.outstanding.empty() && !stream.written_watermark &&
           !stream.has_changes();
  });
  return is_complete;
}

StreamRecord& StreamTable::find_stream(std::uint64_t sequence) const {
  return **std::ranges::partition_point(listed_streams_, [&](const StreamRecord* stream) {
    return stream->sequences.end <= sequence;
  });
}

bool StreamTable::has_outstanding_messages() const {
  return std::ranges::any_of(streams_,
                             [](const auto& entry) { return !entry.second.outstanding.empty(); });
}

std::vector<FingerprintRange> StreamTable::list_fingerprints(
    const IntervalSet& confirmed, std::vector<FingerprintRange> fingerprints) const {
  for (const StreamRecord* stream : listed_streams_) {
    stream->fingerprints.append_ranges(stream->sequences, confirmed, {}, fingerprints);
  }
  return fingerprints;
}

void StreamTable::mark_changed(StreamRecord& stream) {
  if (!stream.has_changes()) {
    changed_streams_.push_back(&stream);
  }
}

bool StreamTable::add_entry(StreamRecord& stream, OutcomeRun run,
                            std::optional<std::uint64_t> tag) {
  mark_changed(stream);
  stream.decided.insert(run.sequences);
  std::vector<StreamWrite::Entry>& entries = stream.write.entries;
  // A consumed run has one message, and so a tag.
  if (!entries.empty() && run.verdict == Verdict::consumed &&
      entries.back().run.can_merge_with(run) &&
      entries.back().run.sequences.end == run.sequences.begin &&
      stream.decided.find_absent(0) >= run.sequences.end) {
    entries.back().run.sequences.end = run.sequences.end;
    entries.back().earlier_tags.push_back(std::exchange(entries.back().last_tag, tag).value_or(0));
    entries.back().max_tag = std::max(entries.back().max_tag, tag);
    return false;
  }
  entries.push_back({std::move(run), tag, tag});
  return true;
}

void StreamTable::add_lookup(StreamRecord& stream, std::uint64_t sequence) {
  mark_changed(stream);
  stream.write.lookups.insert_value(sequence);
}

void StreamTable::set_synced_sequences(const IntervalSet& sequences) {
  for (StreamRecord* stream : listed_streams_) {
    if (IntervalSet own = sequences.intersect(stream->sequences); !own.empty()) {
      mark_changed(*stream);
      stream->write.synced_sequences = std::move(own);
    }
  }
}

bool StreamTable::trim_streams(std::uint64_t completed_sequence) {
  bool needs_write = false;
  for (StreamRecord* stream : listed_streams_) {
    const auto [begin, end] = stream->sequences;
    if (begin < completed_sequence && std::exchange(stream->needs_trim, false)) {
      mark_changed(*stream);
      stream->write.synced_sequences.insert({begin, std::min(end, completed_sequence)});
      needs_write = true;
    }
  }
  return needs_write;
}

void StreamTable::mark_stored(StreamRecord& stream, SequenceRange sequences) {
  stream.stored.insert(sequences);
  stream.decided.insert(sequences);
  stream.remove_outstanding(sequences);
  if (stream.write.entries.empty() && !stream.written_watermark) {
    stream.write.min_watermark = stream.decided.find_absent(0);
  }
}

void StreamTable::take_writes(std::uint64_t completed_sequence, WriteOperation& operation) {
  for (StreamRecord* stream : changed_streams_) {
    StreamWrite& write = stream->write;
    // A copy of the outbox may have continued the stream beyond the end that this one lists.
    operation.streams.push_back({write.stream_id, write.first_sequence, write.min_watermark,
                                 std::min(completed_sequence, stream->sequences.end),
                                 std::exchange(write.entries, {}), std::exchange(write.lookups, {}),
                                 std::exchange(write.synced_sequences, {}), write.fingerprints});
    write.fingerprints.clear();
    stream->written_watermark = stream->decided.find_absent(0);
  }
  changed_streams_.clear();
}

void StreamTable::finish_writes(const WriteOperation& operation) {
  for (const StreamWrite& write : operation.streams) {
    StreamRecord& stream = get_stream(write.stream_id);
    stream.write.min_watermark = std::exchange(stream.written_watermark, {}).value_or(0);
  }
}

}  // namespace pullwire
