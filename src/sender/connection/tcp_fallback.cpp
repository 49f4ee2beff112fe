#include "sender/connection/tcp_fallback.hpp"

namespace pullwire {
namespace {

constexpr Duration kCheckInterval = 20ms;
/// Congestion and short pauses of the receiver must not open connections.
constexpr Duration kOutageTime = 1s;
/// An outage this soon after the previous one doubles `hold_time`.
constexpr Duration kMaxHoldTime = 1min;

std::uint64_t count_tcp_bytes(const PathSet& paths, const Route& udp_route) {
  const auto found = std::ranges::find_if(paths, [&](const auto& path) {
    return !path->is_retired() && path->get_route() == select_transport(udp_route, true);
  });
  return found == paths.end() ? 0 : (*found)->get_acked_bytes();
}

}  // namespace

std::vector<Route> TcpFallback::select_routes(std::vector<Route> udp_routes) {
  const bool is_first_call = states_.empty();
  const bool began_on_tcp = first_route_ && first_route_->is_tcp;
  if (began_on_tcp) {
    // The route that is known to work gets a path, however many others there are.
    std::ranges::stable_partition(udp_routes, [&](const Route& route) {
      return select_transport(route, true) == first_route_;
    });
    udp_routes.resize(std::min(udp_routes.size(), kMaxPathCount - 1));
  }
  std::erase_if(
      states_, [&](const auto& entry) { return std::ranges::count(udp_routes, entry.first) == 0; });
  const bool is_down = began_on_tcp && is_first_call;
  for (const Route& route : udp_routes) {
    states_.try_emplace(route, RouteState{is_down, is_down});
  }
  std::vector<Route> routes = udp_routes;
  if (routes.size() == kMaxPathCount &&
      std::ranges::all_of(states_, [](const auto& entry) { return entry.second.is_udp_down; })) {
    // It gets its path back when any other UDP path works again.
    routes.pop_back();
  }
  for (const Route& route : udp_routes) {
    if (states_.at(route).has_tcp_path && routes.size() < kMaxPathCount) {
      routes.push_back(select_transport(route, true));
    }
  }
  return routes;
}

void TcpFallback::update_outage(Instant now, const SenderPath& path, RouteState& state) {
  const bool is_failing = !path.is_usable() || !path.can_reply() || path.drops_full_packets();
  if (is_failing) {
    state.failure_time = std::min(state.failure_time, now);
    if (now - state.failure_time >= kOutageTime && !std::exchange(state.is_udp_down, true)) {
      state.hold_time = now < state.recovery_time + kMaxHoldTime
                            ? std::clamp(2 * state.hold_time, 4 * kOutageTime, kMaxHoldTime)
                            : 0s;
    }
  } else if (!state.is_udp_down) {
    state.failure_time = kNever;
  } else if (now >= std::min(state.failure_time, now) + state.hold_time) {
    state.is_udp_down = false;
    state.failure_time = kNever;
    state.recovery_time = now;
  }
}

bool TcpFallback::update_state(Instant now, const SenderSession& session, bool has_urgent_lane) {
  if (now < check_time_) {
    return false;
  }
  check_time_ = now + kCheckInterval;
  bool has_changed = false;
  for (const auto& path : session.get_paths()) {
    const auto entry = states_.find(path->get_route());
    if (path->is_retired() || entry == states_.end()) {
      continue;
    }
    RouteState& state = entry->second;
    update_outage(now, *path, state);
    const bool may_be_throttled = state.throttle_detector.add_sample(
        now, {.is_backlogged = session.is_backlogged() && !state.is_udp_down &&
                               (!path->is_backup() || session.get_paths().uses_backups()),
              .is_uplink_limited = session.get_limiter() != Limiter::link_budget,
              .udp_rate = path->get_uplink().get_rate(),
              .tcp_bytes = count_tcp_bytes(session.get_paths(), path->get_route()),
              .has_urgent_lane = has_urgent_lane});
    const bool needs_tcp_path = state.is_udp_down || may_be_throttled;
    has_changed |= std::exchange(state.has_tcp_path, needs_tcp_path) != needs_tcp_path;
    if (state.is_udp_down) {
      // The ack that ends the outage may be the last event for seconds.
      check_time_ = now;
    } else if (select_transport(path->get_route(), true) == first_route_) {
      first_route_.reset();
    }
  }
  return has_changed;
}

}  // namespace pullwire
