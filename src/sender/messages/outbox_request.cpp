#include "sender/messages/outbox_request.hpp"

namespace pullwire {
namespace {

OutboxResponse execute_operation(OutboxStore& store, const OutboxRequest& request) {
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

}  // namespace

OutboxResponse execute_request(OutboxStore& store, const OutboxRequest& request) {
  if (request.retention_update) {
    store.update_retention(*request.retention_update);
  }
  OutboxResponse response = execute_operation(store, request);
  response.retention_changes = store.take_retention_changes();
  return response;
}

}  // namespace pullwire
