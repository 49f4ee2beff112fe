// The streams of one ownership, and their verdicts on the way to the store.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "store/receipts/store_requests.hpp"

namespace pullwire {

class ConnectionRecord;

struct StreamRecord {
  ConnectionRecord* connection = nullptr;
  /// As the latest attach has listed them; empty if it has not listed the stream.
  SequenceRange sequences;
  /// The sequences that have a verdict, stored or not, and all below the stream's first.
  IntervalSet decided;
  /// The sequences that are queued or with the application, or whose verdict is not yet stored.
  IntervalSet outstanding;
  /// Those of `outstanding` that the sender has cancelled, and which of them it has flagged.
  IntervalSet cancelled;
  IntervalSet cancelled_with_flag;
  /// One past the highest sequence that was handed over. The queue writes it under its mutex.
  std::atomic<std::uint64_t> handed_end = 0;
  /// The highest tag of the messages that were queued.
  std::uint64_t max_tag = 0;
  /// The sequences whose verdicts were stored under this ownership.
  IntervalSet stored;
  /// Whether a reply or a rejection was stored since `trim_streams`.
  bool needs_trim = false;
  /// Of the messages that were queued or have a verdict.
  FingerprintChain fingerprints;
  /// The next write. The store has every verdict below its `min_watermark`.
  StreamWrite write;
  /// Set while a write is out: the value of `min_watermark` after it.
  std::optional<std::uint64_t> written_watermark;

  void remove_outstanding(SequenceRange range) {
    outstanding.erase(range);
    if (!cancelled.empty()) {
      cancelled.erase(range);
      cancelled_with_flag.erase(range);
    }
  }
  /// For messages that get a verdict without having been queued. The next write stores it.
  void add_fingerprint(SequenceRange range, MessageFingerprint fingerprint) {
    fingerprints.add_messages(range, fingerprint);
    write.fingerprints.emplace_back(range, fingerprint);
  }
  bool has_changes() const {
    return !write.entries.empty() || !write.lookups.empty() || !write.synced_sequences.empty();
  }
};

/// A verdict that the store has.
struct StoredRun {
  StreamId stream_id;
  OutcomeRun run;
};

class StreamTable {
 public:
  explicit StreamTable(ConnectionRecord& connection) : connection_(connection) {}

  /// Takes the streams of an accepted attach. `stored` are the sequences that have a verdict in the
  /// store. Returns false, if the store lacks a verdict that it had confirmed under this ownership.
  [[nodiscard]] bool list_streams(std::span<const StreamRange> listed, const IntervalSet& stored);
  /// Returns the listed stream with `sequence`.
  StreamRecord& find_stream(std::uint64_t sequence) const;
  /// Returns the id of the last listed stream, or zeros before the first attach.
  StreamId get_newest_stream_id() const {
    return listed_streams_.empty() ? StreamId() : listed_streams_.back()->write.stream_id;
  }
  StreamRecord& get_stream(const StreamId& id) { return streams_.at(id); }
  const std::map<StreamId, StreamRecord>& get_streams() const { return streams_; }
  bool has_outstanding_messages() const;
  /// Returns the store's `fingerprints`, followed by those in memory.
  std::vector<FingerprintRange> list_fingerprints(const IntervalSet& confirmed,
                                                  std::vector<FingerprintRange> fingerprints) const;

  /// Returns false if it has extended an earlier entry.
  bool add_entry(StreamRecord& stream, OutcomeRun run, std::optional<std::uint64_t> tag);
  void add_lookup(StreamRecord& stream, std::uint64_t sequence);
  void set_synced_sequences(const IntervalSet& sequences);
  /// Has the next write drop the replies and old rejections below `completed_sequence`. Returns
  /// false if there are none.
  bool trim_streams(std::uint64_t completed_sequence);
  static void mark_stored(StreamRecord& stream, SequenceRange sequences);
  /// Moves the entries and lookups to `operation`. One write may be out at a time.
  void take_writes(std::uint64_t completed_sequence, WriteOperation& operation);
  void finish_writes(const WriteOperation& operation);

 private:
  void mark_changed(StreamRecord& stream);

  ConnectionRecord& connection_;
  std::map<StreamId, StreamRecord> streams_;
  /// By sequence.
  std::vector<StreamRecord*> listed_streams_;
  std::vector<StreamRecord*> changed_streams_;
};

}  // namespace pullwire
