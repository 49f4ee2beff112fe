// The parts of pullwire/fleet.hpp that need the syntax of addresses, or the clock.
#include "runtime/fleet.hpp"

#include <fmt/core.h>

#include "runtime/sender/name_resolver.hpp"
#include "store/fleet/fleet_reports.hpp"
#include "store/fleet/member_edits.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxGroupNameSize = 253;
/// The longest suffix of a lane's name is "/urgent".
constexpr std::size_t kMaxLaneSuffixSize = 7;

/// Checks `member` as a sender will, and returns it with the name of its certificate.
Result<GroupMember> validate_member(const std::string& group_name, GroupMember member) {
  if (const Status status = validate_group_name(group_name, true); !status) {
    return status.error();
  }
  if (member.weight > kMaxMemberWeight) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("weight is {}; expected at most {}", member.weight, kMaxMemberWeight)};
  }
  if (member.addresses.empty()) {
    return member;
  }
  const auto parsed = parse_connect_options({.name = member.name, .addresses = member.addresses});
  if (!parsed) {
    return parsed.error();
  }
  for (const std::string& address : member.addresses) {
    if (address.size() > kMaxMemberTextSize) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("an address has {} bytes; expected at most {}", address.size(),
                               kMaxMemberTextSize)};
    }
    if (address.find('%') != std::string::npos) {
      return Error{
          ErrorCode::invalid_argument,
          fmt::format("address '{}' has a scope, which has no meaning at a sender", address)};
    }
  }
  member.name = parsed->receivers.front().name;
  return member;
}

}  // namespace

Status validate_group_name(const std::string& name, bool has_lanes) {
  const std::size_t max_size = kMaxGroupNameSize - (has_lanes ? kMaxLaneSuffixSize : 0);
  if (name.empty() || name.size() > max_size) {
    return Error{
        ErrorCode::invalid_argument,
        fmt::format("the group name has {} bytes; expected 1 to {}", name.size(), max_size)};
  }
  return {};
}

Result<GroupMember> make_own_member(const MemberOptions& options, const std::string& name,
                                    const std::vector<std::string>& bound_addresses) {
  const bool has_addresses = !options.addresses.empty();
  for (const std::string& address : bound_addresses) {
    const auto endpoint = parse_host_and_port(address);
    const auto numeric = endpoint ? parse_numeric_address(*endpoint) : std::nullopt;
    if (!has_addresses && numeric && is_wildcard(*numeric)) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("listen has the wildcard address {}, which senders cannot use; set "
                               "the member's addresses to those at which they reach it, such as "
                               "\"{}:{}\"",
                               address, name, numeric->port)};
    }
  }
  return validate_member(
      options.group_name,
      {name, has_addresses ? options.addresses : bound_addresses, options.weight});
}

Status add_group_member(ReceiptStore& store, const std::string& group_name,
                        const GroupMember& member) {
  const Result<GroupMember> checked = validate_member(group_name, member);
  return checked ? store_member(store, group_name, *checked) : checked.error();
}

Result<std::vector<GatewayStatus>> list_gateways(ReceiptStore& store) {
  return read_gateways(store, std::chrono::system_clock::now());
}

}  // namespace pullwire
