// Decides which group owns each stored connection, and what a change of the owner carries over.
// See journal/connection-owners.md.
#pragma once

#include <map>

#include "sender/connection/group_routing.hpp"
#include "sender/connection/sender_connection.hpp"

namespace pullwire {

/// The present state of one connection name, whether it is open or only in the outbox.
struct StoredConnection {
  GroupRecord record;
  std::optional<std::uint64_t> last_stored_tag;
  std::optional<std::uint64_t> passed_tag;
  std::optional<UniqueId> store_id;
  /// Every message below this has an outcome.
  std::uint64_t completed_sequence = 0;
  /// Whether the application has something to get from it, besides a rollback report.
  bool has_entries = false;
  /// Null unless it is open.
  SenderConnection* connection = nullptr;
};

StoredConnection describe_connection(const RecoveredConnection& recovered);
StoredConnection describe_connection(SenderConnection& connection);

/// How a group uses the stored connections besides those that take its keys, and its urgent lane.
struct GroupPlan {
  /// These get connection indexes.
  std::vector<std::string> former_names;
  std::vector<std::string> report_only_names;
  /// These are open under another owner, and have messages of the group without outcomes.
  std::vector<SenderConnection*> departed_connections;
  /// Of all messages that the group's present and former connections have stored for it.
  std::optional<std::uint64_t> last_stored_tag;
  std::optional<std::uint64_t> last_high_priority_tag;
  /// The StoredPassedTag of the connection that has each of those.
  std::optional<std::uint64_t> normal_passed_tag;
  std::optional<std::uint64_t> high_passed_tag;
};

/// Returns whether a group with `config` takes the connection `name` from any earlier owner.
bool is_claimed_by_group(const GroupConfig& config, const std::string& name);

/// Returns an error if `connection` is open as a former connection of a group, which keeps it until
/// the sender closes.
Status check_not_draining(SenderConnection& connection);

/// Returns an error if the group could not keep its keys in order.
Result<GroupPlan> plan_group(const GroupConfig& config,
                             const std::map<std::string, StoredConnection>& connections,
                             bool has_increasing_tags);

/// Returns the record of a connection that has just been opened for the group `group_name`, or
/// directly if that is empty. An earlier group keeps its routes and its last tag in it.
GroupRecord transfer_connection(SenderConnection& connection, const std::string& group_name);

}  // namespace pullwire
