// Places the lanes of a group on the members of its list. See docs/contributors/lanes.md.
#pragma once

#include "sender/connection/endpoint_table.hpp"
#include "sender/connection/lane_placement.hpp"
#include "sender/connection/standby_session.hpp"

namespace pullwire {

/// Gives each connection its candidates in the order of preference. The connection's own failover
/// rules then move it. The list comes only from the owner of lane 0, so that members with different
/// lists cannot pass a lane back and forth.
class LaneSet final : public MemberListObserver {
 public:
  /// `stored_list` is the outbox's StoredMemberList. The other arguments outlive the object.
  LaneSet(Instant now, SenderContext& context, EndpointTable& endpoints, const GroupConfig& config,
          GroupStore& store, SenderConnection& first_lane, std::span<const std::byte> stored_list);

  /// Takes the lanes in their order. Any further connection has the candidates of lane 0.
  void add_connection(Instant now, SenderConnection& connection);
  void remove_connection(SenderConnection& connection);
  std::uint32_t get_width() const { return width_.get_value(); }

  const MemberList& get_member_list() const override { return list_; }
  void handle_member_list(Instant now, MemberList list) override;
  /// Returns, once, whether the candidates have changed, so that an endpoint may be unused.
  bool take_list_change() { return std::exchange(has_applied_list_, false); }

  /// Call it after the connections' `update_state`. Returns when it should next
  /// be called, which is `now` if the connections or the endpoints must be updated again.
  Instant update_state(Instant now, bool is_full_poll);

 private:
  /// Writes `list_` and the width to a durable outbox.
  void store_placement(Instant now);
  /// Fills `members_` and `member_endpoints_` from `list_`.
  void resolve_members();
  /// Returns whether `unlisted_endpoints_` has changed.
  bool update_unlisted_endpoints();
  /// Fills `rankings_`, and passes them to the connections and to `store_`.
  void rank_candidates(Instant now);
  void set_candidates(Instant now, std::size_t connection_index);
  /// Returns whether it has let a connection attach that had to wait.
  bool defer_attaches();
  /// Returns whether the width has changed.
  bool update_width(Instant now);
  Instant update_standby(Instant now);

  SenderContext& context_;
  EndpointTable& endpoints_;
  const GroupConfig& config_;
  GroupStore& store_;
  std::uint64_t sender_hash_;
  std::vector<SenderConnection*> connections_;
  MemberList list_;
  bool has_new_list_ = false;
  bool has_applied_list_ = false;
  /// The members of `list_` whose names and addresses are well-formed, and their endpoints.
  std::vector<GroupMember> members_;
  std::vector<ReceiverEndpoint*> member_endpoints_;
  std::vector<ReceiverEndpoint*> seed_endpoints_;
  /// The other endpoints that a connection still uses. They are the last candidates of all.
  std::vector<ReceiverEndpoint*> unlisted_endpoints_;
  LaneWidth width_;
  /// The offered load minus the counters of `connections_`, modulo 2^64.
  OfferedLoad load_offset_;
  /// The highest that the lanes' members have last reported.
  std::uint64_t link_capacity_ = UINT64_MAX;
  /// By slot.
  std::vector<Ranking> rankings_;
  bool are_attaches_deferred_ = false;
  StandbySession standby_;
  /// Since when no lane's member has had a session, or kNever.
  Instant outage_start_time_ = kNever;
  /// What the latest `update_state` returned.
  Instant deadline_;
};

}  // namespace pullwire
