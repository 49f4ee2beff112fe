#include "lab/load/group_keys.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "lab/load/names.hpp"
#include "sender/connection/group_routing.hpp"

namespace pullwire::lab {

GroupKeys::GroupKeys(std::uint32_t gateway, std::uint32_t member_count)
    : keys_by_member_(member_count) {
  Membership members;
  for (std::uint32_t aggregator = 0; aggregator < member_count; ++aggregator) {
    members.push_back(hash_name(get_aggregator_name(aggregator)));
  }
  const std::uint64_t sender_hash = hash_name(get_gateway_name(gateway));
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    keys_by_member_[choose_member(members, sender_hash, key)].push_back(key);
  }
  PW_CHECK(std::ranges::none_of(keys_by_member_, &std::vector<std::uint32_t>::empty));
}

}  // namespace pullwire::lab
