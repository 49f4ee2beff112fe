// The member lists of groups, which are kept in their receipt store.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace pullwire {

inline constexpr std::uint32_t kMaxMemberWeight = 1000;

/// One receiver in the member list of a group.
struct GroupMember {
  /// The name that the receiver's certificate must have.
  std::string name;
  /// 1 to 16, each "host:port" or "[ipv6]:port", as the senders reach the receiver.
  std::vector<std::string> addresses;
  /// Its share of the lanes, relative to the other members. With 0 it is draining: it gets a lane
  /// only while no other member can take it.
  std::uint32_t weight = 1;
  bool operator==(const GroupMember&) const = default;
};

}  // namespace pullwire
