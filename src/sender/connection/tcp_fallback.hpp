// Decides which of a session's UDP routes get a TCP path beside them. See journal/tcp-paths.md.
#pragma once

#include <map>

#include "sender/connection/throttle_detector.hpp"
#include "sender/session/sender_session.hpp"

namespace pullwire {

/// Returns the route with the same uplink and address over the given transport.
inline Route select_transport(Route route, bool is_tcp) {
  route.is_tcp = is_tcp;
  return route;
}

/// A route has a TCP path while its UDP path is silent, drops full packets or may be throttled. The
/// UDP path is probed all the while, and the TCP path ends when that works again.
class TcpFallback {
 public:
  /// `first_route` carried the handshake.
  explicit TcpFallback(const Route& first_route) : first_route_(first_route) {}

  /// Returns the session's routes: `udp_routes` and the TCP ones, at most kMaxPathCount.
  std::vector<Route> select_routes(std::vector<Route> udp_routes);
  /// Returns whether `select_routes` has a new result. It needs no timer, as probes or data poll
  /// the session in each state that can change.
  bool update_state(Instant now, const SenderSession& session, bool has_urgent_lane);

 private:
  struct RouteState {
    bool has_tcp_path = false;
    bool is_udp_down = false;
    /// Since when UDP has not worked, or kNever.
    Instant failure_time = kNever;
    /// The least time for which an outage counts, so that a flapping path does not cause pauses.
    Duration hold_time{};
    Instant recovery_time = Instant::min();
    ThrottleDetector throttle_detector;
  };

  static void update_outage(Instant now, const SenderPath& path, RouteState& state);

  /// Reset once its UDP path works.
  std::optional<Route> first_route_;
  /// By UDP route.
  std::map<Route, RouteState> states_;
  Instant check_time_;
};

}  // namespace pullwire
