// Flags resubmissions across the connections among which an application spreads its tags.
#pragma once

#include "sender/connection/revert_guard.hpp"

namespace pullwire {

/// A resubmission may take another connection than its original. The connections therefore share
/// their highest tag ceiling, and transmit only once all have had a first reply. After a timeout,
/// those with a reply transmit and flag every message. RevertGuard does the same for later
/// attaches.
class TagCeilingGroup {
 public:
  explicit TagCeilingGroup(const SenderContext& context) : revert_guard_(context) {}

  /// Takes a connection that has not attached yet.
  void add_connection(SenderConnection& connection);
  /// Takes a report-only connection that may have belonged to the group. The group waits for its
  /// first reply, and flags the tags that the outbox lacks of it.
  void add_possible_connection(SenderConnection& connection);
  /// Takes the highest such tag of a connection that is not open. Call it when a first reply
  /// arrives.
  void add_missing_tag(std::optional<std::uint64_t> tag) {
    missing_tag_ = std::max(missing_tag_, tag);
  }
  void remove_connection(const SenderConnection& connection);

  /// Call it after the connections' `update_state`. Returns when it should next be called, which
  /// is `now` if they must be updated again.
  Instant update_state(Instant now, bool is_full_poll);

 private:
  Instant check_first_replies(Instant now);
  /// A later attach raises the ceiling of its connection if the sender's memory was reverted.
  void share_ceiling(Instant now);
  bool has_all_replies() const {
    return reply_count_ == connections_.size() + possible_connections_.size();
  }
  std::optional<std::uint64_t> find_ceiling() const;

  std::vector<SenderConnection*> connections_;
  std::vector<SenderConnection*> possible_connections_;
  std::optional<std::uint64_t> missing_tag_;
  /// How many connections had a first reply at the last update, and until when they wait for the
  /// others.
  std::size_t reply_count_ = 0;
  Instant hold_deadline_ = kNever;
  bool is_holding_ = true;
  RevertGuard revert_guard_;
};

}  // namespace pullwire
