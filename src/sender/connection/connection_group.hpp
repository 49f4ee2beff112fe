// Chooses the connection of each message of a group, flags resubmissions across its connections,
// and moves them away from a slow member.
#pragma once

#include <functional>
#include <set>

#include "sender/connection/group_routing.hpp"
#include "sender/connection/sender_connection.hpp"

namespace pullwire {

Membership hash_members(const GroupConfig& config);

/// A removed member's connection stays attached through the others, because only its own attach
/// compares its messages with the store. If the outbox holds nothing for it, it is *report-only*:
/// it has no connection index and no statistics, and takes no messages.
class ConnectionGroup {
 public:
  /// `connections` are new. Those of `config.members` come first, and then those of removed
  /// members.
  ConnectionGroup(Instant now, SenderContext& context, GroupConfig config,
                  const std::vector<SenderConnection*>& connections);

  /// Takes a new connection of a removed member.
  void add_connection(Instant now, SenderConnection& connection);
  /// Takes a report-only connection that may have been this group's. The group waits for its first
  /// reply, and flags the tags that the outbox lacks of it.
  void add_possible_connection(SenderConnection& connection);
  /// Takes the highest such tag of a connection that is not open. Call it when a first reply
  /// arrives.
  void add_missing_tag(std::optional<std::uint64_t> tag) {
    missing_tag_ = std::max(missing_tag_, tag);
  }
  void remove_connection(const SenderConnection& connection);
  /// Returns, once, the names that the receipt store has for this group's connections.
  std::vector<std::string> take_stored_names();

  const GroupConfig& get_config() const { return config_; }
  const std::string& get_name() const { return config_.name; }
  std::size_t count_members() const { return members_.size(); }
  /// These two return an index into `connections`.
  std::size_t find_member(std::uint64_t key) const {
    return choose_member(members_, sender_hash_, key);
  }
  std::optional<std::size_t> find_shortest_queue(
      const std::function<bool(std::size_t)>& is_eligible);
  /// Returns false while a recovered message of another connection may have `key`.
  /// EventKind::writable for the key's connection then follows.
  bool check_key_order(std::uint64_t key);

  /// Call it after the connections' `update_state`. Returns when it should next be called, which
  /// is `now` if they must be updated again.
  Instant update_state(Instant now);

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

  void remove_finished_routes();
  Instant share_tag_ceiling(Instant now);
  Instant check_waits(Instant now);

  SenderContext& context_;
  GroupConfig config_;
  std::uint64_t sender_hash_;
  Membership members_;
  GroupStore store_{members_.size()};
  std::vector<SenderConnection*> connections_;
  std::vector<SenderConnection*> possible_connections_;
  std::optional<std::uint64_t> missing_tag_;
  std::vector<FormerRoute> former_routes_;
  std::size_t next_member_index_ = 0;
  Instant wait_check_time_;

  /// How many connections had a first reply at the last update, and until when they wait for the
  /// others.
  std::size_t reply_count_ = 0;
  Instant hold_deadline_ = kNever;
  bool is_holding_;
};

}  // namespace pullwire
