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
/// a delivery. Each control packet repeats the unacknowledged runs as far as they fit.
class OutcomeLog {
 public:
  void append_run(OutcomeRun run);
  /// The sender has every run below `index`. Runs that were sent over `timeout` ago and are still
  /// missing become unsent.
  void handle_acknowledgement(Instant now, std::uint64_t index, Duration timeout);

  std::size_t size() const { return runs_.size(); }
  /// Returns what the log counts toward kMaxEntryCount.
  std::size_t count_entries() const { return runs_.size() + reply_bytes_ / kBytesPerEntry; }
  std::uint64_t get_end_index() const { return first_index_ + runs_.size(); }
  bool has_unsent_runs() const { return unsent_index_ < get_end_index(); }

  /// Writes a frame if a run fits. `frame` is scratch storage.
  void write_runs(Instant now, ByteWriter& writer, OutcomesFrame& frame);

 private:
  void fill_frame(std::uint64_t first_index, std::size_t max_size, OutcomesFrame& frame) const;

  RingBuffer<OutcomeRun> runs_;
  std::size_t reply_bytes_ = 0;
  std::uint64_t first_index_ = 0;
  std::uint64_t unsent_index_ = 0;
  /// Runs below this were sent at some time, and must not change.
  std::uint64_t frozen_index_ = 0;
  /// When the oldest run was first sent or became the oldest.
  Instant progress_time_;
  /// When `unsent_index_` last rose.
  Instant send_time_;
  /// The earliest time at which all runs may be sent again.
  Instant rewind_time_ = Instant::min();
};

}  // namespace pullwire
