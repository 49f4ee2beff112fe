// The one receipt store that all connections of a group use. See journal/group-store.md.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "pullwire/types.hpp"

namespace pullwire {

class ReceiverEndpoint;

/// A store cannot know what another one has applied, so a group keeps its store for as long as any
/// member may have it.
class GroupStore {
 public:
  /// Sets the receivers that must all refuse the id before it is given up.
  void set_members(const std::vector<ReceiverEndpoint*>& members);

  /// Returns the id that every attach must require. Without one, the next reply supplies it.
  const std::optional<UniqueId>& get_id() const { return id_; }

  /// Takes the id that the outbox has for one connection. Call it before the first attach. If the
  /// ids differ, as after a crash during a change of the store, the most frequent one counts. The
  /// ids of report-only connections come last, and count only if there is no other: release 0.2.0
  /// did not update them when the store changed.
  void add_recovered_id(const UniqueId& id, bool is_report_only);
  /// Returns whether a member that has accepted an attach with the store `id` may be used.
  bool accept_member(const ReceiverEndpoint& member, const UniqueId& id);
  /// A member has refused an attach because it lacks the store `required_id`.
  void record_mismatch(const ReceiverEndpoint& member, const std::optional<UniqueId>& required_id);

 private:
  std::set<const ReceiverEndpoint*> members_;
  std::optional<UniqueId> id_;
  std::vector<UniqueId> recovered_ids_;
  bool ignores_report_only_ids_ = false;
  /// The members that have refused `id_` in this round. A round ends when all have.
  std::set<const ReceiverEndpoint*> refusing_members_;
  /// A refusal of the first round may be old, and its member repaired since.
  bool is_second_round_ = false;
};

}  // namespace pullwire
