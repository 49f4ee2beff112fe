// Rendezvous hashing of keys and standbys over a group's members.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace pullwire {

/// The hashes of a group's member names.
using Membership = std::vector<std::uint64_t>;

/// Outboxes store these hashes, and the order of a key's messages depends on its connection, so
/// neither function may ever change.
std::uint64_t hash_name(std::string_view name);
/// Returns the index of the member that takes `key`. Adding or removing a member moves only the
/// keys of that member.
std::size_t choose_member(const Membership& members, std::uint64_t sender_hash, std::uint64_t key);

/// Returns the indexes of the members but `primary_hash`, in an order that differs between senders,
/// so that the load of a failed member spreads evenly.
std::vector<std::size_t> rank_standbys(const Membership& members, std::uint64_t sender_hash,
                                       std::uint64_t primary_hash);

/// What a connection of a group keeps in the outbox.
struct GroupRecord {
  struct Route {
    Membership members;
    /// No message at or above this was routed under `members`. Not set for the latest start's.
    std::optional<std::uint64_t> end_sequence;
  };

  std::string group_name;
  /// Each membership under which a message that may be pending was routed.
  std::vector<Route> routes;
};

/// Ends the latest start's route at `next_sequence`, and removes the routes whose messages are all
/// below `completed_sequence`.
void close_routes(GroupRecord& record, std::uint64_t next_sequence,
                  std::uint64_t completed_sequence);

std::vector<std::byte> encode_group_record(const GroupRecord& record);
/// An empty input gives an empty name.
GroupRecord decode_group_record(std::span<const std::byte> bytes);

}  // namespace pullwire
