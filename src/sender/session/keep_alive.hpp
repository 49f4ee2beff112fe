// The interval between the probes of a path that carries nothing else.
#pragma once

#include "base/random.hpp"
#include "sender/idle_budget.hpp"

namespace pullwire {

enum class PathRole : std::uint8_t {
  /// Its session has traffic. It is outside the IdleBudget.
  active,
  /// The control path of an idle session with connections. The next message takes it, and the
  /// receiver needs its NAT binding.
  main,
  /// An unusable path of an idle session, whose recovery may relieve a backup or a TCP path.
  dead,
  /// Any other path of an idle session, except on a backup uplink.
  spare,
  /// On a backup uplink while another uplink works, whether or not the session has traffic.
  backup,
};

/// The interval is 2.5 to 5 s, or longer if the path would exceed its share of the IdleBudget.
class KeepAlive {
 public:
  KeepAlive(IdleBudget& budget, RandomSource& random);
  ~KeepAlive();
  KeepAlive(const KeepAlive&) = delete;
  KeepAlive& operator=(const KeepAlive&) = delete;

  PathRole get_role() const { return role_; }
  /// Never lengthens the current interval, which the receiver has been told.
  void set_role(Instant now, PathRole role);
  /// Counts a packet of either direction.
  void add_bytes(std::size_t wire_size) {
    if (role_ != PathRole::active) {
      allowance_.add_bytes(wire_size);
    }
  }
  /// Call it for each probe. `max_interval` is at least kKeepAliveInterval.
  void start_interval(Instant now, Duration max_interval);

  Duration get_interval() const { return std::max(min_interval_, budget_interval_); }
  /// Returns the interval without regard to the budget.
  Duration get_min_interval() const { return min_interval_; }

 private:
  KeepAlive(IdleBudget& budget, RandomSource& random, double fraction);

  void add_weight(int sign);
  Duration update_allowance(Instant now);

  IdleBudget& budget_;
  RandomSource& random_;
  IdleAllowance allowance_;
  PathRole role_ = PathRole::active;
  Duration min_interval_;
  Duration budget_interval_{};
};

}  // namespace pullwire
