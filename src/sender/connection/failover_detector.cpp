#include "sender/connection/failover_detector.hpp"

namespace pullwire {
namespace {

/// These polls are outside the session's control allowance, and on a full link they cause timeouts.
constexpr Duration kMinSuspicionInterval = kMaxPollInterval;

}  // namespace

bool FailoverDetector::watch_best_path(const SenderSession& session) {
  const PathSet& paths = session.get_paths();
  const SenderPath* path = paths.find_path(path_index_);
  if ((path != nullptr && path->get_timeout_count() != 0) || !session.is_answering()) {
    return true;
  }
  if (paths.get_control_path() != nullptr) {
    path_index_ = paths.get_control_path()->get_index();
    round_trip_time_ = session.get_round_trip_time();
  }
  return false;
}

Instant FailoverDetector::update_state(Instant now, ReceiverEndpoint& endpoint,
                                       const ReceiverEndpoint* alternative) {
  SenderSession& session = *endpoint.get_session();
  if (phase_ != Phase::trusted && endpoint.get_receive_time() > start_time_) {
    phase_ = Phase::trusted;
    path_index_ = kMaxPathCount;
  }
  switch (phase_) {
    case Phase::trusted:
      if (!watch_best_path(session) || alternative == nullptr) {
        return kNever;
      }
      if (now < start_time_ + kMinSuspicionInterval) {
        return start_time_ + kMinSuspicionInterval;
      }
      session.probe_paths();
      endpoint.expect_answer(now + round_trip_time_);
      phase_ = Phase::first_poll;
      start_time_ = now;
      phase_time_ = now + round_trip_time_ + session.get_ack_delay();
      return phase_time_;
    case Phase::first_poll:
      if (now < phase_time_ || alternative == nullptr) {
        return now < phase_time_ ? phase_time_ : kNever;
      }
      alternative->get_session()->probe_paths();
      phase_ = Phase::alternative_poll;
      phase_time_ = now;
      return kNever;
    case Phase::alternative_poll: {
      if (alternative == nullptr || alternative->get_receive_time() <= phase_time_) {
        return kNever;
      }
      session.probe_paths();
      phase_ = Phase::last_poll;
      // The alternative's answer shows how long the paths take that still work.
      const Duration round_trip_time = std::max(round_trip_time_, now - phase_time_);
      phase_time_ = now + 2 * round_trip_time + session.get_ack_delay();
      return phase_time_;
    }
    default:
      phase_ = now < phase_time_ ? Phase::last_poll : Phase::failed;
      return phase_time_;
  }
}

}  // namespace pullwire
