#include "sql_activity.hpp"

#include <algorithm>

namespace pullwire::sql {
namespace {

constexpr std::size_t kMaxAbandonedCount = 1024;

std::string format_array(const auto& values) {
  std::string text;
  for (const std::int64_t value : values) {
    text.append(text.empty() ? "" : ",").append(std::to_string(value));
  }
  return '{' + text + '}';
}

bool has_common_key(std::span<const std::string> keys, std::span<const std::string> sorted_keys) {
  return std::ranges::any_of(
      keys, [&](const std::string& key) { return std::ranges::binary_search(sorted_keys, key); });
}

}  // namespace

void StoreActivity::mark_active(std::int64_t process_id) {
  const std::scoped_lock lock(mutex_);
  active_ids_.insert(process_id);
}

void StoreActivity::mark_idle(std::int64_t process_id) {
  const std::scoped_lock lock(mutex_);
  active_ids_.erase(process_id);
  std::erase(abandoned_ids_, process_id);
}

void StoreActivity::mark_abandoned(std::int64_t process_id) {
  mark_idle(process_id);
  const std::scoped_lock lock(mutex_);
  abandoned_ids_.push_back(process_id);
  if (abandoned_ids_.size() > kMaxAbandonedCount) {
    abandoned_ids_.pop_front();
  }
}

std::string StoreActivity::format_active_ids() const {
  const std::scoped_lock lock(mutex_);
  return format_array(active_ids_);
}

std::string StoreActivity::format_abandoned_ids() const {
  const std::scoped_lock lock(mutex_);
  return format_array(abandoned_ids_);
}

void StoreActivity::set_worker_keys(const void* worker, std::span<const std::string> keys) {
  const std::scoped_lock lock(mutex_);
  workers_[worker].keys.assign(keys.begin(), keys.end());
}

bool StoreActivity::is_locked_by_worker(std::span<const std::string> keys) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(
      workers_, [&](const auto& worker) { return has_common_key(keys, worker.second.keys); });
}

void StoreActivity::set_worker_status(const void* worker, const Status& status) {
  const std::scoped_lock lock(mutex_);
  workers_[worker].status = status;
}

Status StoreActivity::get_worker_status() const {
  const std::scoped_lock lock(mutex_);
  const auto failed =
      std::ranges::find_if(workers_, [](const auto& worker) { return !worker.second.status; });
  return failed != workers_.end() ? failed->second.status : Status();
}

}  // namespace pullwire::sql
