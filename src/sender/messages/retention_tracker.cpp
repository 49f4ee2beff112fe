#include "sender/messages/retention_tracker.hpp"

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// An update that is this late shows that the process was paused. Its connections then count as
/// attached until they notice an outage, which they do within the second duration.
constexpr Duration kMaxUpdateDelay = kKeepAliveInterval;
constexpr Duration kOutageDetectionTime = 3 * kKeepAliveInterval;

}  // namespace

void RetentionTracker::set_eviction_permit(const std::string& connection_name, bool is_attached) {
  if (!is_enabled()) {
    return;
  }
  Connection& connection = connections_[connection_name];
  if (std::exchange(connection.may_evict, is_attached) == is_attached) {
    return;
  }
  unconfirmed_permits_[connection_name] = is_attached;
  if (is_attached && (!connection.summary.sequences.empty() || !connection.summary.horizon_time)) {
    is_update_due_ = true;
  }
}

const RetentionSummary& RetentionTracker::get_summary(const std::string& connection_name) const {
  // Never destroyed: an I/O thread may run during `exit`.
  static const RetentionSummary& empty_summary = *new RetentionSummary();
  const auto entry = connections_.find(connection_name);
  return entry == connections_.end() ? empty_summary : entry->second.summary;
}

void RetentionTracker::add_statistics(const std::string& connection_name,
                                      std::uint64_t current_time,
                                      ConnectionStatistics& statistics) const {
  const RetentionSummary& summary = get_summary(connection_name);
  statistics.retained_messages = summary.sequences.count_values();
  statistics.retained_bytes = summary.byte_count;
  statistics.replay_pending_messages = summary.replayed_messages.count_values();
  const std::uint64_t age =
      summary.horizon_time == 0
          ? UINT64_MAX
          : current_time - std::min(current_time, summary.horizon_time.value_or(current_time));
  statistics.replay_window =
      age < to_microseconds(retention_) ? std::chrono::microseconds(age) : retention_;
}

void RetentionTracker::set_summary(const std::string& connection_name,
                                   const RetentionSummary& summary) {
  RetentionSummary& stored = connections_[connection_name].summary;
  retaining_count_ += summary.sequences.empty() ? 0 : 1;
  retaining_count_ -= stored.sequences.empty() ? 0 : 1;
  stored = summary;
}

Instant RetentionTracker::get_update_time() const {
  return is_update_due_ ? Instant() : has_messages() ? next_update_time_ : kNever;
}

std::optional<RetentionUpdate> RetentionTracker::make_update(Instant now,
                                                             std::uint64_t current_time) {
  if (!is_enabled()) {
    return std::nullopt;
  }
  if (has_messages() && now > next_update_time_ && now - next_update_time_ > kMaxUpdateDelay) {
    age_eviction_time_ = now + kOutageDetectionTime;
  }
  is_update_due_ = false;
  next_update_time_ =
      now + std::chrono::microseconds(get_eviction_interval(to_microseconds(retention_)));
  return RetentionUpdate{current_time, unconfirmed_permits_, now >= age_eviction_time_};
}

void RetentionTracker::confirm_update(const RetentionUpdate& update) {
  for (const auto& [name, may_evict] : update.eviction_permits) {
    if (connections_.at(name).may_evict == may_evict) {
      unconfirmed_permits_.erase(name);
    }
  }
}

}  // namespace pullwire
