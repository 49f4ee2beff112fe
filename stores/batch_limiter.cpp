#include "batch_limiter.hpp"

namespace pullwire::sql {
namespace {

/// For each sender and batch.
constexpr std::size_t kTargetIsolatedCount = 4;

}  // namespace

void BatchLimiter::begin_batch(std::span<const Message> messages) {
  runs_.clear();
  for (const Message& message : messages) {
    if (runs_.empty() || runs_.back().first != message.sender_name()) {
      runs_.emplace_back(message.sender_name(), 0);
    }
    ++runs_.back().second;
  }
}

void BatchLimiter::finish_batch(const std::map<std::string, std::size_t>& isolated_counts) {
  if (isolated_counts.empty() && limits_.empty()) {
    return;
  }
  std::unordered_map<std::string, std::size_t> counts;
  for (const auto& [name, count] : runs_) {
    counts[name] += count;
  }
  for (const auto& [name, count] : counts) {
    const auto isolated = isolated_counts.find(name);
    if (isolated != isolated_counts.end() && isolated->second >= kTargetIsolatedCount) {
      limits_[name] = count * kTargetIsolatedCount / isolated->second;
    } else if (const auto limit = limits_.find(name); limit != limits_.end()) {
      limit->second += isolated == isolated_counts.end() ? count : 0;
      if (limit->second >= max_batch_size_) {
        limits_.erase(limit);
      }
    }
  }
}

}  // namespace pullwire::sql
