// Estimates what the I/O threads can read from their sockets. See journal/overload.md.
#pragma once

#include <vector>

#include "budget/budget_config.hpp"
#include "budget/link_estimator.hpp"

namespace pullwire {

/// An I/O thread is backlogged while no read empties its socket. What it reads during a backlog is
/// its capacity. Control packets take a part of that which no credit governs, so a lasting overload
/// also spaces them out.
class DrainEstimator {
 public:
  explicit DrainEstimator(const BudgetConfig& config);

  /// Returns the bytes per second that may be granted; at most `link_rate`.
  double get_rate() const { return capacity_ * backlog_factor_; }
  /// Returns the time that a session should leave between control packets that are not urgent.
  Duration get_reply_interval() const { return std::max(Duration(), reply_interval_); }
  /// Returns whether the losses that show now may have been drops at a socket.
  bool explains_losses(Instant now) const;
  void add_observation(Instant now, std::size_t shard_index, const LinkObservation& observation,
                       std::size_t session_count);

 private:
  struct ShardState {
    /// The interval in progress.
    LinkObservation observation;
    /// Its recent work, and the part of that done during a backlog, as decaying sums.
    double work_bytes = 0;
    double backlog_work_bytes = 0;
    double backlog_seconds = 0;
    bool was_backlogged = false;
  };

  void update_capacity(Duration elapsed);
  void update_reply_interval(Duration elapsed, std::size_t session_count);

  double link_rate_;
  double socket_buffer_;
  double capacity_;
  /// Below 1 while a backlog is being drained.
  double backlog_factor_ = 1;
  /// Negative while an overload has been too short to count.
  Duration reply_interval_;
  /// The part of the threads' time that goes to sending, smoothed.
  double send_fraction_ = 0;
  Instant interval_start_;
  Instant backlog_time_;
  std::vector<ShardState> shards_;
};

}  // namespace pullwire
