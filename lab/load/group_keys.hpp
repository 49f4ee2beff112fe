// The keys of a gateway's messages in a scenario with `group`.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

/// The workload is drawn per connection, so each message gets a key of its connection. The
/// keys of urgent messages follow all others.
class GroupKeys {
 public:
  static constexpr std::uint32_t kKeyCount = 1024;

  /// The connections are far fewer than `kKeyCount`, so that each has keys.
  GroupKeys(std::uint32_t gateway, const AggregatorSpec& spec);

  std::uint32_t get_key(std::uint32_t aggregator, std::uint32_t index) const {
    if (aggregator >= keys_by_member_.size()) {
      return kKeyCount + index % kKeyCount;
    }
    const std::vector<std::uint32_t>& keys = keys_by_member_[aggregator];
    return keys[index % keys.size()];
  }

 private:
  std::vector<std::vector<std::uint32_t>> keys_by_member_;
};

}  // namespace pullwire::lab
