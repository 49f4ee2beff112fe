// What an outbox's journal says about the finished messages of one connection.
#pragma once

#include "store/outbox/outbox_records.hpp"

namespace pullwire {

/// Returns what a retained message counts while it is in the journal.
std::uint64_t get_retained_charge(const StoredMessage& message, const StoredOutcome& outcome);

/// A retained message is either *buffered* in the journal, or in exactly one file. The size of this
/// state follows the number of files and of buffered messages.
///
/// An eviction needs no commit: it removes a file, and an opening drops the files that are gone.
/// The connection's next commit states it, so that the messages cannot return after that.
class RetentionState {
 public:
  void apply_record(RetainedMessage retained);
  void apply_record(const RetainedFile& file);
  void apply_record(const RetentionStatus& status);
  void apply_record(const StoredDiscard& discard);
  void apply_record(const StoredReopen& reopen);
  void apply_record(const RetentionHorizon& horizon);
  void apply_record(const StoredChangeAcknowledgement& acknowledgement);
  void end_replay(const StoredOutcome& outcome);
  /// Both forget all about messages whose ids or outcomes damage has made uncertain.
  void erase_messages(SequenceRange sequences);
  void erase_all_except(const IntervalSet& sequences);
  /// A commit with the result of `encode_status` is durable.
  void finish_commit() { evicted_.clear(); }

  /// Returns the `outcome_time` of the newest message that `evict_oldest` would evict, if any.
  std::optional<std::uint64_t> find_eviction_time() const;
  /// Evicts the oldest file, or else the buffered messages. Reopened messages stay, and so does
  /// their file. Requires that `find_eviction_time` has a value.
  void evict_oldest();
  void evict_sequences(SequenceRange sequences);
  /// Evicts the files whose ids are not among the sorted `ids`.
  void evict_missing_files(std::span<const std::uint64_t> ids);
  /// Returns the ids of the files that have lost their last message since the previous call.
  std::vector<std::uint64_t> take_unused_file_ids() { return std::exchange(unused_file_ids_, {}); }

  const IntervalSet& get_sequences() const { return sequences_; }
  const IntervalSet& get_replayed_sequences() const { return replayed_; }
  const std::map<std::uint64_t, StoredOutcome>& get_changed_outcomes() const { return changes_; }
  /// Returns the first sequence that is reopened or has a changed outcome, or UINT64_MAX.
  std::uint64_t find_unfinished_sequence() const;
  const RetentionHorizon& get_horizon() const { return horizon_; }
  /// Returns whether the connection has never retained a message, as far as this state knows.
  bool is_unused() const {
    return revision_ == 0 && !horizon_.time && sequences_.empty() && replayed_.empty();
  }
  /// Oldest first.
  const std::vector<RetainedFile>& get_files() const { return files_; }
  /// Returns null if the state has no such file.
  const RetainedFile* find_file(std::uint64_t id) const;
  /// By sequence.
  const std::map<std::uint64_t, RetainedMessage>& get_buffer() const { return buffer_; }
  std::uint64_t get_buffer_charge() const { return buffer_charge_; }
  /// No buffered message has an earlier `outcome_time`.
  std::uint64_t get_first_buffer_time() const { return first_buffer_time_; }
  std::uint64_t get_byte_count() const { return file_byte_count_ + buffer_charge_; }
  /// Leaves the fields of the horizon unset.
  RetentionSummary make_summary() const;

  /// Adds a RetentionStatus with up to `max_range_count` ranges, unless it has nothing to state.
  void encode_status(std::size_t max_range_count, RecordEncoder& encoder) const;
  void encode_state(RecordEncoder& encoder) const;
  /// Returns an upper bound on what `encode_state` adds to a block.
  std::uint64_t estimate_encoded_size() const;

 private:
  /// Returns the messages that `evict_oldest` would evict.
  IntervalSet list_oldest_sequences(std::uint64_t& last_time) const;
  /// Returns upper bounds for the erased messages.
  RetentionHorizon erase_sequences(SequenceRange sequences);
  /// Like `erase_sequences`, and raises the horizon.
  void drop_sequences(SequenceRange sequences);
  void remove_empty_files();

  std::vector<RetainedFile> files_;
  std::map<std::uint64_t, RetainedMessage> buffer_;
  /// Those of `files_` and `buffer_`.
  IntervalSet sequences_;
  IntervalSet replayed_;
  /// These three are as in RetentionStatus.
  std::uint64_t revision_ = 0;
  RetentionHorizon horizon_;
  IntervalSet evicted_;
  /// By sequence, the outcomes with `changed_from`.
  std::map<std::uint64_t, StoredOutcome> changes_;
  std::uint64_t change_charge_ = 0;
  /// No retained message at or above this is unordered.
  std::uint64_t unordered_end_ = 0;
  std::uint64_t file_byte_count_ = 0;
  /// The sum over `files_`.
  std::uint64_t file_range_count_ = 0;
  std::uint64_t buffer_charge_ = 0;
  std::uint64_t first_buffer_time_ = 0;
  std::uint64_t last_buffer_time_ = 0;
  std::vector<std::uint64_t> unused_file_ids_;
};

}  // namespace pullwire
