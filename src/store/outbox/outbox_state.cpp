#include "store/outbox/outbox_state.hpp"

#include <ranges>

#include "base/containers.hpp"

namespace pullwire {
namespace {

/// Upper bounds on the encoded size of one record without its strings, and of the records that a
/// connection or an outbox has once.
constexpr std::uint64_t kRecordSize = 55;
/// What the submit time adds to a message's record, and that and the payload size to a segment's.
constexpr std::uint64_t kBacklogFieldsSize = 20;
constexpr std::uint64_t kFixedRecordsSize = 600;
constexpr std::size_t kMaxSummaryCount = 32;

auto select_last(const auto& elements, std::size_t max_count) {
  return elements | std::views::drop(elements.size() - std::min(elements.size(), max_count));
}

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

void ConnectionState::apply_record(const StoredFingerprints& fingerprints) {
  const SequenceRange retained = get_retained_sequences();
  std::uint64_t sequence = fingerprints.first_sequence;
  for (const std::uint32_t value : fingerprints.values) {
    const bool is_needed = (sequence >= retained.begin && sequence < retained.end) ||
                           find_live_sequence(sequence) == sequence;
    if (value != 0 && is_needed && !residents_.contains(sequence)) {
      fingerprint_copies_.set_value(sequence, value);
    }
    ++sequence;
  }
}

void ConnectionState::adopt_segment(const StoredSegment& segment,
                                    std::span<const StreamStart> streams) {
  const std::optional<std::uint64_t> last_tag =
      segment.sequences.end > next_sequence_ ? segment.last_tag : last_stored_tag_;
  if (const auto known = segments_.find(segment.sequences.end);
      known == segments_.end() || known->second.id != segment.id) {
    apply_record(segment);
  }
  last_stored_tag_ = last_tag;
  for (const StreamStart& start : streams) {
    const auto next =
        std::ranges::lower_bound(streams_, start.first_sequence, {}, &StreamStart::first_sequence);
    if (next == streams_.end() || next->first_sequence != start.first_sequence) {
      streams_.insert(next, start);
    }
  }
}

void ConnectionState::discard_outcomes(SequenceRange sequences) {
  IntervalSet lost_outcomes;
  for (auto next = outcomes_.lower_bound(sequences.begin);
       next != outcomes_.end() && next->first < sequences.end;) {
    lost_outcomes.insert_value(next->first);
    erase_outcome((next++)->first);
  }
  for (const Interval& range : lost_outcomes) {
    damaged_ranges_.push_back({StreamId(), range});
  }
}

void ConnectionState::reopen_sequences(SequenceRange sequences) {
  IntervalSet finished = settled_.intersect(sequences);
  for (const std::uint64_t sequence : std::views::keys(outcomes_)) {
    finished.erase({sequence, sequence + 1});
  }
  for (const Interval& range : finished) {
    settled_.erase(range);
    cancelled_.insert(range);
  }
}

std::uint64_t ConnectionState::find_first_message() const {
  return !segments_.empty()    ? segments_.begin()->second.sequences.begin
         : !residents_.empty() ? residents_.begin()->first
                               : next_sequence_;
}

SequenceRange ConnectionState::replace_lost_stream(const StreamId& stream_id) {
  const std::uint64_t sequence = find_live_sequence(find_first_message());
  if (sequence >= (streams_.empty() ? next_sequence_ : streams_[0].first_sequence)) {
    return {};
  }
  streams_.insert(streams_.begin(), {stream_id, sequence});
  const SequenceRange sequences{sequence,
                                streams_.size() > 1 ? streams_[1].first_sequence : next_sequence_};
  reopen_sequences(sequences);
  return sequences;
}

void ConnectionState::abandon_unknown_history(bool has_checkpoint) {
  std::uint64_t end = streams_.empty() ? next_sequence_ : streams_[0].first_sequence;
  if (!has_checkpoint && !settled_.contains(0)) {
    end = std::max(end, std::min({find_first_message(),
                                  cancelled_.empty() ? UINT64_MAX : cancelled_.front().begin,
                                  outcomes_.empty() ? UINT64_MAX : outcomes_.begin()->first}));
  }
  IntervalSet lost;
  lost.insert({0, end});
  lost = lost.subtract(settled_).subtract(cancelled_);
  while (!outcomes_.empty() && outcomes_.begin()->first < end) {
    lost.insert_value(outcomes_.begin()->first);
    erase_outcome(outcomes_.begin()->first);
  }
  // The id 0 stands for the lost streams.
  for (std::size_t index = 0; index <= streams_.size(); ++index) {
    const StreamStart stream = index == 0 ? StreamStart() : streams_[index - 1];
    const std::uint64_t stream_end = index < streams_.size() ? streams_[index].first_sequence : end;
    for (const Interval& range : lost.intersect({stream.first_sequence, stream_end})) {
      damaged_ranges_.push_back({stream.stream_id, range});
    }
  }
  apply_record(StoredSettlement{{0, end}});
  while (streams_.size() > 1 && streams_[1].first_sequence <= end) {
    streams_.erase(streams_.begin());
  }
  if (!streams_.empty()) {
    streams_[0].first_sequence = end;
  }
}

std::uint64_t ConnectionState::find_unfinished_sequence() const {
  return std::min(settled_.find_absent(0),
                  outcomes_.empty() ? next_sequence_ : outcomes_.begin()->first);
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

SequenceRange ConnectionState::get_retained_sequences() const {
  const std::uint64_t first_sequence = find_live_sequence(0);
  return {first_sequence, first_sequence + kRetainedFingerprintCount};
}

void ConnectionState::release_messages(SequenceRange sequences) {
  next_sequence_ = std::max(next_sequence_, sequences.end);
  const SequenceRange retained = get_retained_sequences();
  const bool follows_live_message = retained.begin < sequences.begin;
  for (auto entry = follows_live_message ? residents_.lower_bound(sequences.begin)
                                         : residents_.end();
       entry != residents_.end() && entry->first < std::min(sequences.end, retained.end); ++entry) {
    fingerprint_copies_.set_value(entry->first, entry->second.fingerprint);
  }
  erase_residents(sequences);
  fingerprint_copies_.erase_chunks(
      follows_live_message ? sequences : SequenceRange{0, retained.begin},
      [this, &retained](SequenceRange chunk) {
        return (chunk.begin > retained.begin && chunk.begin < retained.end) ||
               find_live_sequence(chunk.begin) < std::min(chunk.end, next_sequence_);
      });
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
  const std::uint64_t oldest_sequence = find_unfinished_sequence();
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

void ConnectionState::encode_streams_and_withdrawals(std::uint64_t first_sequence,
                                                     std::size_t max_count,
                                                     RecordEncoder& encoder) const {
  const auto later_count = static_cast<std::size_t>(
      streams_.end() -
      std::ranges::upper_bound(streams_, first_sequence, {}, &StreamStart::first_sequence));
  for (const StreamStart& stream : select_last(streams_, std::min(max_count, later_count + 1))) {
    encoder.add_record(stream);
  }
  for (const Interval& sequences : select_last(cancelled_, max_count)) {
    encoder.add_record(StoredCancellation{sequences});
  }
  for (const Interval& sequences : select_last(requested_, max_count)) {
    encoder.add_record(StoredCancelRequest{sequences, Cancellation::requested});
  }
  for (const Interval& sequences : select_last(expired_, max_count)) {
    encoder.add_record(StoredCancelRequest{sequences, Cancellation::expired});
  }
}

void ConnectionState::encode_position(RecordEncoder& encoder) const {
  // The empty range keeps `next_sequence_` if the last messages are lost.
  encoder.add_record(StoredSettlement{{next_sequence_, next_sequence_}});
  encoder.add_record(StoredLastTag{last_stored_tag_});
  if (passed_tag_) {
    encoder.add_record(StoredPassedTag{passed_tag_});
  }
}

void ConnectionState::encode_summary(RecordEncoder& encoder) const {
  encoder.add_record(StoredSettlement{{0, find_unfinished_sequence()}});
  encode_streams_and_withdrawals(0, kMaxSummaryCount, encoder);
  if (receipt_store_id_) {
    encoder.add_record(StoredReceiptStoreId{*receipt_store_id_});
  }
  // An outcome without its verdict in the attach state would raise a false `receipts_lost`.
  if (!attach_state_.empty()) {
    encoder.add_record(StoredAttachState{attach_state_});
  }
  encode_position(encoder);
}

void ConnectionState::encode_short_summary(RecordEncoder& encoder) const {
  // Without the finished prefix, it needs no attach state.
  encode_streams_and_withdrawals(find_unfinished_sequence(), kMaxSummaryCount, encoder);
  encode_position(encoder);
}

void ConnectionState::encode_resident_fingerprints(std::uint64_t first_sequence,
                                                   RecordEncoder& encoder) const {
  std::vector<StoredFingerprints> records;
  for (auto entry = residents_.lower_bound(first_sequence); entry != residents_.end(); ++entry) {
    append_fingerprint(entry->first, entry->second.fingerprint, records);
  }
  for (const StoredFingerprints& record : records) {
    encoder.add_record(record);
  }
}

void ConnectionState::encode_state(RecordEncoder& encoder) const {
  if (receipt_store_id_) {
    encoder.add_record(StoredReceiptStoreId{*receipt_store_id_});
  }
  encoder.add_record(StoredAttachState{attach_state_});
  if (!member_list_.empty()) {
    encoder.add_record(StoredMemberList{member_list_});
  }
  if (!damaged_ranges_.empty()) {
    encoder.add_record(StoredDamagedRanges{damaged_ranges_});
  }
  for (const Interval& sequences : settled_) {
    encoder.add_record(StoredSettlement{sequences});
  }
  encode_streams_and_withdrawals(0, SIZE_MAX, encoder);
  const auto add_record = [&](const auto& record) { encoder.add_record(record); };
  std::ranges::for_each(std::views::values(outcomes_), add_record);
  std::ranges::for_each(std::views::values(segments_), add_record);
  std::ranges::for_each(std::views::values(residents_), add_record);
  fingerprint_copies_.encode_records(encoder);
  encode_position(encoder);
}

std::uint64_t ConnectionState::estimate_encoded_size() const {
  const std::uint64_t record_count = streams_.size() + settled_.size() + cancelled_.size() +
                                     requested_.size() + expired_.size() + outcomes_.size() +
                                     segments_.size() + residents_.size() + damaged_ranges_.size();
  return resident_charge_ + 2 * (kFixedRecordsSize + kRecordSize * record_count +
                                 kBacklogFieldsSize * (segments_.size() + residents_.size()) +
                                 reason_bytes_ + attach_state_.size() + member_list_.size() +
                                 fingerprint_copies_.estimate_encoded_size());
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
                                .cancellations = cancelled_,
                                .damaged_ranges = damaged_ranges_,
                                .member_list = member_list_,
                                .passed_tag = passed_tag_};
  std::erase_if(recovered.streams,
                [&](const StreamStart& start) { return start.first_sequence >= next_sequence_; });
  std::ranges::copy(std::views::values(outcomes_), std::back_inserter(recovered.outcomes));
  for (const StoredSegment& segment : std::views::values(segments_)) {
    recovered.unordered_end = std::max(recovered.unordered_end, segment.unordered_end);
  }
  for (const auto& [sequence, message] : residents_) {
    recovered.unordered_end = message.is_ordered ? recovered.unordered_end : sequence + 1;
  }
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
  if (clock.time != 0) {
    encoder.add_record(clock);
  }
  for (const auto& [name, connection] : connections) {
    encoder.set_connection(name);
    connection.encode_state(encoder);
  }
}

std::uint64_t OutboxState::estimate_shared_size() const {
  return kFileBlockSize + 2 * (kFixedRecordsSize + damage_report.text.size());
}

}  // namespace pullwire
