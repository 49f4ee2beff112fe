#include "batch_queue.hpp"

#include <algorithm>
#include <utility>

namespace pullwire::sql {
namespace {

/// For each sender and batch.
constexpr std::size_t kTargetIsolatedCount = 4;

}  // namespace

void BatchQueue::push_message(PendingMessage pending) {
  std::deque<PendingMessage>& queue = queues_[pending.key.sender_name];
  if (queue.empty()) {
    rotation_.push_back(pending.key.sender_name);
    ++new_sender_count_;
  }
  queue.push_back(std::move(pending));
}

void BatchQueue::promote_short_queues(std::size_t max_count) {
  const auto new_count =
      static_cast<std::ptrdiff_t>(std::min(std::exchange(new_sender_count_, 0), rotation_.size()));
  const auto first_new = rotation_.end() - new_count;
  std::size_t remaining_count = max_count / 2;
  const auto promoted_end =
      std::stable_partition(first_new, rotation_.end(), [&](const std::string& name) {
        const std::size_t count = queues_.at(name).size();
        const std::size_t share = std::max<std::size_t>(max_count / rotation_.size(), 1);
        const bool is_promoted = count <= std::min(share, remaining_count);
        remaining_count -= is_promoted ? count : 0;
        return is_promoted;
      });
  std::rotate(rotation_.begin(), first_new, promoted_end);
}

std::vector<PendingMessage> BatchQueue::take_batch(std::size_t max_count) {
  promote_short_queues(max_count);
  std::vector<PendingMessage> batch;
  taken_counts_.clear();
  for (std::size_t turns = rotation_.size(); turns > 0 && batch.size() < max_count; --turns) {
    const std::string name = std::move(rotation_.front());
    rotation_.pop_front();
    std::deque<PendingMessage>& queue = queues_.at(name);
    const auto limit = batch_limits_.find(name);
    const std::size_t count = std::min({queue.size(), max_count - batch.size(),
                                        limit != batch_limits_.end() ? limit->second : max_count});
    for (std::size_t index = 0; index < count; ++index) {
      batch.push_back(std::move(queue.front()));
      queue.pop_front();
    }
    taken_counts_.emplace_back(name, count);
    if (queue.empty()) {
      queues_.erase(name);
    } else {
      rotation_.push_back(name);
    }
  }
  return batch;
}

void BatchQueue::finish_batch(const std::map<std::string, std::size_t>& isolated_counts,
                              std::size_t max_count) {
  for (const auto& [name, count] : taken_counts_) {
    const auto isolated = isolated_counts.find(name);
    if (isolated != isolated_counts.end() && isolated->second >= kTargetIsolatedCount) {
      batch_limits_[name] = count * kTargetIsolatedCount / isolated->second;
    } else if (const auto limit = batch_limits_.find(name); limit != batch_limits_.end()) {
      limit->second += isolated == isolated_counts.end() ? count : 0;
      if (limit->second >= max_count) {
        batch_limits_.erase(limit);
      }
    }
  }
}

void BatchQueue::return_blocked_messages(ReturnedMessages& returned) {
  std::set<std::string> names;
  for (const ConnectionKey& key : returned.blocked_keys) {
    names.insert(key.sender_name);
  }
  for (const std::string& name : names) {
    std::deque<PendingMessage>& queue = queues_[name];
    for (PendingMessage& pending : std::exchange(queue, {})) {
      if (returned.blocks(pending)) {
        returned.add_message(std::move(pending));
      } else {
        queue.push_back(std::move(pending));
      }
    }
    if (queue.empty()) {
      queues_.erase(name);
      std::erase(rotation_, name);
    }
  }
}

}  // namespace pullwire::sql
