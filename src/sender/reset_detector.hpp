// Decides from reset packets whether a receiver has forgotten a session.
#pragma once

#include "sender/sender_session.hpp"

namespace pullwire {

/// A reset may be forged, or come from another host behind a load balancer. It therefore speaks
/// only for its own path, and for that only if it has the session's token.
class ResetDetector {
 public:
  void handle_reset(Instant now, SenderSession& session, std::uint8_t path_index,
                    bool is_authentic) {
    has_reset_ = true;
    if (is_authentic && path_index < kMaxPathCount) {
      reset_paths_ |= 1U << path_index;
    }
    session.handle_reset_hint();
    if (now >= probe_time_) {
      probe_time_ = now + kProbeInterval;
      session.probe_paths();
    }
  }
  /// A valid packet refutes every earlier reset.
  void handle_valid_packet() {
    has_reset_ = false;
    reset_paths_ = 0;
  }

  bool is_session_reset(const SenderSession& session) const {
    return has_reset_ && std::ranges::all_of(session.get_paths(), [&](const auto& path) {
             return path->is_retired() || (reset_paths_ >> path->get_index() & 1U) != 0 ||
                    path->get_timeout_count() >= kTimeoutCount;
           });
  }

 private:
  /// One timeout is usually a lost packet.
  static constexpr std::uint32_t kTimeoutCount = 2;
  /// A path to the wrong host answers each probe with another reset.
  static constexpr Duration kProbeInterval = 1s;

  bool has_reset_ = false;
  /// A bit for each path with an authentic reset.
  std::uint32_t reset_paths_ = 0;
  Instant probe_time_ = Instant::min();
};

}  // namespace pullwire
