#include "sender/connection/revert_guard.hpp"

namespace pullwire {

void RevertGuard::start_verification(Instant now, std::span<SenderConnection* const> connections) {
  if (verified_time_ == kNever) {
    verified_time_ = std::ranges::all_of(connections, &SenderConnection::has_verified_attachment)
                         ? now
                         : Instant::min();
  }
}

Instant RevertGuard::update_state(Instant now, std::span<SenderConnection* const> connections,
                                  bool is_full_poll) {
  const Instant latest_required_time = std::max(context_.revert_time, context_.session_start_time);
  if (verified_time_ == kNever || (!is_full_poll && verified_time_ >= latest_required_time)) {
    return kNever;
  }
  Instant verified_time = kNever;
  for (const SenderConnection* connection : connections) {
    // A detach does not undo a verification, so the moves of connections need no common gap.
    Instant& time = verified_times_.try_emplace(connection, Instant::min()).first->second;
    time = std::max(time, connection->get_verified_time());
    verified_time = std::min(verified_time, time);
  }
  verified_time_ = std::max(verified_time_, verified_time);

  Instant required_time = Instant::min();
  bool has_released = false;
  for (SenderConnection* connection : connections) {
    const bool is_waiting = connection->get_required_verified_time() > verified_time_;
    const bool is_flagging = is_waiting && now >= hold_deadline_;
    const bool was_flagging = std::erase(flagging_connections_, connection) != 0;
    if (is_flagging) {
      flagging_connections_.push_back(connection);
    }
    // A reply causes a full poll, and may have set the ledger's ceiling again.
    if (is_flagging != was_flagging || (is_flagging && is_full_poll)) {
      connection->get_ledger().flag_tags_through(
          is_flagging ? UINT64_MAX : connection->get_history().get_tag_ceiling());
    }
    has_released |= connection->set_suspended(is_waiting && !is_flagging);
    required_time = std::max(required_time, connection->get_required_verified_time());
  }
  if (required_time <= verified_time_) {
    hold_deadline_ = kNever;
    next_probe_time_ = Instant::min();
    return has_released ? now : kNever;
  }
  hold_deadline_ = std::min(hold_deadline_, now + kMaxTagHoldTime);
  const Instant probe_time = probe_sessions(now, connections, required_time);
  return has_released ? now : std::min(probe_time, now < hold_deadline_ ? hold_deadline_ : kNever);
}

Instant RevertGuard::probe_sessions(Instant now, std::span<SenderConnection* const> connections,
                                    Instant required_time) {
  if (now < next_probe_time_) {
    return next_probe_time_;
  }
  bool has_probed = false;
  for (const SenderConnection* connection : connections) {
    // A connection that is not attached is verified by its next reply.
    if (connection->has_verified_attachment() && verified_times_.at(connection) < required_time) {
      connection->get_current_endpoint().get_session()->probe_paths();
      has_probed = true;
    }
  }
  if (!has_probed) {
    return kNever;
  }
  next_probe_time_ = now + kMaxPollInterval;
  return now;
}

}  // namespace pullwire
