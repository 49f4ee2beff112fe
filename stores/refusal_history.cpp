#include "refusal_history.hpp"

#include <algorithm>

namespace pullwire::sql {
namespace {

constexpr std::size_t kMaxEntryCount = 65536;
/// Exceeds the receiver's longest backoff.
constexpr std::chrono::seconds kExpiryMargin{10};
/// After a rejection without proof, the same error does not count for this long, and for twice as
/// long after each further one. So in light traffic too, a fault soon has two pending messages.
constexpr RefusalHistory::Clock::duration kFirstSuspicionTime = std::chrono::seconds(1);

/// Digits and further lines may quote the row.
std::size_t hash_error(const Error& error) {
  std::string line = error.message.substr(0, error.message.find('\n'));
  std::erase_if(line, [](char character) { return character >= '0' && character <= '9'; });
  return std::hash<std::string>()(line);
}

}  // namespace

void RefusalHistory::record_success(Clock::time_point start_time) {
  const std::scoped_lock lock(mutex_);
  success_time_ = std::max(success_time_.load(), start_time);
  std::erase_if(unproved_rejections_,
                [&](const auto& rejections) { return rejections.second.latest_time < start_time; });
}

bool RefusalHistory::record_refusal(const MessageId& id, const Error& error, Duration retry_delay,
                                    Clock::time_point success_time) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = find_or_add_entry(id);
  const bool has_success_between_refusals = success_time > entry.refusal_time;
  entry.is_proved_bad = entry.is_proved_bad || has_success_between_refusals;
  entry.error_hash = hash_error(error);
  entry.refusal_time = entry.attempt_time = Clock::now();
  entry.expiry_time = entry.refusal_time + retry_delay + kExpiryMargin;
  return has_success_between_refusals;
}

void RefusalHistory::record_attempt(const MessageId& id) {
  const std::scoped_lock lock(mutex_);
  find_or_add_entry(id).attempt_time = Clock::now();
}

void RefusalHistory::count_refusal(const MessageId& id, std::uint32_t max_count) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = find_or_add_entry(id);
  if (++entry.counted_refusal_count < max_count) {
    return;
  }
  if (!entry.is_proved_bad && success_time_.load() < entry.refusal_time) {
    if (unproved_rejections_.size() >= kMaxEntryCount) {
      unproved_rejections_.erase(unproved_rejections_.begin());
    }
    UnprovedRejections& rejections = unproved_rejections_[entry.error_hash];
    rejections = {std::max(kFirstSuspicionTime, 2 * rejections.suspicion_time), Clock::now()};
  }
  entries_.erase(id);
}

void RefusalHistory::remove_message(const MessageId& id) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(id);
}

RefusalHistory::Entry RefusalHistory::get_entry(const MessageId& id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  return found != entries_.end() ? found->second : Entry();
}

bool RefusalHistory::is_database_suspected(const MessageId& id) const {
  const Clock::time_point now = Clock::now();
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(id); entry != entries_.end()) {
    const auto found = unproved_rejections_.find(entry->second.error_hash);
    if (found != unproved_rejections_.end() &&
        now < found->second.latest_time + found->second.suspicion_time) {
      return true;
    }
  }
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.first != id && entry.second.expiry_time > now && !entry.second.is_proved_bad;
  });
}

RefusalHistory::Entry& RefusalHistory::find_or_add_entry(const MessageId& id) {
  if (entries_.size() >= kMaxEntryCount && !entries_.contains(id)) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.attempt_time; }));
  }
  return entries_[id];
}

}  // namespace pullwire::sql
