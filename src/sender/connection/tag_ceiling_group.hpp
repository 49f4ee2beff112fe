// What the connections of a group, or a connection and its urgent lane, have in common: the tag
// ceiling that flags resubmissions, and being superseded by another copy of the outbox.
#pragma once

#include "sender/connection/revert_guard.hpp"

namespace pullwire {

/// A resubmission may take another connection than its original. The connections therefore share
/// their highest tag ceiling, and transmit only once all have had a first reply. After a timeout,
/// those with a reply transmit and flag every message. RevertGuard does the same for later
/// attaches.
///
/// Two running copies must not split the connections. While a receiver refuses one of them, none
/// transmits, and those that follow it in a fixed order yield. The copy with the first gets all.
class TagCeilingGroup {
 public:
  explicit TagCeilingGroup(const SenderContext& context) : revert_guard_(context) {}

  /// Takes a connection that has not attached yet.
  void add_connection(SenderConnection& connection);
  /// Takes a connection of another owner that may have belonged to the group. The group waits for
  /// its first reply, and flags the tags that the outbox lacks of it.
  void add_possible_connection(SenderConnection& connection);
  /// Takes a tag that an earlier start has used. Call it before or with a first reply.
  void raise_ceiling(std::optional<std::uint64_t> tag) {
    // An application that uses no tags has 0 in all messages.
    ceiling_ = tag > 0U ? std::max(ceiling_, tag) : ceiling_;
  }
  /// Keeps its ceiling. Returns whether it had `connection`.
  bool remove_connection(SenderConnection& connection);

  /// Call it after the connections' `update_state`. Returns when it should next be called, which
  /// is `now` if they must be updated again.
  Instant update_state(Instant now, bool is_full_poll);

 private:
  bool flags_resubmissions() const {
    return connections_.front()->get_history().flags_resubmissions();
  }
  /// Returns whether it has changed a ContestRole.
  bool update_contest_roles();
  /// Gives the connections that have yielded a whole kMaxTagHoldTime to attach again.
  void restart_holds(Instant now);
  Instant check_first_replies(Instant now);
  /// A later attach raises the ceiling of its connection if the sender's memory was reverted.
  void share_ceiling(Instant now);
  bool has_all_replies() const {
    return reply_count_ == connections_.size() + possible_connections_.size();
  }
  void update_ceiling();

  std::vector<SenderConnection*> connections_;
  std::vector<SenderConnection*> possible_connections_;
  std::optional<std::uint64_t> ceiling_;
  /// How many connections had a first reply at the last update, and until when they wait for the
  /// others.
  std::size_t reply_count_ = 0;
  Instant hold_deadline_ = kNever;
  bool is_holding_ = true;
  bool is_superseded_ = false;
  /// Whether the hold has ended without all first replies, until they have come.
  bool flags_all_tags_ = false;
  RevertGuard revert_guard_;
};

}  // namespace pullwire
