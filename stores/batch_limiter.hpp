// Limits the part of a worker's batches that a sender of bad messages gets.
#pragma once

#include <map>
#include <span>
#include <string>
#include <unordered_map>

#include "pullwire/receiver.hpp"

namespace pullwire::sql {

/// A rejected or failing message needs transactions of its own, during which the other senders
/// wait. All maps are by sender name. Not thread-safe.
class BatchLimiter {
 public:
  explicit BatchLimiter(std::size_t max_batch_size) : max_batch_size_(max_batch_size) {}

  /// Has only the senders that may not fill a batch.
  const std::unordered_map<std::string, std::size_t>& get_limits() const { return limits_; }
  void begin_batch(std::span<const Message> messages);
  /// `isolated_counts` has the number of messages of that batch that were rejected or have failed.
  void finish_batch(const std::map<std::string, std::size_t>& isolated_counts);

 private:
  std::size_t max_batch_size_;
  std::unordered_map<std::string, std::size_t> limits_;
  /// The sender name and the length of each run of messages in the latest batch.
  std::vector<std::pair<std::string, std::size_t>> runs_;
};

}  // namespace pullwire::sql
