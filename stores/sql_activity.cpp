#include "sql_activity.hpp"

#include <algorithm>
#include <random>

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

}  // namespace

StoreActivity::StoreActivity() {
  std::random_device random;
  const std::int64_t store_number = random() % (1U << kMarkerStoreBits);
  marker_base_ = (kMarkerPrefix << kMarkerStoreBits | store_number) << 32;
  marker_counter_ = random();
}

void StoreActivity::mark_active(std::int64_t marker) {
  const std::scoped_lock lock(mutex_);
  active_markers_.insert(marker);
}

void StoreActivity::mark_idle(std::int64_t marker) {
  const std::scoped_lock lock(mutex_);
  active_markers_.erase(marker);
}

void StoreActivity::mark_abandoned(std::int64_t marker) {
  mark_idle(marker);
  const std::scoped_lock lock(mutex_);
  abandoned_markers_.push_back(marker);
  if (abandoned_markers_.size() > kMaxAbandonedCount) {
    abandoned_markers_.pop_front();
  }
}

std::string StoreActivity::format_active_markers() const {
  const std::scoped_lock lock(mutex_);
  return format_array(active_markers_);
}

std::string StoreActivity::format_abandoned_markers() const {
  const std::scoped_lock lock(mutex_);
  return format_array(abandoned_markers_);
}

void StoreActivity::set_worker_status(const void* worker, const Status& status) {
  const std::scoped_lock lock(mutex_);
  worker_statuses_[worker] = status;
}

Status StoreActivity::get_worker_status() const {
  const std::scoped_lock lock(mutex_);
  const auto failed =
      std::ranges::find_if(worker_statuses_, [](const auto& worker) { return !worker.second; });
  return failed != worker_statuses_.end() ? failed->second : Status();
}

}  // namespace pullwire::sql
