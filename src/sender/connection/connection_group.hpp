// Chooses the connection of each message of a group, flags resubmissions across its connections,
// and moves them away from a slow member.
#pragma once

#include <functional>
#include <set>

#include "sender/connection/group_routing.hpp"
#include "sender/connection/lane_set.hpp"
#include "sender/connection/tag_ceiling_group.hpp"

namespace pullwire {

/// Returns the names of the connections that take the group's keys: its lanes, or else its members.
std::vector<std::string> list_keyed_names(const GroupConfig& config);
Membership hash_keyed_names(const GroupConfig& config);

/// A removed member's connection stays attached through the others, because only its own attach
/// compares its messages with the store. If the outbox holds nothing for it, it is *report-only*:
/// it has no connection index and no statistics, and takes no messages. When a group changes over
/// to lanes, all its members' connections count as removed.
class ConnectionGroup {
 public:
  /// `connections` are new. Those of `list_keyed_names` come first, and then the removed ones.
  /// `stored_list` is the StoredMemberList of the first.
  ConnectionGroup(Instant now, SenderContext& context, EndpointTable& endpoints, GroupConfig config,
                  const std::vector<SenderConnection*>& connections,
                  std::span<const std::byte> stored_list);

  /// Takes a new connection that takes no keys.
  void add_connection(Instant now, SenderConnection& connection);
  /// Takes a tag probe: see `SenderConnection::mark_tag_probe`.
  void add_tag_probe(Instant now, SenderConnection& connection);
  /// Takes one of `GroupPlan::departed_connections`. Call it before the urgent lane is added.
  void add_departed_connection(SenderConnection& connection);
  /// Returns whether the group had `connection`.
  bool remove_connection(SenderConnection& connection);
  /// Returns, once, the names that the receipt store has for this group's connections.
  std::vector<std::string> take_stored_names();

  const GroupConfig& get_config() const { return config_; }
  const std::string& get_name() const { return config_.name; }
  const std::optional<UniqueId>& get_store_id() const { return store_.get_id(); }
  TagCeilingGroup& get_tag_ceiling_group() { return tag_ceiling_group_; }
  /// Null for a group without lanes.
  LaneSet* get_lanes() { return lanes_ ? &*lanes_ : nullptr; }
  /// Counts the connections that take keys.
  std::size_t count_members() const { return members_.size(); }
  /// These two return an index into `connections`.
  std::size_t find_member(std::uint64_t key) const;
  std::optional<std::size_t> find_shortest_queue(
      const std::function<bool(std::size_t)>& is_eligible);
  /// Returns false while a recovered message of another connection may have `key`.
  /// EventKind::writable for the key's connection then follows.
  bool check_key_order(std::uint64_t key);

  /// Call it after the connections' `update_state`. Returns when it should next be called, which
  /// is `now` if they must be updated again.
  Instant update_state(Instant now, bool is_full_poll);

 private:
  /// A connection whose recovered messages were routed under another membership.
  struct FormerRoute {
    const MessageLedger* ledger = nullptr;
    std::uint64_t end_sequence = 0;
    std::uint64_t connection_hash = 0;
    Membership members;
    /// The members that have refused a key because of it.
    std::set<std::size_t> blocked_members;
  };

  /// Makes new messages wait for those that `routes` have led to `connection`.
  void add_former_routes(SenderConnection& connection, const std::vector<KeyRoute>& routes);
  void remove_finished_routes();
  Instant check_waits(Instant now, bool is_full_poll);

  SenderContext& context_;
  GroupConfig config_;
  std::uint64_t sender_hash_;
  Membership members_;
  GroupStore store_;
  std::vector<SenderConnection*> connections_;
  TagCeilingGroup tag_ceiling_group_;
  std::optional<LaneSet> lanes_;
  std::vector<FormerRoute> former_routes_;
  /// The high messages that precede those of the urgent lane.
  std::vector<SenderConnection::Predecessor> urgent_predecessors_;
  std::size_t next_member_index_ = 0;
  Instant wait_check_time_;
  /// Whether the latest check has found a slow member.
  bool has_slow_member_ = false;
};

}  // namespace pullwire
