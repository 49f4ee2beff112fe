// Decides from reset packets whether a receiver has forgotten a session.
#pragma once

#include <bitset>

#include "sender/session/sender_session.hpp"

namespace pullwire {

/// A reset may be forged, or come from another host behind a load balancer. It therefore speaks
/// only for its own path, and for that only if it has the session's token.
class ResetDetector {
 public:
  void handle_reset(Instant now, SenderSession& session, std::uint8_t path_index,
                    bool is_authentic) {
    const SenderPath* path = session.get_paths().find_path(path_index);
    if (path != nullptr && is_authentic) {
      authentic_paths_.set(path_index);
    }
    if (path != nullptr && path->has_worked()) {
      reset_paths_.set(path_index);
      session.handle_reset_hint();
    } else {
      has_other_receiver_ = true;
    }
    if (now >= probe_time_) {
      probe_time_ = now + kProbeInterval;
      session.probe_paths();
    }
  }
  /// A valid packet refutes every earlier reset.
  void handle_valid_packet() {
    reset_paths_ = authentic_paths_ = {};
    has_other_receiver_ = false;
  }

  /// Whether a reset came on a path that has never led to the session's receiver. It shows that a
  /// handshake would be answered, and nothing about the session.
  bool has_other_receiver() const { return has_other_receiver_; }

  bool is_session_reset(const SenderSession& session) const {
    const auto has_failed = [&](const auto& path) {
      const std::size_t index = path->get_index();
      // One timeout is usually a lost packet. A path without a reset of its own needs an outage.
      return path->is_retired() || authentic_paths_[index] ||
             path->get_timeout_count() > (reset_paths_[index] ? 1 : kTimeoutsOfOutage);
    };
    return reset_paths_.any() && (session.get_silence_start() != kNever ||
                                  std::ranges::all_of(session.get_paths(), has_failed));
  }

 private:
  /// A path to the wrong host answers each probe with another reset.
  static constexpr Duration kProbeInterval = 1s;

  /// The paths that have worked and have any reset, and all paths with an authentic one.
  std::bitset<kMaxPathCount> reset_paths_;
  std::bitset<kMaxPathCount> authentic_paths_;
  bool has_other_receiver_ = false;
  Instant probe_time_ = Instant::min();
};

}  // namespace pullwire
