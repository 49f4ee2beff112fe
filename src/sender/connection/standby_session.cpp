#include "sender/connection/standby_session.hpp"

namespace pullwire {
namespace {

constexpr Duration kAttemptBackoff = 125ms;
constexpr std::uint32_t kMaxBackoffExponent = 8;
constexpr Duration kMaxUrgentBackoff = 2s;

}  // namespace

Instant StandbySession::keep_session(Instant now, std::span<ReceiverEndpoint* const> candidates,
                                     bool is_urgent) {
  if (probe_ && probe_->error) {
    handle_failure(now);
  } else if (probe_ && std::ranges::count(candidates, endpoint_) == 0) {
    release_session(now);
  }
  if (probe_ || candidates.empty()) {
    return kNever;
  }
  if (const Instant start_time = is_urgent ? urgent_attempt_time_ : attempt_time_;
      now < start_time) {
    return start_time;
  }
  endpoint_ = candidates[attempt_count_ % candidates.size()];
  connection_.start_probe(now, probe_, *endpoint_, attempt_count_++ / candidates.size());
  return now;
}

void StandbySession::handle_failure(Instant now) {
  if (probe_->reply) {
    attempt_count_ = 0;
    if (now >= probe_->start_time + FailoverPolicy::kStableAttachmentTime) {
      failure_count_ = 0;
    }
  }
  const Duration min_backoff =
      kAttemptBackoff * (1U << std::min(failure_count_++, kMaxBackoffExponent));
  const Duration backoff = from_seconds(to_seconds(min_backoff) * (1 + random_.draw_fraction()));
  attempt_time_ = now + backoff;
  urgent_attempt_time_ = probe_->was_unanswered ? now : now + std::min(backoff, kMaxUrgentBackoff);
  probe_.reset();
}

void StandbySession::release_session(Instant now) {
  if (probe_) {
    endpoint_->remove_attachment(now, *probe_, {ErrorCode::closed});
    probe_.reset();
  }
  attempt_count_ = failure_count_ = 0;
  attempt_time_ = urgent_attempt_time_ = now;
}

}  // namespace pullwire
