#include "store/receipts/group_connections.hpp"

#include <algorithm>
#include <set>

#include "wire/priority.hpp"

namespace pullwire {
namespace {

/// A connection that may belong to the group, or has left it.
struct GroupRow {
  ConnectionKey key;
  /// False for a row of release 0.2.0, and for one that only a report-only connection has attached.
  bool is_member = false;
  std::uint64_t creation_index = 0;
  bool has_left = false;
  std::optional<std::uint64_t> max_former_tag;
};

std::vector<GroupRow> decode_group_rows(const AttachOperation& operation,
                                        std::span<const StoredRow> rows) {
  const std::string& group_name = operation.request.group_name;
  // A plain connection that becomes a member leaves its urgent lane to the group.
  const std::string lane_name = make_urgent_lane_name(operation.key.connection_name);
  std::vector<GroupRow> group_rows;
  for (const StoredRow& stored : rows) {
    const RowContent content = decode_row(stored.key, stored).value_or(RowContent());
    const auto* row = std::get_if<ConnectionRow>(&content);
    if (row == nullptr) {
      continue;
    }
    ConnectionKey key = decode_connection_key(stored.key);
    const auto former =
        std::ranges::find(row->former_groups, group_name, &FormerGroupTag::group_name);
    const auto max_former_tag =
        former != row->former_groups.end() ? std::optional(former->max_tag) : std::nullopt;
    const bool has_left =
        row->group_name.value_or(group_name) != group_name && key.connection_name != lane_name;
    if (!has_left || max_former_tag) {
      group_rows.push_back({std::move(key), row->group_name == group_name, row->creation_index,
                            has_left, max_former_tag});
    }
  }
  return group_rows;
}

/// Returns the name of the outbox of `operation`, and of those that have a common member with it.
std::set<std::string> list_related_outboxes(const AttachOperation& operation,
                                            std::span<const GroupRow> rows) {
  std::set<std::string> member_names;
  if (!operation.request.is_group_assumed) {
    member_names.insert(operation.key.connection_name);
  }
  for (const GroupRow& row : rows) {
    if (row.is_member && row.key.outbox_name == operation.key.outbox_name) {
      member_names.insert(row.key.connection_name);
    }
  }
  std::set<std::string> outbox_names{operation.key.outbox_name};
  for (const GroupRow& row : rows) {
    if (row.is_member && member_names.contains(row.key.connection_name)) {
      outbox_names.insert(row.key.outbox_name);
    }
  }
  return outbox_names;
}

}  // namespace

bool may_follow_unnamed_outbox(const AttachOperation& operation, const ConnectionRow* stored) {
  // An outbox syncs a reply's token together with its report.
  return !operation.key.outbox_name.starts_with(kUnnamedOutboxPrefix) &&
         operation.request.has_durable_outbox && !operation.request.is_diagnostic &&
         (stored == nullptr || (operation.request.is_first_attach &&
                                operation.request.owner_token != stored->ownership.owner_token));
}

ConnectionKey make_unnamed_key(ConnectionKey key) {
  key.outbox_name = kUnnamedOutboxPrefix + to_string(UniqueId());
  return key;
}

std::vector<RowRange> make_group_ranges(const AttachOperation& operation,
                                        const ConnectionRow* stored) {
  const AttachRequest& request = operation.request;
  const bool is_unnamed = operation.key.outbox_name.starts_with(kUnnamedOutboxPrefix);
  const bool needs_rows =
      request.is_first_attach || (is_unnamed && (stored == nullptr || request.is_group_assumed));
  std::vector<RowRange> ranges;
  if (!needs_rows || request.is_diagnostic || request.group_name.empty()) {
    return ranges;
  }
  if (!is_unnamed) {
    ranges.push_back(make_prefix_range(make_outbox_prefix(operation.key), INT32_MAX));
  }
  if (is_unnamed || may_follow_unnamed_outbox(operation, stored)) {
    ranges.push_back(
        make_prefix_range(make_unnamed_prefix(make_unnamed_key(operation.key)), INT32_MAX));
  }
  return ranges;
}

GroupConnections find_group_connections(const AttachOperation& operation,
                                        const ConnectionRow* stored,
                                        std::span<const StoredRow> rows) {
  const AttachRequest& request = operation.request;
  const std::vector<GroupRow> group_rows = decode_group_rows(operation, rows);
  const std::set<std::string> related_outboxes = list_related_outboxes(operation, group_rows);
  GroupConnections result{.ignores_other_outboxes =
                              request.is_group_assumed && has_reported_behind(request, stored)};
  std::uint64_t first_own_index = UINT64_MAX;
  for (const GroupRow& row : group_rows) {
    result.creation_index = std::max(result.creation_index, row.creation_index + 1);
    // A row without a group name has an index only if some group has assumed it.
    if (row.key.outbox_name == operation.key.outbox_name &&
        (row.is_member || (!row.has_left && row.creation_index == 0))) {
      first_own_index = std::min(first_own_index, row.creation_index);
    }
  }
  result.ignores_other_outboxes &= operation.key.outbox_name.starts_with(kUnnamedOutboxPrefix);
  for (const auto& [key, is_member, creation_index, has_left, max_former_tag] : group_rows) {
    const bool is_related = related_outboxes.contains(key.outbox_name);
    if (is_related && is_member && key.connection_name == operation.key.connection_name) {
      result.ignores_other_outboxes = false;
    }
    if (!request.is_first_attach) {
      continue;
    }
    result.max_former_tag = std::max(result.max_former_tag, max_former_tag);
    // A named outbox reads other outboxes' rows only once, and its own indexes may not count them.
    const bool is_compared =
        is_related || creation_index < first_own_index ||
        !operation.key.outbox_name.starts_with(kUnnamedOutboxPrefix) ||
        key.connection_name == make_urgent_lane_name(operation.key.connection_name);
    if (!has_left && is_compared && result.names.size() < kMaxGroupConnectionCount &&
        std::ranges::count(result.names, key.connection_name) == 0) {
      result.names.push_back(key.connection_name);
    }
  }
  return result;
}

std::vector<RowRange> make_urgent_lane_ranges(const AttachOperation& operation,
                                              const ConnectionRow* stored) {
  const AttachRequest& request = operation.request;
  ConnectionKey key = operation.key;
  if (!request.is_first_attach || request.is_diagnostic || !request.group_name.empty() ||
      get_connection_priority(key.connection_name) == Priority::high) {
    return {};
  }
  key.connection_name = make_urgent_lane_name(key.connection_name);
  std::vector<ConnectionKey> keys{key};
  // A group does not compare the urgent lane of a former member that it only keeps attached.
  const bool has_left_group = request.has_durable_outbox && stored != nullptr &&
                              !stored->group_name.value_or("").empty() &&
                              !key.outbox_name.starts_with(kUnnamedOutboxPrefix);
  if (has_left_group || may_follow_unnamed_outbox(operation, stored)) {
    keys.push_back(make_unnamed_key(key));
  }
  std::vector<RowRange> ranges;
  for (const ConnectionKey& lane_key : keys) {
    // A purge of its streams leaves its tags.
    ranges.push_back(make_prefix_range(make_index_prefix(lane_key), 1));
    ranges.push_back(make_prefix_range(make_tag_key(lane_key), 1));
  }
  return ranges;
}

void record_former_group(const FormerGroupTag& group, ConnectionRow& row) {
  const auto found =
      std::ranges::find(row.former_groups, group.group_name, &FormerGroupTag::group_name);
  if (found != row.former_groups.end()) {
    found->max_tag = std::max(found->max_tag, group.max_tag);
  } else if (group.max_tag != 0) {
    if (row.former_groups.size() >= kMaxFormerGroupCount) {
      row.former_groups.erase(row.former_groups.begin());
    }
    row.former_groups.push_back(group);
  }
}

std::optional<ConnectionKey> make_urgent_lane_key(const AttachOperation& operation) {
  const AttachRequest& request = operation.request;
  ConnectionKey key = operation.key;
  if (request.is_first_attach || request.is_diagnostic ||
      get_connection_priority(key.connection_name) == Priority::high) {
    return std::nullopt;
  }
  key.connection_name =
      make_urgent_lane_name(request.group_name.empty() ? key.connection_name : request.group_name);
  return key;
}

bool has_reported_behind(const AttachRequest& request, const ConnectionRow* stored) {
  // The token shows that the report follows from a reply of this history of the store.
  return stored != nullptr &&
         (stored->has_reported_behind ||
          (request.outbox_behind && request.owner_token == stored->ownership.owner_token));
}

}  // namespace pullwire
