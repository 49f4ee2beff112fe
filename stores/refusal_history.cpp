#include "refusal_history.hpp"

#include <algorithm>

namespace pullwire::sql {
namespace {

constexpr std::size_t kMaxEntryCount = 65536;
/// Exceeds the receiver's longest backoff.
constexpr std::chrono::seconds kExpiryMargin{10};

}  // namespace

void RefusalHistory::record_success(Clock::time_point start_time) {
  const std::scoped_lock lock(mutex_);
  success_time_ = std::max(success_time_.load(), start_time);
}

void RefusalHistory::record_refusal(const MessageId& id, Duration retry_delay) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = find_or_add_entry(id);
  entry.refusal_time = entry.attempt_time = Clock::now();
  entry.expiry_time = entry.refusal_time + retry_delay + kExpiryMargin;
}

void RefusalHistory::record_attempt(const MessageId& id) {
  const std::scoped_lock lock(mutex_);
  find_or_add_entry(id).attempt_time = Clock::now();
}

void RefusalHistory::count_refusal(const MessageId& id, std::uint32_t max_count) {
  const std::scoped_lock lock(mutex_);
  if (++find_or_add_entry(id).counted_refusal_count >= max_count) {
    entries_.erase(id);
  }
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

bool RefusalHistory::is_other_message_refused(const MessageId& id) const {
  const Clock::time_point now = Clock::now();
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.first != id && entry.second.expiry_time > now;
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
