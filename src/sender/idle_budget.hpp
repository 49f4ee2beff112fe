// Bounds the traffic of a sender that has nothing to send, or that cannot connect.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/time.hpp"

namespace pullwire {

/// Divides two rates among the keep-alives of all sessions and the repeated handshakes, by weight.
/// The rates count both directions and the IP headers. See journal/idle-traffic.md.
class IdleBudget {
 public:
  /// Bytes per second: 233 MB in 30 days over all uplinks, of which 41 MB over the backups. The
  /// rest of the documented 300 MB covers the packets that a share cannot delay.
  static constexpr double kTotalRate = 90;
  static constexpr double kBackupRate = 16;
  static constexpr int kHandshakeWeight = 2;

  /// `weight` may be negative.
  void add_weight(bool is_backup, int weight) { pools_[is_backup ? 1 : 0].weight += weight; }
  /// Handshakes have kHandshakeWeight until `end_time`.
  void reserve_for_handshakes(bool is_backup, Instant end_time) {
    pools_[is_backup ? 1 : 0].handshake_end_time = end_time;
  }
  /// Returns the bytes per second for `weight`, which has been added or reserved.
  double get_rate(Instant now, bool is_backup, int weight) const {
    const int backup_weight = pools_[1].get_weight(now);
    return is_backup ? kBackupRate * weight / backup_weight
                     : (kTotalRate - (backup_weight != 0 ? kBackupRate : 0)) * weight /
                           pools_[0].get_weight(now);
  }

 private:
  struct Pool {
    int weight = 0;
    Instant handshake_end_time = Instant::min();

    int get_weight(Instant now) const {
      return weight + (now < handshake_end_time ? kHandshakeWeight : 0);
    }
  };

  std::array<Pool, 2> pools_;
};

/// A leaky bucket for one share of the IdleBudget. It is charged with measured sizes, so it also
/// covers large status frames, retransmissions and the validation of a new NAT binding.
class IdleAllowance {
 public:
  /// The level stays below `max_level`, so that a burst does not silence its user for long.
  IdleAllowance(double level, double max_level) : level_(level), max_level_(max_level) {}

  void add_bytes(std::size_t size) { new_bytes_ += static_cast<double>(size); }
  /// Adds the new bytes to the level, which drains at `rate` from `now` on. Returns the time until
  /// it reaches 0.
  Duration update_level(Instant now, double rate) {
    const double drained = rate_ == 0 ? 0 : rate_ * to_seconds(now - time_);
    level_ = std::min(std::max(level_ - drained, -kMaxCredit) + std::exchange(new_bytes_, 0),
                      max_level_);
    time_ = now;
    rate_ = rate;
    return from_seconds(std::max(level_, 0.0) / rate);
  }

 private:
  /// One retransmission does not lengthen the next interval of a path that is within its share.
  static constexpr double kMaxCredit = 500;

  double level_;
  double max_level_;
  double new_bytes_ = 0;
  double rate_ = 0;
  Instant time_;
};

}  // namespace pullwire
