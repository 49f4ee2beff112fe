// Keeps a session to a member that has no lane of this sender.
#pragma once

#include "sender/connection/sender_connection.hpp"

namespace pullwire {

/// A lane tells a silent member from an outage of the uplinks, and a slow member from a slow group,
/// only by comparing it with another session. While no member answers, this is also the one search
/// of all lanes for a working member. The session is held by a diagnostic attach.
class StandbySession {
 public:
  /// `connection` makes the requests.
  StandbySession(SenderConnection& connection, RandomSource& random)
      : connection_(connection), random_(random) {}

  /// Null while it has no session and attempts none.
  const ReceiverEndpoint* get_endpoint() const { return probe_ ? endpoint_ : nullptr; }
  /// Tries `candidates` in their order until one accepts. `is_urgent` tells that no member answers.
  /// Returns when it should next be called, which is `now` after the start of an attempt.
  Instant keep_session(Instant now, std::span<ReceiverEndpoint* const> candidates, bool is_urgent);
  /// Lets the session expire. The next `keep_session` starts at the first candidate.
  void release_session(Instant now);

 private:
  void handle_failure(Instant now);

  SenderConnection& connection_;
  RandomSource& random_;
  std::optional<Attachment> probe_;
  ReceiverEndpoint* endpoint_ = nullptr;
  /// Counts the attempts since the latest session, which selects the next candidate.
  std::uint32_t attempt_count_ = 0;
  /// Counts the failures since the latest session that has lasted.
  std::uint32_t failure_count_ = 0;
  /// When the next attempt may start, without and with `is_urgent`.
  Instant attempt_time_;
  Instant urgent_attempt_time_;
};

}  // namespace pullwire
