// The member list of a group, and its one encoding for the store, the wire and the outbox.
#pragma once

#include <span>
#include <vector>

#include "pullwire/members.hpp"
#include "pullwire/result.hpp"

namespace pullwire {

inline constexpr std::size_t kMaxListedMemberCount = 256;
inline constexpr std::size_t kMaxMemberAddressCount = 16;
/// Of a name or an address: a DNS name with a final dot, a colon and a port.
inline constexpr std::size_t kMaxMemberTextSize = 260;
/// The bound on an encoded list.
inline constexpr std::size_t kMaxMemberListSize = 32 * 1024;

struct MemberList {
  /// Counts the edits. A restore of the store lowers it, so a sender must not compare it.
  std::uint64_t version = 0;
  /// Ascending by name, without duplicates.
  std::vector<GroupMember> members;
  bool operator==(const MemberList&) const = default;
};

std::vector<std::byte> encode_member_list(const MemberList& list);
/// Checks the bounds and the order, and that each name and address is printable ASCII without
/// spaces. It does not check their syntax.
Result<MemberList> decode_member_list(std::span<const std::byte> bytes);

/// Returns the value by which a receiver tells whether a sender has its list.
std::uint64_t compute_digest(const MemberList& list);

}  // namespace pullwire
