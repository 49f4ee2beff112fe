// What all connections of one sender share.
#pragma once

#include <array>
#include <memory>
#include <set>

#include "base/pause_tracker.hpp"
#include "base/storage_health.hpp"
#include "sender/congestion/uplink_controller.hpp"
#include "sender/handshake_queue.hpp"
#include "sender/handshake_slots.hpp"
#include "sender/messages/outbox_writer.hpp"
#include "sender/poll_schedule.hpp"
#include "sender/sender_config.hpp"
#include "store/outbox/outbox_clock.hpp"

namespace pullwire {

struct UplinkState {
  UplinkConfig config;
  std::unique_ptr<UplinkController> controller = make_uplink_controller();
  /// When the latest outage of a path on it was noticed, and whether nothing has arrived since.
  Instant outage_time = Instant::min();
  bool is_down = false;
};

/// The terms of `Outbox::max_size`.
struct OutboxSpace {
  std::uint64_t max_size = 0;
  /// Of all names in the outbox, without the messages that are not stored yet.
  std::uint64_t usage = 0;
  std::uint64_t connection_count = 0;
  /// The sum of `SendBudget::get_outbox_share`.
  std::uint64_t total_share = 0;
  /// How many connections wait for EventKind::writable.
  std::uint64_t blocked_count = 0;
};

/// Returns `time` as a `StoredMessage::expiry_time`.
inline std::uint64_t to_expiry_time(std::chrono::system_clock::time_point time) {
  return to_microseconds(std::max<Duration>(time.time_since_epoch(), 1us));
}

struct SenderContext {
  RandomSource& random;
  ClientHandshakeFactory& handshakes;
  std::uint64_t max_message_size;
  bool is_durable;
  UniqueId instance_id;
  /// The name in the sender's certificate.
  std::string sender_name;
  /// The `log_id` of an outbox in memory is `instance_id`.
  OutboxIdentity outbox_identity;
  OutboxClock outbox_clock;
  bool has_increasing_tags = true;
  bool has_explicit_acknowledgement = false;
  /// Returns whether every message is flagged while an `outbox_behind` is unacknowledged. Tags do
  /// not tell the resubmissions then, but the application can tell when they are over.
  bool flags_until_acknowledgement() const {
    return !has_increasing_tags && has_explicit_acknowledgement && is_durable;
  }
  /// Whether a connection of this outbox attached in an earlier start, and was never behind.
  bool had_attached = false;
  /// The streams that the outbox had at its opening, of all connections.
  std::set<StreamId> recovered_stream_ids;

  /// By `Route::socket_index`; null where there is none.
  std::array<std::shared_ptr<UplinkState>, kMaxPathCount> uplinks;
  /// How many sessions had data to send in the previous poll.
  std::uint32_t backlogged_count = 0;
  /// How late first handshakes and the polls of a FailoverDetector were answered, and how late the
  /// sender's own timers ran.
  PauseTracker reply_delays;
  HandshakeSlots handshake_slots;
  /// Whether a connection that is not attached has messages. They may depend on any handshake, such
  /// as that of lane 0 or of a StandbySession.
  bool has_detached_messages = false;
  IdleBudget idle_budget;
  HandshakeQueue handshake_queue{false};
  HandshakeQueue backup_handshake_queue{true};
  PollSchedule poll_schedule;
  OutboxWriter outbox;
  /// False only if `MessageLedger::may_need_read` is false for every connection.
  bool may_need_read = true;
  OutboxSpace outbox_space;
  StorageHealth storage_health;
  AuditSink* audit = nullptr;
  /// Null if all addresses are numeric and no group has lanes.
  AddressResolver* resolver = nullptr;
  bool is_closed = false;
  /// Whether one is open. Until then, nothing is held back for the high class.
  bool has_urgent_lane = false;
  /// Whether a connection is diagnostic. Paths then search for their MTU without carrying data.
  bool is_diagnostic = false;
  /// For RevertGuard: the latest evidence of a revert of the sender's memory, and the start of the
  /// latest session.
  Instant revert_time = Instant::min();
  Instant session_start_time = Instant::min();

  std::vector<Completion::Data> completions;
  std::vector<Event> events;
  SenderStatistics statistics;
  /// Storage for the packet being parsed.
  ReceiverPacket packet;
  WallClock read_wall_clock;

  HandshakeQueue& get_handshake_queue(bool is_backup) {
    return is_backup ? backup_handshake_queue : handshake_queue;
  }
  /// Requires every connection of each group to be verified at or after `time`.
  void suspect_revert(Instant time) {
    revert_time = std::max(revert_time, time);
    poll_schedule.request_full_poll();
  }
  /// Like `suspect_revert`, but an ack that was read at `now` verifies nothing.
  void record_revert(Instant now) { suspect_revert(now + Duration(1)); }
  std::uint64_t read_expiry_clock() const { return to_expiry_time(read_wall_clock()); }
};

}  // namespace pullwire
