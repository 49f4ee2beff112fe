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
};

/// Blocks on the disk.
inline OutboxResponse execute_request(OutboxStore& store, const OutboxRequest& request) {
  if (request.is_repair) {
    return {store.repair_journal()};
  }
  if (request.read) {
    Result<OutboxReadResult> result = store.read_messages(*request.read);
    return result ? OutboxResponse{.read_result = std::move(*result)}
                  : OutboxResponse{result.error()};
  }
  OutboxResponse response{.status = store.commit_records(request.records),
                          .may_be_stored = store.may_hold_failed_commit()};
  for (const OutboxRecord& record : request.records) {
    if (const auto [entry, is_new] = response.usage.try_emplace(record.connection_name); is_new) {
      entry->second = store.get_usage(record.connection_name);
    }
  }
  for (const std::string& name : request.measured_names) {
    response.backlogs[name] = store.measure_backlog(name);
  }
  return response;
}

}  // namespace pullwire
