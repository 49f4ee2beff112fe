// What an outbox's journal says. Its size follows the number of segments, not of messages.
#pragma once

#include "store/outbox/fingerprint_copies.hpp"

namespace pullwire {

/// A sequence below `next_sequence` is settled, cancelled or *live*. A live message is in a segment
/// or, after all segments, resident in the journal; if it is in neither, damage has destroyed it.
/// The result of the records does not depend on earlier ones that damage may have destroyed.
class ConnectionState {
 public:
  void apply_record(const StreamStart& start);
  void apply_record(const StoredMessage& message);
  void apply_record(const StoredOutcome& outcome);
  void apply_record(const StoredAcknowledgement& acknowledgement);
  void apply_record(const StoredCancellation& cancellation);
  void apply_record(const StoredCancelRequest& request);
  void apply_record(const StoredLastTag& last_tag) { last_stored_tag_ = last_tag.tag; }
  void apply_record(const StoredPassedTag& passed_tag) { passed_tag_ = passed_tag.tag; }
  void apply_record(const StoredReceiptStoreId& store) { receipt_store_id_ = store.id; }
  void apply_record(const StoredAttachState& state) { attach_state_ = state.bytes; }
  void apply_record(const StoredMemberList& list) { member_list_ = list.bytes; }
  void apply_record(const StoredDamagedRanges& damaged) { damaged_ranges_ = damaged.ranges; }
  void apply_record(const StoredSegment& segment);
  void apply_record(const StoredSettlement& settlement);
  void apply_record(const LegacyPosition& position);
  void apply_record(const StoredFingerprints& fingerprints);

  /// Adds a segment whose record damage has destroyed, unless it overlaps another, and the
  /// `streams` of its file.
  void adopt_segment(const StoredSegment& segment, std::span<const StreamStart> streams);
  /// Turns the finished messages among `sequences`, whose StreamStart may be lost, into
  /// cancellations. An attach would otherwise confirm them in a stream that never had them.
  void reopen_sequences(SequenceRange sequences);
  /// Deletes the unacknowledged outcomes among `sequences`, and names their messages as damaged.
  void discard_outcomes(SequenceRange sequences);
  /// Gives `stream_id` to the sequences from the first intact message that has lost its stream up
  /// to the next stream, and returns them.
  SequenceRange replace_lost_stream(const StreamId& stream_id);
  /// Reports the oldest sequences as damaged if their streams are lost, or if nothing but the lost
  /// checkpoint said which are finished. No attach lists them afterwards.
  void abandon_unknown_history(bool has_checkpoint);
  /// Forgets old streams, and appends the ids of the segments that have no live message left.
  void collect_garbage(std::vector<std::uint64_t>& segment_ids);

  /// Returns the first live sequence from `sequence` on, or one from `get_next_sequence` on.
  std::uint64_t find_live_sequence(std::uint64_t sequence) const;
  bool are_all_live(SequenceRange sequences) const {
    return !settled_.find_first(sequences) && !cancelled_.find_first(sequences);
  }
  MessageId get_message_id(std::uint64_t sequence) const;
  Cancellation get_cancellation(std::uint64_t sequence) const {
    return requested_.contains(sequence) ? Cancellation::requested
           : expired_.contains(sequence) ? Cancellation::expired
                                         : Cancellation::none;
  }
  /// Returns the journal's copy of a live or a completed message's fingerprint, or 0.
  std::uint32_t get_copied_fingerprint(std::uint64_t sequence) const {
    return cancelled_.contains(sequence) ? 0 : fingerprint_copies_.get_value(sequence);
  }
  std::uint64_t get_next_sequence() const { return next_sequence_; }
  std::optional<std::uint64_t> get_last_stored_tag() const { return last_stored_tag_; }
  bool has_attach_state() const { return !attach_state_.empty(); }
  const std::vector<StreamStart>& get_streams() const { return streams_; }
  /// By the end of their sequences.
  const std::map<std::uint64_t, StoredSegment>& get_segments() const { return segments_; }
  const std::map<std::uint64_t, StoredMessage>& get_residents() const { return residents_; }
  const std::map<std::uint64_t, StoredOutcome>& get_outcomes() const { return outcomes_; }
  std::uint64_t get_resident_charge() const { return resident_charge_; }
  std::uint64_t get_usage() const { return resident_charge_ + segment_charge_; }

  /// Returns the first sequence that is pending or has an unacknowledged outcome.
  std::uint64_t find_unfinished_sequence() const;
  bool has_unfinished_messages() const { return find_unfinished_sequence() < next_sequence_; }
  /// Returns a sequence that has at least `live_count` live or future ones below it.
  std::uint64_t find_live_prefix_end(std::uint64_t live_count) const {
    return live_count + settled_.count_values() + cancelled_.count_values();
  }

  /// Adds a bounded part of the state, so that the loss of earlier commits changes no id, revives
  /// no withdrawn message, and leaves it known which messages are missing.
  void encode_summary(RecordEncoder& encoder) const;
  /// Adds the part of that summary that names the unfinished messages.
  void encode_short_summary(RecordEncoder& encoder) const;
  /// Adds the fingerprints of the residents from `first_sequence` on.
  void encode_resident_fingerprints(std::uint64_t first_sequence, RecordEncoder& encoder) const;
  void encode_state(RecordEncoder& encoder) const;
  /// Returns an upper bound on what `encode_state` adds to a block.
  std::uint64_t estimate_encoded_size() const;
  RecoveredConnection export_connection() const;

 private:
  std::uint64_t find_first_message() const;
  /// Adds up to `max_count` of the latest streams from that of `first_sequence` on, and as many
  /// ranges of each kind of withdrawal.
  void encode_streams_and_withdrawals(std::uint64_t first_sequence, std::size_t max_count,
                                      RecordEncoder& encoder) const;
  void encode_position(RecordEncoder& encoder) const;
  void erase_residents(SequenceRange sequences);
  void erase_outcome(std::uint64_t sequence);
  /// Returns the sequences whose fingerprints are kept although they are no longer live.
  SequenceRange get_retained_sequences() const;
  /// Frees what held `sequences`, which are no longer live.
  void release_messages(SequenceRange sequences);

  std::vector<StreamStart> streams_;
  std::uint64_t next_sequence_ = 0;
  std::optional<std::uint64_t> last_stored_tag_;
  std::optional<std::uint64_t> passed_tag_;
  std::optional<UniqueId> receipt_store_id_;
  std::vector<std::byte> attach_state_;
  std::vector<std::byte> member_list_;
  IntervalSet settled_;
  IntervalSet cancelled_;
  /// The unsettled sequences of StoredCancelRequests, by cause.
  IntervalSet requested_;
  IntervalSet expired_;
  std::map<std::uint64_t, StoredSegment> segments_;
  std::map<std::uint64_t, StoredMessage> residents_;
  std::map<std::uint64_t, StoredOutcome> outcomes_;
  /// Of live messages that are not resident.
  FingerprintCopies fingerprint_copies_;
  std::vector<StreamRange> damaged_ranges_;
  std::vector<std::uint64_t> dead_segment_ids_;
  std::uint64_t segment_charge_ = 0;
  std::uint64_t resident_charge_ = 0;
  std::uint64_t reason_bytes_ = 0;
};

struct OutboxState {
  template <typename Record>
  void apply_record(const std::string& connection_name, const Record& record) {
    if constexpr (std::is_same_v<Record, OutboxNames>) {
      names = record;
    } else if constexpr (std::is_same_v<Record, StoredDamageReport>) {
      damage_report = record;
    } else if constexpr (std::is_same_v<Record, StoredClock>) {
      clock = record;
    } else {
      connections[connection_name].apply_record(record);
    }
  }

  /// Returns an empty state for an unknown name.
  const ConnectionState& get_connection(const std::string& name) const;
  OutboxUsage get_usage() const;
  /// Adds records that rebuild this state. `encoder` refers to the state's payloads.
  void encode_state(RecordEncoder& encoder) const;
  /// Returns an upper bound on the size of a block with those records, if it had only the
  /// connections among `connection_names`.
  std::uint64_t estimate_encoded_size(const auto& connection_names) const {
    std::uint64_t size = estimate_shared_size();
    for (const std::string& name : connection_names) {
      const auto entry = connections.find(name);
      size += entry != connections.end() ? entry->second.estimate_encoded_size() : 0;
    }
    return size;
  }
  /// Returns the part of that bound that belongs to no connection.
  std::uint64_t estimate_shared_size() const;

  std::map<std::string, ConnectionState> connections;
  OutboxNames names;
  StoredDamageReport damage_report;
  StoredClock clock;
  /// Of the last commit.
  std::uint64_t commit_number = 0;
};

}  // namespace pullwire
