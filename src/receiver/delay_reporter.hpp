// Summarizes the waits of a shard's senders and the pauses of its thread.
#pragma once

#include <vector>

#include "base/pause_tracker.hpp"
#include "wire/delay_report.hpp"

namespace pullwire {

class DelayReporter {
 public:
  /// Takes how long a datagram or a timer has waited for the thread.
  void add_pause(Duration pause) { max_pause_ = std::max(max_pause_, pause); }
  /// Takes the longest wait of one connection that has had a message in the current interval.
  /// `receiver_wait` omits what may be due to the sender's uplinks. Consecutive calls with one
  /// `sender`, which is only compared, count as one with the longest waits.
  void add_wait(const void* sender, Duration wait, Duration receiver_wait);
  void record_outcome(Instant now) {
    outcome_time_ = now;
    has_outcome_ = true;
  }
  /// Ends the interval, and starts the next one.
  void finish_interval(Instant now);

  Duration get_lasting_wait() const { return report_.lasting_wait; }
  /// Returns the recent maximum of the time in which messages have waited without any outcome.
  Duration get_peak_stall_time() const { return peak_stall_time_; }
  /// Returns whether no message waits, and none has had an outcome for kLastingWaitPeriod.
  bool is_idle(Instant now) const {
    return (peaks_.empty() || peaks_.back().wait == Duration()) &&
           outcome_time_ <= now - kLastingWaitPeriod;
  }
  /// `store_time` is how long a request to the store takes.
  DelayReport make_report(Instant now, double link_rate, Duration store_time) const;

 private:
  /// A wait that counts until `expiry_time`.
  struct Sample {
    Duration wait{};
    Instant expiry_time;
    /// For a peak: the later intervals with an outcome, and its time.
    std::uint32_t progress_count = 0;
    Instant time;
  };

  /// Adds `wait` to `peaks`, and returns their maximum.
  Duration update_peak(Instant now, std::vector<Sample>& peaks, Duration wait) const;

  /// That of the last entries of `waits_` and `receiver_waits_`.
  const void* last_sender_ = nullptr;
  std::vector<Duration> waits_;
  std::vector<Duration> receiver_waits_;
  Duration max_pause_{};
  Instant outcome_time_ = Instant::min();
  /// Whether the current interval has had one.
  bool has_outcome_ = false;
  /// The end of the latest interval with a long pause.
  Instant resume_time_;

  std::vector<Sample> medians_{{.expiry_time = kNever}};
  std::vector<Sample> median_peaks_;
  std::vector<Sample> peaks_;
  std::vector<Sample> stall_peaks_;
  Duration peak_stall_time_{};
  PauseTracker pauses_;
  /// As of the latest interval.
  DelayReport report_;
};

}  // namespace pullwire
