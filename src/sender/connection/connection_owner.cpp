#include "sender/connection/connection_owner.hpp"

#include <fmt/core.h>

#include "sender/connection/connection_group.hpp"
#include "wire/priority.hpp"

namespace pullwire {
namespace {

enum class GroupRole : std::uint8_t {
  none,
  /// It takes the group's new messages.
  current,
  /// It belongs to the group, and takes no new messages.
  former,
  /// It has another owner since it was in the group.
  departed,
};

GroupRole find_group_role(const GroupConfig& config, const std::string& name,
                          const StoredConnection& stored) {
  if (std::ranges::count(list_keyed_names(config), name) != 0 ||
      name == make_urgent_lane_name(config.name)) {
    return GroupRole::current;
  }
  if (stored.record.group_name == config.name || is_claimed_by_group(config, name)) {
    return GroupRole::former;
  }
  return stored.record.find_former_group(config.name) != nullptr ? GroupRole::departed
                                                                 : GroupRole::none;
}

bool has_index(const StoredConnection& stored) {
  return stored.connection != nullptr && !stored.connection->is_report_only();
}

Error make_diagnostic_error(const GroupConfig& config, const std::string& name) {
  return {ErrorCode::invalid_argument,
          fmt::format("the diagnostic connection \"{}\" holds messages or outcomes of the group "
                      "\"{}\"; connect the group without it until they are acknowledged",
                      name, config.name)};
}

/// `source` is a StoredConnection or a FormerGroup of the connection `name`.
void add_last_tag(const std::string& name, const auto& source, GroupPlan& plan) {
  const bool is_normal = get_connection_priority(name) == Priority::normal;
  auto& last_tag = is_normal ? plan.last_stored_tag : plan.last_high_priority_tag;
  if (source.last_stored_tag >= last_tag) {
    last_tag = source.last_stored_tag;
    (is_normal ? plan.normal_passed_tag : plan.high_passed_tag) = source.passed_tag;
  }
}

/// Without increasing tags, an application finds its last tags in `Group::get_connections`. A
/// drained connection therefore keeps its index while no other has as high a tag.
void list_last_tag_holders(const std::map<std::string, StoredConnection>& connections,
                           const GroupConfig& config, GroupPlan& plan) {
  for (const Priority priority : {Priority::normal, Priority::high}) {
    std::optional<std::uint64_t> listed_tag;
    std::optional<std::uint64_t> drained_tag;
    std::string drained_name;
    for (const auto& [name, stored] : connections) {
      if (get_connection_priority(name) != priority) {
        continue;
      }
      if (find_group_role(config, name, stored) == GroupRole::current ||
          std::ranges::count(plan.former_names, name) != 0) {
        listed_tag = std::max(listed_tag, stored.last_stored_tag);
      } else if (std::ranges::count(plan.report_only_names, name) != 0 &&
                 stored.last_stored_tag > drained_tag) {
        drained_tag = stored.last_stored_tag;
        drained_name = name;
      }
    }
    if (drained_tag > listed_tag) {
      std::erase(plan.report_only_names, drained_name);
      plan.former_names.push_back(drained_name);
    }
  }
}

}  // namespace

StoredConnection describe_connection(const RecoveredConnection& recovered) {
  std::uint64_t completed_sequence = recovered.next_sequence;
  for (const IntervalSet* sequences : {&recovered.pending_messages, &recovered.cancellations}) {
    if (!sequences->empty()) {
      completed_sequence = std::min(completed_sequence, sequences->front().begin);
    }
  }
  return {.record = decode_group_record(AttachHistory::read_group_record(recovered.attach_state)),
          .last_stored_tag = recovered.last_stored_tag,
          .passed_tag = recovered.passed_tag,
          .store_id = recovered.receipt_store_id,
          .completed_sequence = completed_sequence,
          .has_entries = completed_sequence != recovered.next_sequence ||
                         !recovered.outcomes.empty() || !recovered.damaged_ranges.empty()};
}

StoredConnection describe_connection(SenderConnection& connection) {
  const MessageLedger& ledger = connection.get_ledger();
  return {.record = decode_group_record(connection.get_history().get_group_record()),
          .last_stored_tag = ledger.get_recovered_state().last_stored_tag,
          .passed_tag = ledger.get_recovered_passed_tag(),
          .store_id = ledger.get_store_id(),
          .completed_sequence = ledger.get_progress().completed_sequence,
          .connection = &connection};
}

bool is_claimed_by_group(const GroupConfig& config, const std::string& name) {
  // A plain connection that becomes a member leaves its urgent lane to the group.
  return name == make_urgent_lane_name(config.name) ||
         std::ranges::any_of(list_keyed_names(config), [&](const std::string& keyed_name) {
           return name == keyed_name || name == make_urgent_lane_name(keyed_name);
         });
}

Status check_not_draining(SenderConnection& connection) {
  if (!connection.is_removed()) {
    return {};
  }
  return Error{
      ErrorCode::invalid_argument,
      fmt::format("a connection named \"{}\" already exists, as a former connection of the "
                  "group \"{}\"; connect that group last, or let it drain in a start of its own",
                  connection.get_name(), connection.get_history().get_group_name())};
}

Result<GroupPlan> plan_group(const GroupConfig& config,
                             const std::map<std::string, StoredConnection>& connections,
                             bool has_increasing_tags) {
  GroupPlan plan;
  for (const auto& [name, stored] : connections) {
    const GroupRole role = find_group_role(config, name, stored);
    const FormerGroup* former_group = stored.record.find_former_group(config.name);
    if (stored.record.group_name == config.name && stored.record.lane_count != 0 &&
        stored.record.lane_count != config.lane_count) {
      return Error{
          ErrorCode::invalid_argument,
          fmt::format("lane_count is {}, but the outbox has the group \"{}\" with {} lanes; "
                      "a key must keep its lane, so use that value or a new outbox",
                      config.lane_count, config.name, stored.record.lane_count)};
    }
    if (former_group != nullptr) {
      add_last_tag(name, *former_group, plan);
    }
    const bool is_owned = role == GroupRole::current || role == GroupRole::former;
    const bool has_group_messages =
        former_group != nullptr && former_group->get_end_sequence() > stored.completed_sequence;
    if (has_index(stored)) {
      if (stored.connection->is_diagnostic() && (is_owned || has_group_messages)) {
        return make_diagnostic_error(config, name);
      }
      if (const Status status = check_not_draining(*stored.connection); is_owned && !status) {
        return status.error();
      }
      if (has_group_messages) {
        plan.departed_connections.push_back(stored.connection);
      }
      continue;
    }
    if (is_owned) {
      add_last_tag(name, stored, plan);
    }
    if (role == GroupRole::former) {
      // The outbox tells the ledgers of report-only connections apart only by their names.
      const bool needs_index = stored.has_entries || stored.connection != nullptr;
      (needs_index ? plan.former_names : plan.report_only_names).push_back(name);
    } else if (role == GroupRole::departed && has_group_messages) {
      // Its owner may never be connected again, and the group's keys wait for those messages.
      plan.former_names.push_back(name);
    }
  }
  if (!has_increasing_tags) {
    list_last_tag_holders(connections, config, plan);
  }
  return plan;
}

GroupRecord transfer_connection(SenderConnection& connection, const std::string& group_name) {
  const MessageLedger& ledger = connection.get_ledger();
  const SendProgress progress = ledger.get_progress();
  GroupRecord record = decode_group_record(connection.get_history().get_group_record());
  // A connection without keys of its own may have had any key.
  const KeyRoute total_route{{hash_name(connection.get_name())}, progress.next_sequence};
  if (ledger.get_priority() == Priority::high) {
    record.routes = {total_route};
  }
  if (record.group_name != group_name) {
    std::erase_if(record.former_groups,
                  [&](const FormerGroup& former) { return former.group_name == group_name; });
    if (!record.group_name.empty() && progress.next_sequence != 0) {
      record.former_groups.push_back({record.group_name, record.routes,
                                      ledger.get_recovered_state().last_stored_tag,
                                      ledger.get_recovered_passed_tag()});
    }
    record = {group_name, {total_route}, 0, std::move(record.former_groups)};
  }
  if (group_name.empty()) {
    record.routes.clear();
  }
  close_routes(record.routes, progress.next_sequence, progress.completed_sequence);
  for (FormerGroup& former : record.former_groups) {
    close_routes(former.routes, progress.next_sequence, progress.completed_sequence);
  }
  return record;
}

}  // namespace pullwire
