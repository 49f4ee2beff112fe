#include "store/outbox/retention_state.hpp"

#include <ranges>

namespace pullwire {
namespace {

/// Upper bounds on encoded sizes. That of a RetainedMessage is without its strings and its payload.
constexpr std::uint64_t kMessageRecordSize = 110;
constexpr std::uint64_t kFileRecordSize = 70;
constexpr std::uint64_t kRangeSize = 20;

constexpr SequenceRange kAllSequences{0, UINT64_MAX};

}  // namespace

std::uint64_t get_retained_charge(const StoredMessage& message, const StoredOutcome& outcome) {
  return message.payload.bytes.size() +
         2 * (kMessageRecordSize + outcome.rejection_reason.size() + outcome.reply.size());
}

void RetentionState::apply_record(RetainedMessage retained) {
  const std::uint64_t sequence = retained.outcome.sequence;
  const std::uint64_t time = retained.outcome.outcome_time;
  erase_sequences({sequence, sequence + 1});
  first_buffer_time_ = buffer_.empty() ? time : std::min(first_buffer_time_, time);
  last_buffer_time_ = buffer_.empty() ? time : std::max(last_buffer_time_, time);
  buffer_charge_ += get_retained_charge(retained.message, retained.outcome);
  unordered_end_ = std::max(unordered_end_, retained.message.is_ordered ? 0 : sequence + 1);
  // A message that was delivered must take effect again, however late that is.
  retained.message.expiry_time = 0;
  buffer_.emplace_hint(buffer_.end(), sequence, std::move(retained));
  sequences_.insert_value(sequence);
}

void RetentionState::apply_record(const RetainedFile& file) {
  if (const RetainedFile* previous = find_file(file.id)) {
    for (const Interval& range : previous->sequences) {
      sequences_.erase(range);
    }
    file_byte_count_ -= previous->size;
    file_range_count_ -= previous->sequences.size();
    files_.erase(files_.begin() + (previous - files_.data()));
  }
  for (const Interval& range : file.sequences) {
    erase_sequences(range);
    sequences_.insert(range);
  }
  if (!file.sequences.empty()) {
    files_.push_back(file);
    unordered_end_ = std::max(unordered_end_, file.unordered_end);
    file_byte_count_ += file.size;
    file_range_count_ += file.sequences.size();
  }
}

void RetentionState::apply_record(const RetentionStatus& status) {
  horizon_ = status.horizon;
  for (const Interval& range : status.evicted_sequences) {
    erase_sequences(range);
  }
  // A lost record may have discarded the messages, or its replay may have changed their outcomes.
  if (std::exchange(revision_, status.revision) != status.revision) {
    drop_sequences(kAllSequences);
    replayed_.clear();
  }
  for (const Interval& range : status.replayed_sequences) {
    replayed_.insert(range);
  }
}

void RetentionState::apply_record(const StoredDiscard& discard) {
  revision_ += is_unused() ? 0 : 1;
  for (const Interval& range : discard.sequences) {
    drop_sequences(range);
    replayed_.erase(range);
  }
}

void RetentionState::apply_record(const StoredReopen& reopen) {
  revision_ += is_unused() ? 0 : 1;
  for (const Interval& range : reopen.sequences) {
    for (const Interval& retained : sequences_.intersect(range)) {
      replayed_.insert(retained);
    }
  }
}

void RetentionState::apply_record(const RetentionHorizon& horizon) {
  horizon_.time = horizon.time ? std::max(horizon_.time, horizon.time) : std::nullopt;
  horizon_.max_tag = std::max(horizon_.max_tag, horizon.max_tag);
}

void RetentionState::apply_record(const StoredChangeAcknowledgement& acknowledgement) {
  if (const auto entry = changes_.extract(acknowledgement.sequence)) {
    change_charge_ -= get_retained_charge({}, entry.mapped());
  }
}

void RetentionState::end_replay(const StoredOutcome& outcome) {
  replayed_.erase({outcome.sequence, outcome.sequence + 1});
  if (outcome.changed_from) {
    apply_record(StoredChangeAcknowledgement{outcome.sequence});
    changes_.emplace(outcome.sequence, outcome);
    change_charge_ += get_retained_charge({}, outcome);
  }
}

void RetentionState::erase_messages(SequenceRange sequences) {
  drop_sequences(sequences);
  replayed_.erase(sequences);
  for (auto next = changes_.lower_bound(sequences.begin);
       next != changes_.end() && next->first < sequences.end;) {
    apply_record(StoredChangeAcknowledgement{(next++)->first});
  }
}

void RetentionState::erase_all_except(const IntervalSet& sequences) {
  for (const Interval& range : make_interval_set(kAllSequences).subtract(sequences)) {
    erase_messages(range);
  }
}

std::uint64_t RetentionState::find_unfinished_sequence() const {
  return std::min(replayed_.empty() ? UINT64_MAX : replayed_.front().begin,
                  changes_.empty() ? UINT64_MAX : changes_.begin()->first);
}

IntervalSet RetentionState::list_oldest_sequences(std::uint64_t& last_time) const {
  for (const RetainedFile& file : files_) {
    if (IntervalSet sequences = file.sequences.subtract(replayed_); !sequences.empty()) {
      last_time = file.last_time;
      return sequences;
    }
  }
  last_time = last_buffer_time_;
  return sequences_.subtract(replayed_);
}

std::optional<std::uint64_t> RetentionState::find_eviction_time() const {
  std::uint64_t last_time = 0;
  return list_oldest_sequences(last_time).empty() ? std::nullopt : std::optional(last_time);
}

void RetentionState::evict_oldest() {
  std::uint64_t last_time = 0;
  for (const Interval& range : list_oldest_sequences(last_time)) {
    evict_sequences(range);
  }
}

void RetentionState::evict_sequences(SequenceRange sequences) {
  drop_sequences(sequences);
  evicted_.insert(sequences);
}

void RetentionState::drop_sequences(SequenceRange sequences) {
  if (const RetentionHorizon erased = erase_sequences(sequences); erased.time && horizon_.time) {
    apply_record(erased);
  }
}

void RetentionState::evict_missing_files(std::span<const std::uint64_t> ids) {
  IntervalSet missing;
  for (const RetainedFile& file : files_) {
    if (!std::ranges::binary_search(ids, file.id)) {
      for (const Interval& range : file.sequences) {
        missing.insert(range);
      }
    }
  }
  for (const Interval& range : missing) {
    evict_sequences(range);
  }
}

RetentionHorizon RetentionState::erase_sequences(SequenceRange sequences) {
  std::uint64_t remaining_count = sequences_.intersect(sequences).count_values();
  if (remaining_count == 0) {
    return {};
  }
  sequences_.erase(sequences);
  std::uint64_t last_time = 0;
  std::uint64_t max_tag = 0;
  for (auto entry = buffer_.lower_bound(sequences.begin);
       entry != buffer_.end() && entry->first < sequences.end; entry = buffer_.erase(entry)) {
    buffer_charge_ -= get_retained_charge(entry->second.message, entry->second.outcome);
    last_time = std::max(last_time, entry->second.outcome.outcome_time);
    max_tag = std::max(max_tag, entry->second.message.tag);
    --remaining_count;
  }
  bool has_empty_file = false;
  // A replay concerns the latest files.
  for (auto file = files_.rbegin(); remaining_count != 0 && file != files_.rend(); ++file) {
    if (file->sequences.find_first(sequences)) {
      remaining_count -= file->sequences.intersect(sequences).count_values();
      file_range_count_ -= file->sequences.size();
      file->sequences.erase(sequences);
      file_range_count_ += file->sequences.size();
      last_time = std::max(last_time, file->last_time);
      max_tag = std::max(max_tag, file->max_tag);
      has_empty_file |= file->sequences.empty();
    }
  }
  if (has_empty_file) {
    remove_empty_files();
  }
  return {last_time, max_tag};
}

void RetentionState::remove_empty_files() {
  for (const RetainedFile& file : files_) {
    if (file.sequences.empty()) {
      unused_file_ids_.push_back(file.id);
      file_byte_count_ -= file.size;
    }
  }
  std::erase_if(files_, [](const RetainedFile& file) { return file.sequences.empty(); });
}

const RetainedFile* RetentionState::find_file(std::uint64_t id) const {
  const auto file = std::ranges::find(files_.rbegin(), files_.rend(), id, &RetainedFile::id);
  return file == files_.rend() ? nullptr : &*file;
}

RetentionSummary RetentionState::make_summary() const {
  RetentionSummary summary{
      .sequences = sequences_,
      .byte_count = get_byte_count(),
      .replayed_messages = replayed_,
      .unordered_end = replayed_.empty() ? 0 : std::min(unordered_end_, replayed_.back().end)};
  if (!sequences_.empty()) {
    summary.oldest_time = files_.empty() ? first_buffer_time_ : files_.front().first_time;
    summary.newest_time = buffer_.empty() ? files_.back().last_time : last_buffer_time_;
  }
  return summary;
}

void RetentionState::encode_status(std::size_t max_range_count, RecordEncoder& encoder) const {
  if (is_unused() && evicted_.empty()) {
    return;
  }
  RetentionStatus status{revision_, horizon_, evicted_};
  for (auto range = replayed_.begin();
       range != replayed_.end() && status.replayed_sequences.size() < max_range_count; ++range) {
    status.replayed_sequences.insert(*range);
  }
  encoder.add_record(status);
}

void RetentionState::encode_state(RecordEncoder& encoder) const {
  // These end a replay, so they precede the status.
  for (const StoredOutcome& outcome : std::views::values(changes_)) {
    encoder.add_record(outcome);
  }
  encode_status(SIZE_MAX, encoder);
  for (const RetainedFile& file : files_) {
    encoder.add_record(file);
  }
  for (const RetainedMessage& retained : std::views::values(buffer_)) {
    encoder.add_record(retained);
  }
}

std::uint64_t RetentionState::estimate_encoded_size() const {
  // The fixed part of the status is within the connection's bound.
  return buffer_charge_ + change_charge_ +
         2 * (kFileRecordSize * files_.size() +
              kRangeSize * (file_range_count_ + replayed_.size() + evicted_.size()));
}

}  // namespace pullwire
