#include "runtime/metrics_collector.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "runtime/metric_family_builder.hpp"

namespace pullwire {
namespace {

using Peers = std::map<std::string, ConnectionStatistics>;

/// No certificate can have this name.
constexpr const char* kOtherPeers = "(other)";
/// A listed name that is absent for this long frees its series for another.
constexpr Duration kListingTimeout = 1h;
/// An unlisted peer gets series while its oldest message has this age, as the example alerts need.
constexpr Duration kLateAge = 5s;
/// There are this many listed names for each such peer.
constexpr std::size_t kListedPeersPerLatePeer = 10;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

void add_health(const HealthStatistics& source, FamilyBuilder& builder) {
  builder.add_series("certificate_expiry_timestamp_seconds",
                     "The first expiry in the local certificate chain.",
                     source.certificate_expiry_time);
  builder.add_series("storage_failing", "1 while a storage request fails or hangs.",
                     source.storage_failing);
  builder.add_series("storage_faults_total", "Storage failures, hangs and reports of damage.",
                     source.storage_faults);
}

void add_totals(const SenderStatistics& source, FamilyBuilder& builder) {
  builder.add_series("packets_sent_total", "Datagrams sent.", source.packets_sent);
  builder.add_series("packets_received_total", "Datagrams received.", source.packets_received);
  builder.add_series("invalid_packets_total", "Datagrams discarded as malformed or not authentic.",
                     source.invalid_packets);
  builder.add_series("retransmitted_bytes_total", "Payload sent again.",
                     source.retransmitted_bytes);
}

void add_totals(const ReceiverStatistics& source, FamilyBuilder& builder) {
  const std::initializer_list<std::tuple<const char*, const char*, std::uint64_t>> totals = {
      {"packets_sent_total", "Datagrams sent.", source.packets_sent},
      {"packets_received_total", "Datagrams received.", source.packets_received},
      {"invalid_packets_total", "Datagrams discarded as malformed or not authentic.",
       source.invalid_packets},
      {"trimmed_packets_total", "Datagrams whose payload was dropped and pulled again.",
       source.trimmed_packets},
      {"socket_drops_total", "Overflows of the socket receive buffers.", source.socket_drops},
      {"revocations_total", "Memory reservations taken back from senders.", source.revocations},
      {"handshakes_total", "Completed handshakes.", source.handshakes},
      {"failed_handshakes_total", "Failed handshakes.", source.failed_handshakes},
      {"consumed_messages_total", "Messages the application consumed.", source.consumed_messages},
      {"rejected_messages_total", "Messages the application rejected.", source.rejected_messages},
      {"failing_deliveries_total", "Reports of a message that keeps being released.",
       source.health.failing_deliveries},
      {"unacknowledged_reports", "Loss reports that wait for the application.",
       source.unacknowledged_reports},
      {"unscheduled_bytes_total", "Wire bytes that arrived without link credit.",
       source.unscheduled_bytes},
      {"lost_unscheduled_bytes_total", "Wire bytes without link credit that were trimmed or lost.",
       source.lost_unscheduled_bytes},
      {"ingress_rule_failures_total", "Times that the declared ingress rule proved missing.",
       source.ingress_rule_failures},
      {"connections", "Open connections.", source.connection_count},
      {"unconsumed_bytes", "Memory reserved for unsettled messages.", source.unconsumed_bytes},
      {"memory_budget_bytes", "The bound on unconsumed bytes.", source.memory_budget},
      {"link_estimate_bytes_per_second", "The estimated ingress capacity.", source.link_estimate},
      {"credit_granted_bytes_total", "Link credit granted.", source.credit.granted},
      {"credit_outstanding_bytes", "Link credit not yet returned.", source.credit.outstanding},
      {"credit_late_bytes_total", "Arrivals after their credit had returned.", source.credit.late}};
  for (const auto& [name, help, value] : totals) {
    builder.add_series(name, help, value);
  }
  for (const auto& [cause, value] :
       {std::pair("arrived", source.credit.arrived), std::pair("lost", source.credit.lost),
        std::pair("written_off", source.credit.written_off),
        std::pair("expired", source.credit.expired)}) {
    builder.add_series("credit_returned_bytes_total", "Link credit returned to the budget.", value,
                       {{"cause", cause}});
  }
}

void add_peer(const std::string& name, const ConnectionStatistics& source, FamilyBuilder& builder) {
  const MetricLabels labels = {{"peer", name}};
  builder.add_series("peer_connected", "1 while the peer is connected and answers.",
                     source.connected, labels);
  builder.add_series("peer_oldest_unconfirmed_seconds", "Age of the oldest unconfirmed message.",
                     convert_to_seconds(source.oldest_unconfirmed_age), labels);
  builder.add_series("peer_limiter", "1, labelled with what holds that message back.", 1,
                     {{"peer", name}, {"limiter", std::string(to_string(source.limiter))}});
  builder.add_series("peer_buffered_bytes", "Memory held for this peer's messages.",
                     source.buffered_bytes, labels);
  builder.add_series("peer_pending_messages", "Messages without an outcome.",
                     source.pending_messages, labels);
  builder.add_series("peer_pending_bytes", "The size of the messages without an outcome.",
                     source.pending_bytes, labels);
  if (!source.receiver_name.empty()) {
    builder.add_series("peer_receiver_info",
                       "1, labelled with the receiver that serves the connection.", 1,
                       {{"peer", name}, {"receiver", source.receiver_name}});
  }
  builder.add_series("peer_delivered_messages_total", "Messages delivered.",
                     source.delivered_messages, labels);
  builder.add_series("peer_rejected_messages_total", "Messages rejected.", source.rejected_messages,
                     labels);
  builder.add_series("peer_delivered_bytes_total", "Payload delivered.", source.delivered_bytes,
                     labels);
  builder.add_series("peer_reconnects_total", "Reconnects.", source.reconnects, labels);
}

void add_path(const std::string& name, const PathStatistics& path, bool is_sender,
              FamilyBuilder& builder) {
  const MetricLabels labels = {{"peer", name}, {"path", std::to_string(path.index)}};
  // Only this series has the address, so a change of address does not restart the others. A
  // sender's port is left out, since each session has another.
  MetricLabels route_labels = labels;
  route_labels.push_back({"uplink", path.uplink});
  route_labels.push_back(
      {"address", path.remote_address.substr(
                      0, is_sender ? std::string::npos : path.remote_address.rfind(':'))});
  builder.add_series("path_info", "1; the labels name the path's uplink and the peer's address.", 1,
                     route_labels);
  builder.add_series("path_usable", "1 while the path works.", path.usable, labels);
  builder.add_series("path_tcp", "1 if the path runs over TCP instead of UDP.", path.tcp, labels);
  builder.add_series("path_round_trip_seconds", "Smoothed round-trip time.",
                     convert_to_seconds(path.round_trip_time), labels);
  builder.add_series("path_packets_total", "Datagrams in this session.", path.packets, labels);
  builder.add_series("path_bytes_total", "Bytes in this session.", path.bytes, labels);
  if (is_sender) {
    builder.add_series("path_lost_packets_total", "Datagrams lost in this session.",
                       path.lost_packets, labels);
    builder.add_series("path_rate_bytes_per_second", "The estimated rate.", path.rate, labels);
    builder.add_series("path_mtu_bytes", "The confirmed MTU.", path.mtu, labels);
  }
}

/// The limiter and the paths are those of the connection with the oldest unconfirmed message.
void merge_connection(ConnectionStatistics& total, ConnectionStatistics source) {
  if (std::pair(source.oldest_unconfirmed_age, source.connected) >
      std::pair(total.oldest_unconfirmed_age, total.connected)) {
    std::swap(total, source);
  }
  total.connected = total.connected || source.connected;
  for (const auto field :
       {&ConnectionStatistics::buffered_bytes, &ConnectionStatistics::pending_messages,
        &ConnectionStatistics::pending_bytes, &ConnectionStatistics::delivered_messages,
        &ConnectionStatistics::rejected_messages, &ConnectionStatistics::delivered_bytes,
        &ConnectionStatistics::reconnects}) {
    total.*field += source.*field;
  }
}

void add_connection(Peers& peers, const std::string& name, ConnectionStatistics connection) {
  if (const auto peer = peers.find(name); peer != peers.end()) {
    merge_connection(peer->second, std::move(connection));
  } else {
    peers.emplace(name, std::move(connection));
  }
}

Peers group_connections(std::vector<ConnectionStatistics> connections) {
  Peers peers;
  for (ConnectionStatistics& connection : connections) {
    const std::string name = connection.peer_name;
    add_connection(peers, name, std::move(connection));
  }
  return peers;
}

void append_label_value(std::string_view value, std::string& text) {
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') {
      text += '\\';
    }
    text += character == '\n' ? 'n' : character;
  }
}

}  // namespace

template <typename Statistics>
std::vector<MetricFamily> MetricsCollector::build_families(Statistics statistics) {
  constexpr bool kIsSender = std::is_same_v<Statistics, SenderStatistics>;
  FamilyBuilder builder(kIsSender ? "pullwire_sender_" : "pullwire_receiver_");
  add_totals(statistics, builder);
  add_health(statistics.health, builder);
  Peers peers = group_connections(std::move(statistics.connections));
  builder.add_series("unlisted_peers", "Peers that have no series of their own.",
                     static_cast<double>(merge_unlisted_peers(peers)));
  for (const auto& [name, peer] : peers) {
    add_peer(name, peer, builder);
    for (const PathStatistics& path : peer.paths) {
      add_path(name, path, kIsSender, builder);
    }
  }
  return builder.take_families();
}

std::vector<MetricFamily> MetricsCollector::collect_families(SenderStatistics statistics) {
  return build_families(std::move(statistics));
}

std::vector<MetricFamily> MetricsCollector::collect_families(ReceiverStatistics statistics) {
  return build_families(std::move(statistics));
}

std::size_t MetricsCollector::merge_unlisted_peers(Peers& peers) {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clock_();
  std::erase_if(listed_names_, [&](const auto& entry) {
    return entry.second + kListingTimeout < now && !peers.contains(entry.first);
  });
  std::vector<Peers::iterator> unlisted_peers;
  for (auto peer = peers.begin(); peer != peers.end(); ++peer) {
    if (listed_names_.size() < max_peers_ || listed_names_.contains(peer->first)) {
      listed_names_[peer->first] = now;
    } else {
      unlisted_peers.push_back(peer);
    }
  }
  const auto get_age = [](Peers::iterator peer) { return peer->second.oldest_unconfirmed_age; };
  std::ranges::stable_sort(unlisted_peers, std::greater(), get_age);
  std::size_t late_count = 0;
  for (const Peers::iterator peer : unlisted_peers) {
    if (late_count < max_peers_ / kListedPeersPerLatePeer && get_age(peer) >= kLateAge) {
      ++late_count;
      continue;
    }
    ConnectionStatistics connection = std::move(peers.extract(peer).mapped());
    connection.paths.clear();
    connection.receiver_name.clear();
    add_connection(peers, kOtherPeers, std::move(connection));
  }
  return unlisted_peers.size() - late_count;
}

std::string format_metrics(const std::vector<MetricFamily>& families) {
  std::string text;
  for (const MetricFamily& family : families) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family.name, family.help,
                        family.is_counter() ? "counter" : "gauge");
    for (const MetricSeries& series : family.series) {
      text += family.name;
      char separator = '{';
      for (const auto& [name, value] : series.labels) {
        text += fmt::format("{}{}=\"", std::exchange(separator, ','), name);
        append_label_value(value, text);
        text += '"';
      }
      text += fmt::format("{} {}\n", series.labels.empty() ? "" : "}", series.value);
    }
  }
  return text;
}

}  // namespace pullwire
