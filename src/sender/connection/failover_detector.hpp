// Tells a silent receiver from a lost packet and from an outage of the uplinks.
#pragma once

#include "sender/connection/receiver_endpoint.hpp"

namespace pullwire {

/// After a timeout on the best path it polls the receiver on all paths. If that stays unanswered it
/// polls another receiver over the same uplinks. Since that one's answer may only mean that their
/// outage has ended, the first then gets one more poll. Any packet from the first ends the
/// suspicion.
class FailoverDetector {
 public:
  /// Both have a session; `alternative` is null if none answers. Returns when it should next be
  /// called.
  Instant update_state(Instant now, ReceiverEndpoint& endpoint,
                       const ReceiverEndpoint* alternative);
  bool is_trusted() const { return phase_ == Phase::trusted; }
  bool has_failed() const { return phase_ == Phase::failed; }
  /// Returns when the current suspicion began.
  Instant get_start_time() const { return start_time_; }

 private:
  enum class Phase : std::uint8_t { trusted, first_poll, alternative_poll, last_poll, failed };

  /// Returns whether the best path has timed out.
  bool watch_best_path(const SenderSession& session);

  Phase phase_ = Phase::trusted;
  /// The control path and its round trip, from before the suspicion.
  std::size_t path_index_ = 0;
  Duration round_trip_time_{};
  Instant start_time_ = Instant::min();
  /// When the first or the last poll counts as unanswered; in between, when the alternative was
  /// polled.
  Instant phase_time_;
};

}  // namespace pullwire
