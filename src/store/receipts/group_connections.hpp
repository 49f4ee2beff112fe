// Which connections of a sender the outbox of a group must compare. See journal/removed-members.md.
#pragma once

#include "store/receipts/row_cache.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// An outbox compares its own connections. An unnamed outbox also compares those of another unnamed
/// one, which may be its lost past: at every start if the two have a common member, and otherwise
/// only the connections that the store had before its own, until it has reported them. A named
/// outbox does so while `may_follow_unnamed_outbox` holds.
struct GroupConnections {
  /// See AttachReply::group_connections.
  std::vector<std::string> names;
  /// `ConnectionRow::creation_index` for a row that the attach creates, or moves into its group.
  std::uint64_t creation_index = 1;
  /// Whether the attach ignores the streams and tags of other outboxes.
  bool ignores_other_outboxes = false;
  /// The highest tag that the connections which have left the group had until then.
  std::optional<std::uint64_t> max_former_tag;
};

/// Returns whether the connection of a named directory outbox may not have been compared with the
/// sender's unnamed outboxes yet, one of which may be its lost past. `stored` is its row, or null.
bool may_follow_unnamed_outbox(const AttachOperation& operation, const ConnectionRow* stored);
/// Returns `key` with the name of an arbitrary unnamed outbox, for the rows that those share.
ConnectionKey make_unnamed_key(ConnectionKey key);

/// Returns the rows for `find_group_connections`, or nothing if the attach needs none.
std::vector<RowRange> make_group_ranges(const AttachOperation& operation,
                                        const ConnectionRow* stored);
GroupConnections find_group_connections(const AttachOperation& operation,
                                        const ConnectionRow* stored,
                                        std::span<const StoredRow> rows);

/// For the first attach of a connection outside a group, returns the ranges that have a row if the
/// store knows its urgent lane. A restored or empty outbox may not.
std::vector<RowRange> make_urgent_lane_ranges(const AttachOperation& operation,
                                              const ConnectionRow* stored);

/// Records in `row` that its connection has left `group`. Tags of 0 need no record.
void record_former_group(const FormerGroupTag& group, ConnectionRow& row);

/// For any later attach, returns the key of the urgent lane of its connection or group. A sender
/// whose memory was reverted may not know that it has opened that lane.
std::optional<ConnectionKey> make_urgent_lane_key(const AttachOperation& operation);

/// Returns `ConnectionRow::has_reported_behind` after the attach of `request`.
bool has_reported_behind(const AttachRequest& request, const ConnectionRow* stored);

}  // namespace pullwire
