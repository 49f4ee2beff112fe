// Decides from reset packets whether a receiver has forgotten a session.
#pragma once

#include <bitset>

#include "sender/sender_session.hpp"

namespace pullwire {

/// A reset may be forged, or come from another host behind a load balancer. It therefore speaks
/// only for its own path, and for that only if it has the session's token.
class ResetDetector {
 public:
  void handle_reset(Instant now, SenderSession& session, std::uint8_t path_index,
                    bool is_authentic) {
    if (path_index < kMaxPathCount) {
      reset_paths_.set(path_index);
      authentic_paths_[path_index] = authentic_paths_[path_index] || is_authentic;
    }
    session.handle_reset_hint();
    if (now >= probe_time_) {
      probe_time_ = now + kProbeInterval;
      session.probe_paths();
    }
  }
  /// A valid packet refutes every earlier reset.
  void handle_valid_packet() { reset_paths_ = authentic_paths_ = {}; }

  bool is_session_reset(const SenderSession& session) const {
    const auto has_failed = [&](const auto& path) {
      const std::size_t index = path->get_index();
      // One timeout is usually a lost packet. A standby behind another address sends resets all the
      // time, so a path without one of its own needs an outage.
      return path->is_retired() || authentic_paths_[index] ||
             path->get_timeout_count() > (reset_paths_[index] ? 1 : kTimeoutsOfOutage);
    };
    return reset_paths_.any() && (session.get_silence_start() != kNever ||
                                  std::ranges::all_of(session.get_paths(), has_failed));
  }

 private:
  /// A path to the wrong host answers each probe with another reset.
  static constexpr Duration kProbeInterval = 1s;

  /// The paths with any reset, and with an authentic one.
  std::bitset<kMaxPathCount> reset_paths_;
  std::bitset<kMaxPathCount> authentic_paths_;
  Instant probe_time_ = Instant::min();
};

}  // namespace pullwire
