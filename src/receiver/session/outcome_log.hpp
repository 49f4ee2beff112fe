// The stored verdicts that a connection's sender has not yet acknowledged.
#pragma once

#include "base/ring_buffer.hpp"
#include "receiver/sender_limits.hpp"
#include "wire/frames.hpp"

namespace pullwire {

/// Returns how long a sent run may stay unacknowledged.
constexpr Duration get_outcome_timeout(Duration round_trip_time) {
  return round_trip_time + round_trip_time / 2 + 1ms;
}

/// Every run states its verdict, so no loss or reordering of packets can turn a rejection into
/// a delivery. Each control packet repeats the oldest runs if they are small.
///
/// Outcomes spend no link credit, and replies can exceed a sender's downlink. Sending therefore
/// spends an allowance, which losses reduce and acknowledgements refill.
class OutcomeLog {
 public:
  void append_run(OutcomeRun run);
  /// The sender has the runs `indexes`, after a gap. Call it before `handle_acknowledgement`.
  void acknowledge_later_runs(Interval indexes);
  /// The sender has every run below `index`. Runs that were sent over `timeout` ago and are still
  /// missing become unsent.
  void handle_acknowledgement(Instant now, std::uint64_t index, Duration timeout);
  /// Adds to `sequences` those of the acknowledged runs below `synced_index`, unless they are below
  /// `completed_sequence`. Returns how many of them are not consumptions without a reply.
  std::size_t take_synced_runs(std::uint64_t synced_index, std::uint64_t completed_sequence,
                               IntervalSet& sequences);

  std::size_t size() const { return runs_.size(); }
  /// Returns what the log counts toward kMaxEntryCount.
  std::size_t count_entries() const { return runs_.size() + reply_bytes_ / kBytesPerEntry; }
  /// The runs below this index were acknowledged, and are never sent again.
  std::uint64_t get_first_index() const { return first_index_; }
  std::uint64_t get_end_index() const { return first_index_ + runs_.size(); }
  /// Returns false while the allowance is spent.
  bool has_unsent_runs() const {
    return allowance_ > 0 && (frozen_index_ < get_end_index() || !lost_indexes_.empty());
  }

  /// Returns whether the oldest run is lost again and again, as on a path that drops large packets.
  bool is_oldest_run_overdue() const { return oldest_loss_count_ >= kOverdueLossCount; }

  /// Writes a frame if a run fits. `frame` is scratch storage.
  void write_runs(Instant now, ByteWriter& writer, OutcomesFrame& frame);

 private:
  static constexpr std::int64_t kMaxAllowance = 4_MiB;
  static constexpr std::uint64_t kOverdueLossCount = 4;

  struct SentFrame {
    Interval indexes;
    Instant send_time;
  };

  struct AckedRun {
    SequenceRange sequences;
    bool has_stored_detail = false;
  };

  std::int64_t count_bytes(Interval indexes) const;
  /// Returns the lowest range of `indexes` that the sender may lack, or an empty one.
  Interval find_missing(Interval indexes) const;
  void mark_acked(Interval indexes);
  void fill_frame(Interval indexes, std::size_t max_size, OutcomesFrame& frame) const;

  RingBuffer<OutcomeRun> runs_;
  /// The runs directly below `first_index_` that the sender may not have synced.
  RingBuffer<AckedRun> unsynced_runs_;
  std::size_t reply_bytes_ = 0;
  std::uint64_t first_index_ = 0;
  /// Runs below this were sent at some time, and must not change.
  std::uint64_t frozen_index_ = 0;
  /// In bytes of `count_bytes`. The last frame may overdraw it.
  std::int64_t allowance_ = kMaxAllowance;
  RingBuffer<SentFrame> sent_frames_;
  IntervalSet acked_indexes_;
  IntervalSet lost_indexes_;
  /// How often the run at `first_index_` has timed out since it became the oldest.
  std::uint64_t oldest_loss_count_ = 0;
};

}  // namespace pullwire
