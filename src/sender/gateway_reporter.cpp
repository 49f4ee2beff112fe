#include "sender/gateway_reporter.hpp"

#include "pullwire/c/common.h"
#include "sender/messages/outbox_scheduler.hpp"

namespace pullwire {
namespace {

/// A promotion counts only once the store has accepted an attach, and so has recorded the losses.
std::uint64_t get_followed_generation(const ConnectionGeneration& generation) {
  return generation.unreplayed_sequences.empty() ? generation.value : 0;
}

/// Sums the replay state of connections into a report.
class ReplayTotals {
 public:
  ReplayTotals(const SenderContext& context, Instant now, GatewayReport& report)
      : retention_(context.retention),
        current_time_(context.outbox_clock.get_retention_time(now)),
        report_(report) {}

  void add_connection(const std::string& name, const ConnectionGeneration& generation,
                      const IntervalSet& replayed_sequences) {
    ConnectionStatistics statistics;
    retention_.add_statistics(name, current_time_, statistics);
    report_.retained_message_count += statistics.retained_messages;
    report_.retained_byte_count += statistics.retained_bytes;
    report_.replay_message_count += replayed_sequences.count_values();
    if (std::exchange(is_empty_, false)) {
      report_.replay_window = Duration::max();
      report_.store_generation = UINT64_MAX;
    }
    report_.replay_window = std::min(report_.replay_window, statistics.replay_window);
    report_.store_generation =
        std::min(report_.store_generation, get_followed_generation(generation));
  }

 private:
  const RetentionTracker& retention_;
  std::uint64_t current_time_;
  GatewayReport& report_;
  bool is_empty_ = true;
};

/// An operator waits for these changes, so they are sent at once.
bool has_replay_progress(const GatewayReport& sent, const GatewayReport& current) {
  return current.store_generation > sent.store_generation ||
         (current.replay_message_count == 0 && sent.replay_message_count != 0);
}

}  // namespace

bool GatewayReporter::detect_replay_progress(Connections connections) {
  std::uint64_t checksum = 0;
  for (const auto& connection : connections) {
    checksum += 2 * get_followed_generation(connection->get_history().get_generation()) +
                (connection->get_ledger().get_replay().get_sequences().empty() ? 0 : 1);
  }
  return std::exchange(replay_checksum_, checksum) != checksum;
}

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
  ReplayTotals replay_totals(context_, now, report);
  for (const auto& [name, unconnected] : outbox_.get_unconnected()) {
    if (may_use_store(unconnected.receipt_store_id) &&
        (!unconnected.retention.sequences.empty() || !unconnected.replayed_messages.empty())) {
      replay_totals.add_connection(name, AttachHistory::read_generation(unconnected.attach_state),
                                   unconnected.replayed_messages);
    }
  }
  for (const auto& connection : connections) {
    const MessageLedger& ledger = connection->get_ledger();
    if (may_use_store(ledger.get_store_id()) ||
        (!group_name.empty() && connection->get_history().get_group_name() == group_name)) {
      add_backlog(ledger.get_backlog_meter().make_report(now));
      report.last_stored_tag = std::max(report.last_stored_tag, ledger.get_last_stored_tag());
      // A connection that has never attached has no receipts that a store could lack.
      if (ledger.get_store_id()) {
        replay_totals.add_connection(ledger.get_name(), connection->get_history().get_generation(),
                                     connection->get_ledger().get_replay().get_sequences());
      }
    }
  }
  return report;
}

void GatewayReporter::queue_reports(Instant now, Connections connections, bool is_final) {
  if (is_final) {
    stores_.clear();
  }
  if (detect_replay_progress(connections)) {
    for (auto& [store_id, store] : stores_) {
      store.may_have_replay_progress = true;
    }
  }
  for (const auto& connection : connections) {
    const AttachReply* reply = connection->find_applied_reply();
    if (reply == nullptr || !reply->accepts_reports) {
      continue;
    }
    StoreState& store = stores_[reply->store_id];
    if (!std::exchange(store.may_have_replay_progress, false) && now < store.check_time) {
      continue;
    }
    GatewayReport report = make_report(now, connections, *connection);
    if (now < store.check_time && !has_replay_progress(store.sent_report, report)) {
      continue;
    }
    store.check_time = now + kGatewayReportInterval;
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
