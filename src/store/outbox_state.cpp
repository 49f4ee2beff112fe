#include "store/outbox_state.hpp"

#include <ranges>

#include "base/containers.hpp"

namespace pullwire {
namespace {

/// Upper bounds on the encoded size of one record without its strings, and of the records that a
/// connection or an outbox has once.
constexpr std::uint64_t kRecordSize = 50;
constexpr std::uint64_t kFixedRecordsSize = 600;

}  // namespace

void ConnectionState::apply_record(const StreamStart& start) {
  while (!streams_.empty() && streams_.back().first_sequence >= start.first_sequence) {
    streams_.pop_back();
  }
  streams_.push_back(start);
  next_sequence_ = std::max(next_sequence_, start.first_sequence);
}

void ConnectionState::apply_record(const StoredMessage& message) {
  const std::uint64_t sequence = message.sequence;
  next_sequence_ = std::max(next_sequence_, sequence + 1);
  last_stored_tag_ = message.tag;
  if (find_live_sequence(sequence) == sequence &&
      segments_.upper_bound(sequence) == segments_.end() &&
      residents_.try_emplace(sequence, message).second) {
    resident_charge_ += get_message_charge(message.payload.bytes.size());
  }
}

void ConnectionState::apply_record(const StoredOutcome& outcome) {
  apply_record(StoredAcknowledgement{outcome.sequence});
  if (!outcome.is_silent) {
    outcomes_.emplace_hint(outcomes_.end(), outcome.sequence, outcome);
    reason_bytes_ += outcome.rejection_reason.size() + outcome.reply.size();
  }
}

void ConnectionState::apply_record(const StoredAcknowledgement& acknowledgement) {
  erase_outcome(acknowledgement.sequence);
  if (!settled_.contains(acknowledgement.sequence)) {
    apply_record(StoredSettlement{{acknowledgement.sequence, acknowledgement.sequence + 1}});
  }
}

void ConnectionState::apply_record(const StoredCancellation& cancellation) {
  IntervalSet sequences;
  sequences.insert(cancellation.sequences);
  for (const Interval& pending : sequences.subtract(settled_)) {
    cancelled_.insert(pending);
  }
  release_messages(cancellation.sequences);
}

void ConnectionState::apply_record(const StoredCancelRequest& request) {
  IntervalSet sequences;
  sequences.insert(request.sequences);
  for (const Interval& pending : sequences.subtract(settled_)) {
    (request.cause == Cancellation::expired ? expired_ : requested_).insert(pending);
  }
  next_sequence_ = std::max(next_sequence_, request.sequences.end);
}

void ConnectionState::apply_record(const StoredSettlement& settlement) {
  settled_.insert(settlement.sequences);
  for (IntervalSet* set : {&cancelled_, &requested_, &expired_}) {
    set->erase(settlement.sequences);
  }
  release_messages(settlement.sequences);
}

void ConnectionState::apply_record(const StoredSegment& segment) {
  const auto [begin, end] = segment.sequences;
  next_sequence_ = std::max(next_sequence_, end);
  last_stored_tag_ = segment.last_tag;
  const auto next = segments_.upper_bound(begin);
  if (find_live_sequence(begin) >= end ||
      (next != segments_.end() && next->second.sequences.begin < end)) {
    dead_segment_ids_.push_back(segment.id);
    return;
  }
  erase_residents({0, end});
  segments_[end] = segment;
  segment_charge_ += segment.charge;
}

void ConnectionState::apply_record(const LegacyPosition& position) {
  std::uint64_t begin = 0;
  for (const auto& [sequence, message] : residents_) {
    settled_.insert({std::exchange(begin, sequence + 1), sequence});
  }
  settled_.insert({begin, position.next_sequence});
  next_sequence_ = std::max(next_sequence_, position.next_sequence);
  last_stored_tag_ = position.last_stored_tag;
}

void ConnectionState::adopt_segment(const StoredSegment& segment,
                                    std::span<const StreamStart> streams) {
  const std::optional<std::uint64_t> last_tag =
      segment.sequences.end > next_sequence_ ? segment.last_tag : last_stored_tag_;
  apply_record(segment);
  last_stored_tag_ = last_tag;
  for (const StreamStart& start : streams) {
    const auto next =
        std::ranges::lower_bound(streams_, start.first_sequence, {}, &StreamStart::first_sequence);
    if (next == streams_.end() || next->first_sequence != start.first_sequence) {
      streams_.insert(next, start);
    }
  }
}

void ConnectionState::settle_unknown_history() {
  const std::uint64_t first_stream = streams_.empty() ? next_sequence_ : streams_[0].first_sequence;
  const std::uint64_t first_message = !segments_.empty() ? segments_.begin()->second.sequences.begin
                                      : !residents_.empty() ? residents_.begin()->first
                                                            : next_sequence_;
  apply_record(StoredSettlement{{0, std::max(first_stream, first_message)}});
  // These have lost their identity.
  while (!outcomes_.empty() && outcomes_.begin()->first < first_stream) {
    erase_outcome(outcomes_.begin()->first);
  }
}

void ConnectionState::erase_residents(SequenceRange sequences) {
  for (auto entry = residents_.lower_bound(sequences.begin);
       entry != residents_.end() && entry->first < sequences.end; entry = residents_.erase(entry)) {
    resident_charge_ -= get_message_charge(entry->second.payload.bytes.size());
  }
}

void ConnectionState::erase_outcome(std::uint64_t sequence) {
  if (const auto entry = outcomes_.find(sequence); entry != outcomes_.end()) {
    reason_bytes_ -= entry->second.rejection_reason.size() + entry->second.reply.size();
    outcomes_.erase(entry);
  }
}

void ConnectionState::release_messages(SequenceRange sequences) {
  next_sequence_ = std::max(next_sequence_, sequences.end);
  erase_residents(sequences);
  for (auto entry = segments_.upper_bound(sequences.begin);
       entry != segments_.end() && entry->second.sequences.begin < sequences.end;) {
    const StoredSegment& segment = entry->second;
    if (find_live_sequence(segment.sequences.begin) < segment.sequences.end) {
      ++entry;
      continue;
    }
    dead_segment_ids_.push_back(segment.id);
    segment_charge_ -= segment.charge;
    entry = segments_.erase(entry);
  }
}

void ConnectionState::collect_garbage(std::vector<std::uint64_t>& segment_ids) {
  move_elements(dead_segment_ids_, segment_ids);
  const std::uint64_t oldest_sequence = std::min(
      settled_.find_absent(0), outcomes_.empty() ? next_sequence_ : outcomes_.begin()->first);
  // A stream is finished if its successor, or the next message, starts at or before that sequence.
  std::size_t finished_count = 0;
  while (finished_count < streams_.size() &&
         streams_[finished_count].first_sequence < next_sequence_ &&
         (finished_count + 1 < streams_.size() ? streams_[finished_count + 1].first_sequence
                                               : next_sequence_) <= oldest_sequence) {
    ++finished_count;
  }
  const std::size_t excess = finished_count - std::min(finished_count, kFinishedStreamCount);
  streams_.erase(streams_.begin(), streams_.begin() + static_cast<std::ptrdiff_t>(excess));
}

std::uint64_t ConnectionState::find_live_sequence(std::uint64_t sequence) const {
  do {
    sequence = cancelled_.find_absent(settled_.find_absent(sequence));
  } while (!cancelled_.empty() && settled_.contains(sequence));
  return sequence;
}

MessageId ConnectionState::get_message_id(std::uint64_t sequence) const {
  const auto next = std::ranges::upper_bound(streams_, sequence, {}, &StreamStart::first_sequence);
  return {next == streams_.begin() ? StreamId() : std::prev(next)->stream_id, sequence};
}

void ConnectionState::encode_state(RecordEncoder& encoder) const {
  if (receipt_store_id_) {
    encoder.add_record(StoredReceiptStoreId{*receipt_store_id_});
  }
  encoder.add_record(StoredAttachState{attach_state_});
  const auto add_record = [&](const auto& record) { encoder.add_record(record); };
  std::ranges::for_each(streams_, add_record);
  for (const Interval& sequences : settled_) {
    encoder.add_record(StoredSettlement{sequences});
  }
  for (const Interval& sequences : cancelled_) {
    encoder.add_record(StoredCancellation{sequences});
  }
  for (const Interval& sequences : requested_) {
    encoder.add_record(StoredCancelRequest{sequences, Cancellation::requested});
  }
  for (const Interval& sequences : expired_) {
    encoder.add_record(StoredCancelRequest{sequences, Cancellation::expired});
  }
  std::ranges::for_each(std::views::values(outcomes_), add_record);
  std::ranges::for_each(std::views::values(segments_), add_record);
  std::ranges::for_each(std::views::values(residents_), add_record);
  // The empty range keeps `next_sequence_` if the last messages are lost.
  encoder.add_record(StoredSettlement{{next_sequence_, next_sequence_}});
  encoder.add_record(StoredLastTag{last_stored_tag_});
}

std::uint64_t ConnectionState::estimate_encoded_size() const {
  const std::uint64_t record_count = streams_.size() + settled_.size() + cancelled_.size() +
                                     requested_.size() + expired_.size() + outcomes_.size() +
                                     segments_.size() + residents_.size();
  return resident_charge_ + 2 * (kFixedRecordsSize + kRecordSize * record_count + reason_bytes_ +
                                 attach_state_.size());
}

RecoveredConnection ConnectionState::export_connection() const {
  IntervalSet stored;
  stored.insert({0, next_sequence_});
  RecoveredConnection recovered{.streams = streams_,
                                .next_sequence = next_sequence_,
                                .last_stored_tag = last_stored_tag_,
                                .receipt_store_id = receipt_store_id_,
                                .attach_state = attach_state_,
                                .pending_messages = stored.subtract(settled_).subtract(cancelled_),
                                .cancellations = cancelled_};
  std::erase_if(recovered.streams,
                [&](const StreamStart& start) { return start.first_sequence >= next_sequence_; });
  std::ranges::copy(std::views::values(outcomes_), std::back_inserter(recovered.outcomes));
  return recovered;
}

const ConnectionState& OutboxState::get_connection(const std::string& name) const {
  // Never destroyed: an outbox thread may run during `exit`.
  static const ConnectionState& empty_state = *new ConnectionState();
  const auto entry = connections.find(name);
  return entry == connections.end() ? empty_state : entry->second;
}

OutboxUsage OutboxState::get_usage() const {
  OutboxUsage usage;
  for (const auto& [name, connection] : connections) {
    usage.emplace_hint(usage.end(), name, connection.get_usage());
  }
  return usage;
}

void OutboxState::encode_state(RecordEncoder& encoder) const {
  encoder.add_record(names);
  encoder.add_record(damage_report);
  for (const auto& [name, connection] : connections) {
    encoder.set_connection(name);
    connection.encode_state(encoder);
  }
}

std::uint64_t OutboxState::estimate_encoded_size() const {
  std::uint64_t size = kFileBlockSize + 2 * (kFixedRecordsSize + damage_report.text.size());
  for (const auto& [name, connection] : connections) {
    size += connection.estimate_encoded_size();
  }
  return size;
}

}  // namespace pullwire
