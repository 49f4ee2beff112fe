#include "sender/gateway_reporter.hpp"

#include "pullwire/c/common.h"
#include "sender/messages/outbox_scheduler.hpp"

namespace pullwire {

GatewayReport GatewayReporter::make_report(Instant now, Connections connections,
                                           SenderConnection& carrier) const {
  GatewayReport report{.version = pullwire_version(),
                       .certificate_expiry_time = static_cast<std::uint64_t>(
                           std::max<std::int64_t>(read_certificate_expiry_(), 0))};
  const std::string& group_name = carrier.get_history().get_group_name();
  // A connection that has never attached has no store id, and counts for every store.
  const auto may_use_store = [&](const std::optional<UniqueId>& store_id) {
    return !store_id || store_id == carrier.get_ledger().get_store_id();
  };
  const auto add_backlog = [&](const BacklogReport& backlog) {
    report.pending_message_count += backlog.message_count;
    report.pending_byte_count += backlog.byte_count;
    report.oldest_age = std::max(report.oldest_age, backlog.oldest_age);
  };
  for (const ConnectionStatistics& unconnected : outbox_.list_unconnected_names(now)) {
    if (may_use_store(outbox_.get_unconnected().at(unconnected.peer_name).receipt_store_id)) {
      add_backlog({.message_count = unconnected.pending_messages,
                   .byte_count = unconnected.pending_bytes,
                   .oldest_age = unconnected.oldest_unconfirmed_age});
    }
  }
  // These include the drained connections of a group's former members.
  for (const auto& [name, unconnected] : outbox_.get_unconnected()) {
    if (may_use_store(unconnected.receipt_store_id)) {
      report.last_stored_tag = std::max(report.last_stored_tag, unconnected.last_stored_tag);
    }
  }
  for (const auto& connection : connections) {
    const MessageLedger& ledger = connection->get_ledger();
    if (may_use_store(ledger.get_store_id()) ||
        (!group_name.empty() && connection->get_history().get_group_name() == group_name)) {
      add_backlog(ledger.get_backlog_meter().make_report(now));
      report.last_stored_tag = std::max(report.last_stored_tag, ledger.get_last_stored_tag());
    }
  }
  return report;
}

void GatewayReporter::queue_reports(Instant now, Connections connections, bool is_final) {
  if (is_final) {
    stores_.clear();
  }
  for (const auto& connection : connections) {
    const AttachReply* reply = connection->find_applied_reply();
    if (reply == nullptr || !reply->accepts_reports) {
      continue;
    }
    StoreState& store = stores_[reply->store_id];
    if (now < store.check_time) {
      continue;
    }
    store.check_time = now + kGatewayReportInterval;
    GatewayReport report = make_report(now, connections, *connection);
    report.is_final = is_final;
    if (report != store.sent_report || now >= store.repeat_time) {
      connection->find_attachment()->queue_report(now, encode_gateway_report(report));
      store.sent_report = std::move(report);
      store.repeat_time = now + kIdleGatewayReportInterval;
    }
    store.check_time = std::min(store.check_time, store.repeat_time);
  }
  // A receiver can name another store in each reply. An entry that has expired is like a new one.
  std::erase_if(stores_, [now](const auto& entry) { return now >= entry.second.repeat_time; });
}

}  // namespace pullwire
