// What the sender's core asks of its outbox, and the thread that owns the disk answers.
#pragma once

#include <set>

#include "store/outbox/outbox_store.hpp"

namespace pullwire {

/// A commit, unless `read` or `is_repair` is set.
struct OutboxRequest {
  std::span<const OutboxRecord> records;
  std::optional<OutboxRead> read;
  bool is_repair = false;
  /// The connections whose backlogs are measured after the commit.
  std::set<std::string> measured_names;
  /// Precedes a request of any kind. Empty without a retention.
  std::optional<RetentionUpdate> retention_update;
};

struct OutboxResponse {
  Status status;
  OutboxReadResult read_result;
  /// After a commit that succeeded, for the names of its records.
  OutboxUsage usage;
  /// After a commit that failed: whether a crash may leave it on the disk.
  bool may_be_stored = false;
  /// For each of `OutboxRequest::measured_names`.
  std::map<std::string, StoredBacklog> backlogs;
  RetentionSummaries retention_changes;
};

/// Blocks on the disk.
OutboxResponse execute_request(OutboxStore& store, const OutboxRequest& request);

}  // namespace pullwire
