// Statistics snapshots and metrics in the C ABI.
#include <deque>

#include "c_api/conversions.hpp"
#include "runtime/metrics_collector.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the C header names this type.
struct pullwire_metrics {
  pullwire::MetricsCollector collector;
};

namespace pullwire::c_api {
namespace {

constexpr std::size_t kDefaultMaxPeers = 1000;

/// The C form of a list of connections, whose strings it borrows. Deques keep their elements'
/// addresses.
class ConnectionList {
 public:
  explicit ConnectionList(const std::vector<ConnectionStatistics>& connections) {
    for (const ConnectionStatistics& connection : connections) {
      add_connection(connection);
    }
  }

  const pullwire_connection_statistics* const* data() const { return pointers_.data(); }
  std::size_t size() const { return pointers_.size(); }

 private:
  void add_connection(const ConnectionStatistics& source) {
    auto& path_pointers = path_pointers_.emplace_back();
    for (const PathStatistics& path : source.paths) {
      paths_.push_back({.index = path.index,
                        .remote_address = path.remote_address.c_str(),
                        .usable = path.usable,
                        .round_trip_time = path.round_trip_time.count(),
                        .rate = path.rate,
                        .mtu = path.mtu,
                        .packets = path.packets,
                        .bytes = path.bytes,
                        .lost_packets = path.lost_packets,
                        .uplink = path.uplink.c_str(),
                        .tcp = path.tcp});
      path_pointers.push_back(&paths_.back());
    }
    connections_.push_back({.peer_name = source.peer_name.c_str(),
                            .connected = source.connected,
                            .limiter = static_cast<pullwire_limiter>(source.limiter),
                            .oldest_unconfirmed_age = source.oldest_unconfirmed_age.count(),
                            .buffered_bytes = source.buffered_bytes,
                            .pending_messages = source.pending_messages,
                            .delivered_messages = source.delivered_messages,
                            .rejected_messages = source.rejected_messages,
                            .delivered_bytes = source.delivered_bytes,
                            .reconnects = source.reconnects,
                            .paths = path_pointers.data(),
                            .path_count = path_pointers.size(),
                            .pending_bytes = source.pending_bytes,
                            .oldest_queued_age = source.oldest_queued_age.count(),
                            .receiver_name = source.receiver_name.c_str()});
    pointers_.push_back(&connections_.back());
  }

  std::deque<pullwire_path_statistics> paths_;
  std::deque<std::vector<const pullwire_path_statistics*>> path_pointers_;
  std::deque<pullwire_connection_statistics> connections_;
  std::vector<const pullwire_connection_statistics*> pointers_;
};

template <typename Statistics, typename Source>
struct Snapshot : Statistics {
  Snapshot(const Statistics& totals, Source&& statistics)
      : Statistics(totals), source(std::move(statistics)), list(source.connections) {
    this->connections = list.data();
    this->listed_connection_count = list.size();
  }

  Source source;
  ConnectionList list;
};
using SenderSnapshot = Snapshot<pullwire_sender_statistics, SenderStatistics>;
using ReceiverSnapshot = Snapshot<pullwire_receiver_statistics, ReceiverStatistics>;

template <typename SnapshotType>
pullwire_status format_snapshot(pullwire_metrics* metrics, const SnapshotType* snapshot,
                                pullwire_text_callback callback, void* context) {
  return call_guarded([&] {
    check_not_null(reinterpret_cast<const void*>(callback), "callback");
    const std::string text =
        format_metrics(dereference(metrics, "metrics")
                           .collector.collect_families(dereference(snapshot, "statistics").source));
    callback(context, text.c_str(), text.size());
  });
}

pullwire_health_statistics export_health(const HealthStatistics& health) {
  return {health.certificate_expiry_time, health.storage_failing, health.storage_faults,
          health.failing_deliveries};
}

}  // namespace

pullwire_sender_statistics* export_statistics(SenderStatistics statistics) {
  return new SenderSnapshot({.packets_sent = statistics.packets_sent,
                             .packets_received = statistics.packets_received,
                             .invalid_packets = statistics.invalid_packets,
                             .retransmitted_bytes = statistics.retransmitted_bytes,
                             .health = export_health(statistics.health)},
                            std::move(statistics));
}

pullwire_receiver_statistics* export_statistics(ReceiverStatistics statistics) {
  const CreditStatistics& credit = statistics.credit;
  return new ReceiverSnapshot(
      {.packets_received = statistics.packets_received,
       .packets_sent = statistics.packets_sent,
       .invalid_packets = statistics.invalid_packets,
       .trimmed_packets = statistics.trimmed_packets,
       .socket_drops = statistics.socket_drops,
       .revocations = statistics.revocations,
       .handshakes = statistics.handshakes,
       .failed_handshakes = statistics.failed_handshakes,
       .consumed_messages = statistics.consumed_messages,
       .rejected_messages = statistics.rejected_messages,
       .connection_count = statistics.connection_count,
       .unconsumed_bytes = statistics.unconsumed_bytes,
       .peak_unconsumed_bytes = statistics.peak_unconsumed_bytes,
       .memory_budget = statistics.memory_budget,
       .link_estimate = statistics.link_estimate,
       .credit = {credit.granted, credit.arrived, credit.lost, credit.written_off, credit.expired,
                  credit.outstanding, credit.late},
       .health = export_health(statistics.health),
       .unacknowledged_reports = statistics.unacknowledged_reports,
       .unscheduled_bytes = statistics.unscheduled_bytes,
       .lost_unscheduled_bytes = statistics.lost_unscheduled_bytes,
       .ingress_rule_failures = statistics.ingress_rule_failures},
      std::move(statistics));
}

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

void pullwire_sender_statistics_free(pullwire_sender_statistics* statistics) {
  delete static_cast<SenderSnapshot*>(statistics);
}

void pullwire_receiver_statistics_free(pullwire_receiver_statistics* statistics) {
  delete static_cast<ReceiverSnapshot*>(statistics);
}

pullwire_status pullwire_metrics_open(size_t max_peers, pullwire_metrics** metrics) {
  return call_guarded([&] {
    pullwire_metrics*& output = dereference(metrics, "metrics");
    output = new pullwire_metrics{MetricsCollector(max_peers == 0 ? kDefaultMaxPeers : max_peers)};
  });
}

pullwire_status pullwire_metrics_format_sender(pullwire_metrics* metrics,
                                               const pullwire_sender_statistics* statistics,
                                               pullwire_text_callback callback, void* context) {
  return format_snapshot(metrics, static_cast<const SenderSnapshot*>(statistics), callback,
                         context);
}

pullwire_status pullwire_metrics_format_receiver(pullwire_metrics* metrics,
                                                 const pullwire_receiver_statistics* statistics,
                                                 pullwire_text_callback callback, void* context) {
  return format_snapshot(metrics, static_cast<const ReceiverSnapshot*>(statistics), callback,
                         context);
}

void pullwire_metrics_free(pullwire_metrics* metrics) {
  delete metrics;
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace pullwire::c_api
