#include "sender/connection/store_failover.hpp"

namespace pullwire {
namespace {

/// Exceeds the longest outage that a receiver's checks can miss, plus the time in which a receiver
/// notices the end of an outage.
constexpr Duration kMinAdvantage = 500ms;
constexpr Duration kMinPollInterval = 50ms;
constexpr Duration kUnpromisingProbeDelay = 5s;
constexpr Duration kProbeBackoff = 125ms;
/// The longest backoff keeps an otherwise unused session open.
constexpr std::uint32_t kMaxProbeExponent = 4;

}  // namespace

StoreFailover::Decision StoreFailover::update_state(Instant now, std::size_t own_index) {
  const StoreMonitor& own = endpoints_[own_index]->get_store_monitor();
  if (!own.has_failed()) {
    stop_search(now);
    return {};
  }
  finish_probe(now, own_index);
  if (const std::optional<std::size_t> index = find_candidate(own_index)) {
    return compare_stores(now, own_index, *index);
  }
  if (other_host_time_) {
    return own.get_end_time() >= *other_host_time_ + kMinAdvantage
               ? Decision{.target_index = own_index}
               : Decision{.deadline = poll_reports(now, own_index, own_index)};
  }
  return {.deadline = probing_ == Probing::none ? kNever : start_next_probe(now, own_index)};
}

void StoreFailover::stop_search(Instant now) {
  if (probe_) {
    endpoints_[probe_index_]->remove_attachment(now, *probe_, {ErrorCode::closed});
    probe_.reset();
  }
  probe_count_ = 0;
  probe_time_.reset();
  other_host_time_.reset();
}

std::optional<std::size_t> StoreFailover::find_candidate(std::size_t own_index) const {
  const auto index = select_failover_target(endpoints_, own_index);
  return index && !endpoints_[*index]->get_store_monitor().has_failed() ? index : std::nullopt;
}

StoreFailover::Decision StoreFailover::compare_stores(Instant now, std::size_t own_index,
                                                      std::size_t index) {
  const StoreMonitor& own = endpoints_[own_index]->get_store_monitor();
  const StoreMonitor& other = endpoints_[index]->get_store_monitor();
  if (other.get_begin_time() == kNever) {
    return {.deadline = poll_reports(now, own_index, index)};
  }
  const Duration advantage = std::max(
      {other.get_recovery_time() > own.get_begin_time() ? kStoreRecoverySpread : kMinAdvantage,
       FailoverPolicy::get_suspicion_time(endpoints_[own_index]->get_recurring_pause(now)),
       estimate_move_cost(*endpoints_[index])});
  const Instant proof_time = std::max(own.get_begin_time(), other.get_begin_time()) + advantage;
  if (std::min(own.get_end_time(), other.get_end_time()) >= proof_time) {
    return {.target_index = index};
  }
  // No earlier report can decide, and polls would add load while the receivers recover.
  return {.deadline = now < proof_time ? proof_time : poll_reports(now, own_index, index)};
}

Instant StoreFailover::poll_reports(Instant now, std::size_t own_index, std::size_t index) {
  if (now >= poll_time_) {
    Duration interval = kMinPollInterval;
    for (const std::size_t polled_index : {own_index, index}) {
      SenderSession& session = *endpoints_[polled_index]->get_session();
      session.request_window();
      interval =
          std::max({interval, session.get_round_trip_time(), session.get_control_interval()});
    }
    poll_time_ = now + interval;
  }
  return poll_time_;
}

bool StoreFailover::is_probe_unpromising(std::size_t own_index) const {
  // A single address leads to another host only through a load balancer.
  return endpoints_.size() == 1
             ? !endpoints_[0]->has_several_hosts()
             : probing_ == Probing::sparing && select_failover_target(endpoints_, own_index);
}

void StoreFailover::finish_probe(Instant now, std::size_t own_index) {
  if (!probe_ || (!probe_->reply && !probe_->error)) {
    return;
  }
  if (probe_->reply && probe_index_ == own_index) {
    other_host_time_ = now;
  }
  endpoints_[probe_index_]->remove_attachment(now, *probe_, {ErrorCode::closed});
  probe_.reset();
  const Duration backoff =
      is_probe_unpromising(own_index)
          ? kUnpromisingProbeDelay
          : kProbeBackoff * (1U << std::min(probe_count_ - 1, kMaxProbeExponent));
  probe_time_ = now + backoff + from_seconds(to_seconds(backoff) * random_.draw_fraction());
}

Instant StoreFailover::start_next_probe(Instant now, std::size_t own_index) {
  const ReceiverEndpoint& own = *endpoints_[own_index];
  if (!probe_time_) {
    const double spread = 1 + random_.draw_fraction() / 4;
    probe_time_ = now + (is_probe_unpromising(own_index)
                             ? from_seconds(to_seconds(kUnpromisingProbeDelay) * spread)
                             : Duration());
    probe_index_ = own_index;
  }
  if (probe_ || now < *probe_time_) {
    return probe_ ? kNever : *probe_time_;
  }
  for (std::size_t offset = 1; offset <= endpoints_.size(); ++offset) {
    const std::size_t index = (probe_index_ + offset) % endpoints_.size();
    if (index == own_index ? endpoints_.size() == 1 || own.has_several_hosts()
                           : !endpoints_[index]->has_attachments()) {
      probe_index_ = index;
      start_probe_(now, probe_, index);
      probe_->needs_handshake = index == own_index;
      // The time allowed grows with every round, to reach distant receivers.
      const auto round = static_cast<std::int64_t>(probe_count_++ / endpoints_.size());
      probe_->response_timeout = std::min(probe_->response_timeout, kFailoverSilence * (1 + round));
      break;
    }
  }
  return kNever;
}

}  // namespace pullwire
