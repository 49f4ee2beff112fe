// Bounds the traffic of the handshakes with one receiver while they keep failing.
#pragma once

#include <map>

#include "sender/sender_context.hpp"

namespace pullwire {

/// After a failure, a probe or a whole handshake needs either a pause that grows with the length of
/// the failure, or a turn in the sender's HandshakeQueue. A short failure is therefore not
/// prolonged, and a long one stays within the IdleBudget. See journal/idle-traffic.md.
class HandshakeLimiter final : public RoutePolicy {
 public:
  explicit HandshakeLimiter(SenderContext& context) : context_(context) {}

  /// Returns false if the receiver has refused the previous handshake, and it is too early for
  /// another.
  bool begin_handshake(Instant now);
  void record_failure(Instant now, const Error& error);
  /// The receiver has answered a probe on `route` after the timeout of its attempt. If that probe
  /// has used a turn, the next one needs none, because a turn can begin at the end of an attempt.
  void record_late_answer(const Route& route);
  /// An attach has succeeded, or new addresses, uplinks or credentials may let one succeed.
  void clear_failures();
  /// Takes whether the other uplinks had failed when the session last heard from the receiver.
  void set_uses_backups(bool uses_backups) { uses_backups_ = uses_backups; }

  bool is_fallback(const Route& route) const override;
  bool take_probe(Instant now, const Route& route) override;
  void count_bytes(Instant now, const Route& route, std::size_t wire_size,
                   bool is_received) override;

 private:
  /// The latest probe on a route.
  struct Probe {
    Instant time;
    bool has_used_turn = false;
    /// Whether the next probe takes over that turn.
    bool is_turn_refunded = false;
  };

  bool is_backup(const Route& route) const;
  /// Returns false if the backup of `route` is the sender's only uplink that works.
  bool is_unused_backup(const Route& route) const;
  /// Returns false without a failure, and in its first seconds.
  bool is_limited(Instant now) const;
  /// Returns the pause after which a probe on `route` needs no turn.
  Duration get_pause(Instant now, const Route& route) const;

  SenderContext& context_;
  /// The first failure since the latest success.
  Instant failure_time_ = kNever;
  /// The latest call of `begin_handshake`, and the latest one that returned true.
  Instant request_time_ = Instant::min();
  Instant start_time_ = Instant::min();
  std::map<Route, Probe> probes_;
  bool was_refused_ = false;
  bool is_latest_answer_on_backup_ = false;
  bool uses_backups_ = false;
};

}  // namespace pullwire
