// Keeps a group from transmitting an unflagged resubmission after a revert of the sender's memory.
// See journal/group-resubmissions.md.
#pragma once

#include <map>

#include "sender/connection/sender_connection.hpp"

namespace pullwire {

/// Covers a failover, and a takeover from a dead instance of the outbox.
inline constexpr Duration kMaxTagHoldTime = 3s;
/// A sender with several receivers wakes at least this often. The discarded run may have sent
/// nothing to one of them, and only an overdue timer then shows a revert that kept the true time.
inline constexpr Duration kRevertCheckInterval = 250ms;

/// Only the connection of an original learns that the discarded run has sent it. After evidence of
/// a revert, and on a session that is too new to have such evidence, a connection therefore needs
/// every connection of its group to be *verified* again: see `SenderConnection::get_verified_time`.
/// Until then it transmits no data. After kMaxTagHoldTime it does, and flags every message.
class RevertGuard {
 public:
  explicit RevertGuard(const SenderContext& context) : context_(context) {}

  /// Call it when all connections have had their first reply. Later calls have no effect.
  void start_verification(Instant now, std::span<SenderConnection* const> connections);
  /// Call it after the connections have shared their tag ceiling. Returns when it should next be
  /// called, which is `now` if they must be updated again.
  Instant update_state(Instant now, std::span<SenderConnection* const> connections,
                       bool is_full_poll);
  /// Connections that are not verified then wait kMaxTagHoldTime from the next call on.
  void restart_hold() { hold_deadline_ = kNever; }
  void remove_connection(const SenderConnection& connection) {
    std::erase(flagging_connections_, &connection);
    verified_times_.erase(&connection);
  }

 private:
  /// Asks each session for an ack that its connections lack. Returns the time of the next call.
  Instant probe_sessions(Instant now, std::span<SenderConnection* const> connections,
                         Instant required_time);

  const SenderContext& context_;
  /// Every connection has been verified at or after this time. kNever until the start.
  Instant verified_time_ = kNever;
  /// The latest time at which each connection has been verified.
  std::map<const SenderConnection*, Instant> verified_times_;
  /// kNever unless a connection needs a later `verified_time_`.
  Instant hold_deadline_ = kNever;
  Instant next_probe_time_ = Instant::min();
  std::vector<SenderConnection*> flagging_connections_;
};

}  // namespace pullwire
