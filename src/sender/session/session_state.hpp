// What the parts of one sender session share.
#pragma once

#include "sender/session/connection_set.hpp"
#include "sender/session/path_set.hpp"
#include "sender/session/sender_credit.hpp"
#include "sender/session/unscheduled_credit.hpp"

namespace pullwire {

struct SessionState {
  SessionState(SenderContext& sender_context, const Route& first_route, Duration round_trip_time,
               std::uint64_t first_window)
      : context(sender_context),
        connections(sender_context.statistics),
        paths(sender_context, connections, first_route, round_trip_time),
        credit(first_window) {}

  Duration get_receiver_lag() const { return std::max(measured_receiver_lag, window.output_delay); }
  /// Returns how long after a packet's arrival its ack may leave.
  Duration get_ack_delay() const {
    return get_max_ack_delay(paths.get_round_trip_time()) + 2 * get_receiver_lag();
  }
  /// Returns the wire bytes for which the session asks for credit.
  std::uint64_t get_demand() const {
    const std::uint64_t backlog = connections.get_backlog();
    std::uint64_t demand =
        backlog - std::min(backlog, unscheduled.get_assigned()) + announced_bytes;
    std::uint64_t expendable_bytes = 0;
    for (const auto& path : paths) {
      expendable_bytes += path->get_exposure().get_expendable_bytes();
    }
    // Credit for a message that has lost its admission would be spent at an unknown time.
    if (expendable_bytes != 0 &&
        std::ranges::any_of(connections.get_awake_connections(), [](const auto& connection) {
          return connection->get_limiter(Limiter::uplink) == Limiter::uplink;
        })) {
      demand += estimate_wire_size(expendable_bytes);
    }
    return demand;
  }
  /// Returns what limits the data that may be sent: no_path, link_budget or uplink.
  Limiter get_limiter() const {
    if (paths.get_control_path() == nullptr) {
      return Limiter::no_path;
    }
    const auto needed_bytes = std::min<std::uint64_t>(connections.get_backlog(), kMaxDatagramSize);
    return credit.get_available() + unscheduled.get_assigned() < needed_bytes ? Limiter::link_budget
                                                                              : Limiter::uplink;
  }

  SenderContext& context;
  /// Outlives the paths, which report their packets in flight to it.
  ConnectionSet connections;
  PathSet paths;
  SenderCredit credit;
  UnscheduledCredit unscheduled;
  /// The newest window.
  WindowFrame window;
  /// The recent peak of how long acks waited at the receiver beyond its ack delay.
  Duration measured_receiver_lag{};
  std::uint64_t announced_bytes = 0;
  Instant data_send_time;
};

}  // namespace pullwire
