// What the gateway and aggregator applications record about a run.
//
// Every record is trivially copyable, names its own subject and is all zero while unused, so it
// can live in a RecordFile or in a std::vector, in any order. Several records about one subject
// (from a standby, a restarted process or another machine) are merged by the checker.
//
// Times are nanoseconds from t=0 on the clock of the run: the checker undoes time dilation.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/record/histogram.hpp"
#include "lab/record/reconnects.hpp"
#include "pullwire/types.hpp"

namespace pullwire::lab {

/// The length of a timeline interval in scenario time.
inline constexpr std::int64_t kSampleIntervalNs = 100'000'000;

/// `index` counts the messages from one gateway to one aggregator in send order, from 0.
struct MessageKey {
  std::uint32_t gateway = 0;
  std::uint32_t aggregator = 0;
  std::uint32_t index = 0;
  auto operator<=>(const MessageKey&) const = default;
};

enum class RecordedOutcome : std::uint8_t { none, delivered, rejected, not_delivered, unknown };

RecordedOutcome to_recorded_outcome(Outcome outcome);

/// A gateway's record of one message. Write one for every scheduled message, sent or not.
struct SendRecord {
  MessageKey key;
  std::uint32_t size = 0;
  std::int64_t due_ns = 0;
  std::int64_t accepted_ns = 0;   ///< Valid if `accepted`.
  std::int64_t confirmed_ns = 0;  ///< The time of the first outcome; valid if there is one.
  bool used = false;
  bool accepted = false;
  RecordedOutcome outcome = RecordedOutcome::none;
  bool conflicting_outcome = false;
  /// For the gateway's own restart: the outbox reported the message as stored; a kill destroyed
  /// the transport's copy and the gateway does not resubmit it.
  bool stored = false;
  bool abandoned = false;
  /// Whether the message was reported as `unknown` and with `outcome`, as a stale disk can cause.
  bool has_unknown_repeat = false;

  static SendRecord create(MessageKey key, std::uint32_t size, std::int64_t due_ns) {
    return {.key = key, .size = size, .due_ns = due_ns, .used = true};
  }
  /// The transport took the message from the application.
  void record_acceptance(std::int64_t now_ns);
  /// May be called again for an outcome that is reported again after a restart.
  void record_outcome(std::int64_t now_ns, RecordedOutcome reported);
};

/// An aggregator's record of one message. Its methods may be called concurrently from several
/// threads or processes, and leave a consistent record if the caller is killed at any point.
struct ReceiveRecord {
  MessageKey key;
  /// Orders first hand-overs with equal `handed_ns`.
  std::uint32_t handed_rank = 0;
  std::int64_t handed_ns = 0;  ///< The first hand-over; valid if `get_handed_count() > 0`.
  std::int64_t taken_ns = 0;   ///< Valid if `decision` is not `none`.
  std::uint16_t unflagged_count = 0;
  std::uint16_t redelivered_count = 0;
  std::uint16_t applied_count = 0;
  RecordedOutcome decision = RecordedOutcome::none;
  bool unflagged_repeat = false;
  bool bad_payload = false;

  std::uint32_t get_handed_count() const { return unflagged_count + redelivered_count; }
  /// `rank` is a running count of the caller's hand-overs.
  void record_hand_over(MessageKey message, std::int64_t now_ns, std::uint32_t rank,
                        bool redelivered, bool payload_ok);
  /// Call just before consume() (`delivered`), reject() (`rejected`) or the commit of a receipt.
  /// Only the first call has an effect.
  void record_decision(std::int64_t now_ns, RecordedOutcome outcome);
  /// One effect on the application's ledger.
  void record_application();
  /// Counts an effect unless the ledger already has one, atomically. Returns true if it counted.
  bool record_application_once();
};

/// The rows of one message that one read of a SQL ledger found. Each read also has a record with
/// `row_count` 0, so that the read of an empty table is known.
struct LedgerCount {
  /// The aggregator, or 0 for a group.
  std::uint32_t ledger = 0;
  MessageKey key;
  std::int64_t read_ns = 0;  ///< When the read began.
  std::uint16_t row_count = 0;
};

/// Measurements of one aggregator during one interval. Each writer fills in only what it knows;
/// the counts of samples with equal `interval` and `aggregator` are added, and the maximum is
/// taken of `ingress_queue_max_ns`, `unconsumed_bytes` and `rss_bytes`.
struct TimelineSample {
  /// Covers scenario time `[interval, interval + 1) * kSampleIntervalNs`.
  std::uint32_t interval = 0;
  std::uint32_t aggregator = 0;
  std::uint64_t ingress_packets = 0;
  std::uint64_t ingress_bytes = 0;
  /// Drops and trims at the ingress buffer.
  std::uint64_t buffer_drops = 0;
  /// With `ingress_rule`, those of unscheduled packets, which `buffer_drops` excludes.
  std::uint64_t unscheduled_drops = 0;
  /// Drops at the aggregator's sockets.
  std::uint64_t socket_drops = 0;
  std::uint64_t ingress_queue_max_ns = 0;
  std::uint64_t unconsumed_bytes = 0;
  std::uint64_t rss_bytes = 0;
  /// The process's user and system time within the interval.
  std::uint64_t cpu_ns = 0;
  /// Hand-overs whose payload names no message of the run. Each is a violation.
  std::uint64_t unidentified_messages = 0;
  /// Handshakes that the aggregator completed, whether or not it then attached the sender.
  std::uint64_t handshakes = 0;
};

/// Totals of one gateway process. A process that hosts several gateways writes one record.
struct GatewayTotals {
  /// User and system time since t=0. Added over records.
  std::uint64_t cpu_ns = 0;
  /// Sessions lost after having been established. Added over records.
  std::uint64_t reconnects = 0;
  /// The longest time from a gateway's start to the first session of one of its connections.
  std::int64_t max_connect_ns = 0;
  std::uint64_t max_rss_bytes = 0;
  /// The largest amount of unconfirmed data on one connection.
  std::uint64_t max_send_buffer_bytes = 0;
  /// The gateway whose connection had `max_send_buffer_bytes`.
  std::uint32_t gateway = 0;
  /// From a message's due time until the load generator noticed it, without back-pressure,
  /// pauses and downtime.
  Histogram lateness;
};

/// One element of the RunControl file, which the checker does not read.
struct ControlSlot {
  std::int64_t value = 0;
  bool is_ready = false;
  bool is_finished = false;
};

struct Records {
  std::vector<SendRecord> sends;
  std::vector<ReceiveRecord> receives;
  std::vector<TimelineSample> samples;
  std::vector<GatewayTotals> gateways;
  std::vector<LedgerCount> ledger_counts;
  std::vector<ReconnectSample> reconnects;
};

}  // namespace pullwire::lab
