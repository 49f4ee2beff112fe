// Snapshots of counters. Counters are cumulative since `open` unless stated.
#pragma once

#include <string>
#include <vector>

#include "pullwire/types.hpp"

namespace pullwire {

/// What holds back a connection's oldest unconfirmed message.
enum class Limiter : std::uint8_t {
  none,
  application,
  memory,
  link_budget,
  uplink,
  no_path,
  storage,
};

PULLWIRE_API std::string_view to_string(Limiter limiter);

/// Counters cover the current session. `rate`, `mtu` and `lost_packets` are known to the sender.
struct PathStatistics {
  std::uint32_t index = 0;
  std::string remote_address;
  bool usable = false;
  Duration round_trip_time{};
  std::uint64_t rate = 0;
  std::uint32_t mtu = 0;
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
  std::uint64_t lost_packets = 0;
  /// Sender: the interface that the path leaves through, or else its uplink's `local_address`.
  std::string uplink;
  /// Whether the path runs over TCP instead of UDP.
  bool tcp = false;
};

/// One connection, as seen from either end. At a receiver, `buffered_bytes`, `reconnects` and the
/// delivered and rejected counts cover the peer's name, and appear in only one of its connections.
///
/// `pending_messages`, `pending_bytes` and `oldest_unconfirmed_age` describe the sender's whole
/// backlog for the connection: in memory, in its outbox, and in its InputBacklog. A receiver has
/// them from the sender's latest report.
struct ConnectionStatistics {
  std::string peer_name;
  /// False while the peer does not answer. In a Group, also while another member serves the
  /// connection.
  bool connected = false;
  Limiter limiter = Limiter::none;
  /// With a directory outbox, it continues across restarts of the sender.
  Duration oldest_unconfirmed_age{};
  /// Sender: bytes that count against `send_buffer`. Receiver: reserved bytes of this name.
  std::uint64_t buffered_bytes = 0;
  std::uint64_t pending_messages = 0;
  std::uint64_t delivered_messages = 0;
  std::uint64_t rejected_messages = 0;
  std::uint64_t delivered_bytes = 0;
  std::uint64_t reconnects = 0;
  std::vector<PathStatistics> paths;
  /// The sizes of the pending messages, with their headers.
  std::uint64_t pending_bytes = 0;
  /// The part of the oldest message's age since the running sender accepted or recovered it.
  Duration oldest_queued_age{};
  /// Sender: the primary, standby or member that serves the connection. Empty if none answers.
  std::string receiver_name;
  /// Receiver: the `MessageId::stream_id` of the sender's new messages.
  StreamId stream_id;
};

/// Link credit in wire bytes:
/// `granted == arrived + lost + written_off + expired + outstanding`.
struct CreditStatistics {
  std::uint64_t granted = 0;
  std::uint64_t arrived = 0;
  std::uint64_t lost = 0;
  std::uint64_t written_off = 0;
  std::uint64_t expired = 0;
  std::uint64_t outstanding = 0;
  /// Arrived after being counted as lost or written off; not part of the equation.
  std::uint64_t late = 0;
};

struct HealthStatistics {
  /// The first expiry in this endpoint's certificate chain, in seconds since 1970.
  std::int64_t certificate_expiry_time = 0;
  /// Whether an EventKind::storage_failed still lacks its EventKind::storage_recovered.
  bool storage_failing = false;
  /// Counts EventKind::storage_failed, EventKind::storage_damaged and failures of the audit log.
  std::uint64_t storage_faults = 0;
  /// Counts EventKind::delivery_failing.
  std::uint64_t failing_deliveries = 0;
};

struct SenderStatistics {
  std::uint64_t packets_sent = 0;
  std::uint64_t packets_received = 0;
  std::uint64_t invalid_packets = 0;
  std::uint64_t retransmitted_bytes = 0;
  std::vector<ConnectionStatistics> connections;
  HealthStatistics health;
};

struct ReceiverStatistics {
  std::uint64_t packets_received = 0;
  std::uint64_t packets_sent = 0;
  std::uint64_t invalid_packets = 0;
  std::uint64_t trimmed_packets = 0;
  std::uint64_t socket_drops = 0;
  std::uint64_t revocations = 0;
  std::uint64_t handshakes = 0;
  std::uint64_t failed_handshakes = 0;
  std::uint64_t consumed_messages = 0;
  std::uint64_t rejected_messages = 0;
  std::uint64_t connection_count = 0;
  /// Reserved for messages that are partial, queued or held by the application.
  std::uint64_t unconsumed_bytes = 0;
  /// The maximum of `unconsumed_bytes` since the previous snapshot.
  std::uint64_t peak_unconsumed_bytes = 0;
  std::uint64_t memory_budget = 0;
  /// The estimated rate that both the link and the I/O threads carry; at most `link_rate`.
  std::uint64_t link_estimate = 0;
  CreditStatistics credit;
  /// Empty unless requested.
  std::vector<ConnectionStatistics> connections;
  HealthStatistics health;
  /// Reports of EventKind::receipts_lost and EventKind::outbox_behind.
  std::uint64_t unacknowledged_reports = 0;
  /// Wire bytes that were sent without link credit: those that arrived, and those that did not.
  std::uint64_t unscheduled_bytes = 0;
  std::uint64_t lost_unscheduled_bytes = 0;
  /// Counts EventKind::ingress_rule_missing.
  std::uint64_t ingress_rule_failures = 0;
};

}  // namespace pullwire
