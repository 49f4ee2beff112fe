// Rendezvous hashing of keys and standbys over a group's members.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace pullwire {

/// The hashes of the names of the connections that take a group's keys: its members or its lanes.
using Membership = std::vector<std::uint64_t>;

/// Outboxes store these hashes, and the order of a key's messages depends on its connection, so
/// none of these four functions may ever change.
std::uint64_t hash_name(std::string_view name);
std::string make_lane_name(std::string_view group_name, std::uint32_t lane_index);
std::uint64_t compute_score(std::uint64_t member_hash, std::uint64_t sender_hash,
                            std::uint64_t key);
/// Returns the index of the member that takes `key`. Adding or removing a member moves only the
/// keys of that member.
std::size_t choose_member(const Membership& members, std::uint64_t sender_hash, std::uint64_t key);

/// Returns the indexes of the members but `primary_hash`, in an order that differs between senders,
/// so that the load of a failed member spreads evenly.
std::vector<std::size_t> rank_standbys(const Membership& members, std::uint64_t sender_hash,
                                       std::uint64_t primary_hash);

struct KeyRoute {
  Membership members;
  /// No message at or above this was routed under `members`. Not set for the latest start's.
  std::optional<std::uint64_t> end_sequence;
};

/// What a group still needs of a connection that has another owner now.
struct FormerGroup {
  /// Returns one past the last of the group's messages that may be pending.
  std::uint64_t get_end_sequence() const;

  std::string group_name;
  std::vector<KeyRoute> routes;
  /// Both are those of the connection when it left. See StoredPassedTag.
  std::optional<std::uint64_t> last_stored_tag;
  std::optional<std::uint64_t> passed_tag;
};

/// What a connection keeps in the outbox about its owners.
struct GroupRecord {
  const FormerGroup* find_former_group(std::string_view name) const;

  /// Empty for a direct connection.
  std::string group_name;
  /// Each membership under which a message that may be pending was routed. Lanes have none,
  /// since no key ever leaves its lane.
  std::vector<KeyRoute> routes;
  std::uint32_t lane_count = 0;
  std::vector<FormerGroup> former_groups;
};

/// Ends the latest start's route at `next_sequence`, and removes the routes whose messages are all
/// below `completed_sequence`.
void close_routes(std::vector<KeyRoute>& routes, std::uint64_t next_sequence,
                  std::uint64_t completed_sequence);

/// The result is empty for a connection that has never been in a group.
std::vector<std::byte> encode_group_record(const GroupRecord& record);
/// An empty input gives an empty name.
GroupRecord decode_group_record(std::span<const std::byte> bytes);

}  // namespace pullwire
