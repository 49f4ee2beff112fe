#include "sender/connection/handshake_limiter.hpp"

#include "handshake/handshake_packet.hpp"

namespace pullwire {
namespace {

constexpr Duration kUnlimitedTime = 5s;
/// The pause between two attempts is the length of the failure divided by this.
constexpr int kPauseDivisor = 100;
/// The same on a backup uplink while messages wait. Without messages, it always needs a turn.
constexpr int kBackupPauseDivisor = 16;
constexpr std::size_t kSynCount = 4;

/// Returns what an unanswered probe costs beyond the bytes that the handshake sees: the repeated
/// SYN of a TCP connection, or the ICMP error that quotes a datagram.
std::size_t estimate_hidden_bytes(const Route& route) {
  const std::size_t header_size = route.get_header_size();
  return route.is_tcp ? kSynCount * header_size : 2 * header_size + kHandshakeHeaderSize;
}

}  // namespace

bool HandshakeLimiter::is_backup(const Route& route) const {
  return context_.uplinks[route.socket_index]->config.is_backup_for(route.remote);
}

bool HandshakeLimiter::is_unused_backup(const Route& route) const {
  // If the backup is down too, the receiver may be what has failed.
  return !uses_backups_ && is_backup(route) &&
         (is_fallback(route) || context_.uplinks[route.socket_index]->is_down);
}

bool HandshakeLimiter::is_limited(Instant now) const {
  return failure_time_ <= now - kUnlimitedTime;
}

bool HandshakeLimiter::is_fallback(const Route& route) const {
  return is_backup(route) && std::ranges::any_of(context_.uplinks, [&](const auto& uplink) {
           return uplink && !uplink->is_down && uplink->config.supports_address(route.remote) &&
                  !uplink->config.is_backup_for(route.remote);
         });
}

bool HandshakeLimiter::begin_handshake(Instant now) {
  // A failure counts as continuous only while handshakes are requested.
  if (std::exchange(request_time_, now) < now - HandshakeQueue::kMaxRequestGap) {
    clear_failures();
  }
  if (was_refused_ && is_limited(now) &&
      now < start_time_ + (now - failure_time_) / kPauseDivisor &&
      !context_.handshake_queue.take_turn(now, {this, {}})) {
    return false;
  }
  start_time_ = now;
  return true;
}

void HandshakeLimiter::record_failure(Instant now, const Error& error) {
  failure_time_ = std::min(failure_time_, now);
  was_refused_ = error.code != ErrorCode::timeout && error.code != ErrorCode::network;
  // A refused sender has no session that could show that only the backup works.
  uses_backups_ = was_refused_ ? is_latest_answer_on_backup_ : uses_backups_;
}

void HandshakeLimiter::record_late_answer(const Route& route) {
  if (const auto found = probes_.find(route); found != probes_.end()) {
    found->second.is_turn_refunded = found->second.has_used_turn;
  }
}

void HandshakeLimiter::clear_failures() {
  failure_time_ = kNever;
  was_refused_ = false;
  probes_.clear();
}

Duration HandshakeLimiter::get_pause(Instant now, const Route& route) const {
  const Duration length = now - failure_time_;
  if (is_unused_backup(route)) {
    return context_.has_detached_messages ? length / kBackupPauseDivisor : Duration::max();
  }
  // After a refusal, `begin_handshake` has applied the pause.
  return was_refused_ ? Duration() : length / kPauseDivisor;
}

bool HandshakeLimiter::take_probe(Instant now, const Route& route) {
  if (!is_limited(now)) {
    return true;
  }
  Probe& probe = probes_.try_emplace(route, Probe{failure_time_}).first->second;
  const bool needs_turn = now - probe.time < get_pause(now, route) && !probe.is_turn_refunded;
  if (needs_turn &&
      !context_.get_handshake_queue(is_unused_backup(route)).take_turn(now, {this, route})) {
    return false;
  }
  probe = {.time = now, .has_used_turn = needs_turn};
  count_bytes(now, route, estimate_hidden_bytes(route), false);
  return true;
}

void HandshakeLimiter::count_bytes(Instant now, const Route& route, std::size_t wire_size,
                                   bool is_received) {
  context_.uplinks[route.socket_index]->is_down &= !is_received;
  is_latest_answer_on_backup_ = is_received ? is_backup(route) : is_latest_answer_on_backup_;
  if (is_limited(now)) {
    context_.get_handshake_queue(is_unused_backup(route))
        .add_bytes(now, context_.idle_budget, wire_size);
  }
}

}  // namespace pullwire
