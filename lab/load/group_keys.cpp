#include "lab/load/group_keys.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "lab/load/names.hpp"
#include "sender/connection/group_routing.hpp"

namespace pullwire::lab {

GroupKeys::GroupKeys(std::uint32_t gateway, const AggregatorSpec& spec)
    : keys_by_member_(spec.count_connections()) {
  Membership members;
  for (std::uint32_t index = 0; index < keys_by_member_.size(); ++index) {
    members.push_back(hash_name(get_connection_name(index, spec.lane_count != 0)));
  }
  const std::uint64_t sender_hash = hash_name(get_gateway_name(gateway));
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    keys_by_member_[choose_member(members, sender_hash, key)].push_back(key);
  }
  PW_CHECK(std::ranges::none_of(keys_by_member_, &std::vector<std::uint32_t>::empty));
}

}  // namespace pullwire::lab
