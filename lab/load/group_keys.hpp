// The keys of a gateway's messages in a scenario with `group`.
#pragma once

#include <cstdint>
#include <vector>

namespace pullwire::lab {

/// The workload is drawn per aggregator, so each message gets a key that prefers its aggregator.
class GroupKeys {
 public:
  static constexpr std::uint32_t kKeyCount = 1024;

  /// `member_count` is far below `kKeyCount`, so that each member has keys.
  GroupKeys(std::uint32_t gateway, std::uint32_t member_count);

  std::uint32_t get_key(std::uint32_t aggregator, std::uint32_t index) const {
    const std::vector<std::uint32_t>& keys = keys_by_member_[aggregator];
    return keys[index % keys.size()];
  }

 private:
  std::vector<std::vector<std::uint32_t>> keys_by_member_;
};

}  // namespace pullwire::lab
