// What all sessions and connections of one shard share.
#pragma once

#include <queue>

#include "base/audit_sink.hpp"
#include "base/random.hpp"
#include "budget/budget.hpp"
#include "handshake/session_reset.hpp"
#include "receiver/delay_reporter.hpp"
#include "receiver/delivery/delivery_queue.hpp"
#include "receiver/fleet/fleet_writer.hpp"
#include "receiver/ownership/connection_record.hpp"
#include "receiver/ownership/fenced_messages.hpp"
#include "receiver/ownership/move_admission.hpp"
#include "receiver/ownership/report_tracker.hpp"
#include "receiver/ownership/store_availability.hpp"
#include "receiver/receipts/fenced_verdicts.hpp"
#include "receiver/receipts/receipt_writer.hpp"
#include "receiver/receipts/tag_writer.hpp"
#include "receiver/sender_schedule.hpp"

namespace pullwire {

/// All sessions and connections of one sender name live on one shard.
inline std::uint32_t select_shard(std::string_view sender_name, std::size_t shard_count) {
  return static_cast<std::uint32_t>(std::hash<std::string_view>()(sender_name) % shard_count);
}

struct ShardContext {
  using RecordMap = std::map<ConnectionKey, std::shared_ptr<ConnectionRecord>>;

  const std::uint32_t shard_index;
  Budget& budget;
  MemoryLedger& memory;
  DeliveryQueue& queue;
  RandomSource& random;
  const ResetTokenIssuer& reset_tokens;
  BufferPool buffer_pool;
  const UniqueId store_id;
  const bool is_store_durable;

  /// As of the latest exchange.
  BudgetState budget_state;
  bool is_draining = false;
  StoreAvailability store_availability;
  MemberListCache member_lists;
  /// Empty unless the store is shared.
  std::optional<FleetWriter> fleet_writer;
  /// How long the latest datagram had been in the socket buffer when the previous read left it
  /// there.
  Duration socket_wait{};
  DelayReporter delay_reporter;
  MoveAdmission move_admission;

  ShardReport report;
  /// The numbers of the sessions with news for the budget.
  std::vector<std::uint32_t> changed_sessions;
  /// The numbers of the sessions that have lost a connection to a new attach.
  std::vector<std::uint32_t> replaced_sessions;
  /// When each session's next control packet is due. Outdated entries are skipped.
  std::priority_queue<std::pair<Instant, std::uint32_t>,
                      std::vector<std::pair<Instant, std::uint32_t>>, std::greater<>>
      control_schedule;

  std::map<std::string, SenderPolicy, std::less<>> policies;
  std::map<std::string, SenderRecord, std::less<>> senders;
  /// The latest ownership of each connection.
  RecordMap records;
  SenderSchedule schedule{*this};

  /// Complete messages that wait for `push_deliveries`.
  DeliveryList deliveries;
  /// Whether the queue may have gained a message since the host last asked.
  bool has_queue_changed = false;
  /// Settled ones, kept to save their allocation.
  DeliveryList spare_deliveries;
  /// Deliveries that have not come back.
  std::size_t unsettled_count = 0;
  /// The number of ReceiverConnections.
  std::size_t attached_connection_count = 0;
  std::vector<Event> events;
  /// Optional.
  AuditSink* audit = nullptr;
  ReceiptWriter receipt_writer{queue, events};
  TagWriter tag_writer{*this};
  FencedVerdicts fenced_verdicts;
  FencedMessages fenced_messages{memory};
  ReportTracker reports{[this](const std::string& sender_name) {
                          return select_shard(sender_name, budget.get_config().shard_count) ==
                                 shard_index;
                        },
                        events};
  ReceiverStatistics statistics;
  CreditStatistics unscheduled_credit;

  /// Storage for the frames being parsed and written.
  SenderPacket packet;
  OutcomesFrame outcomes;

  void push_deliveries();
  ReceiverLoad get_load(Instant now) const;
  /// Also wakes it.
  SenderRecord& find_or_create_sender(Instant now, const std::string& sender_name);
  /// Returns null if this receiver has no ownership of the connection, current or just ended.
  ConnectionRecord* find_record(const ConnectionKey& key) const;
  /// Any earlier record of `key` must have ended.
  ConnectionRecord& replace_record(SenderRecord& sender, const ConnectionKey& key,
                                   const Ownership& ownership);
  std::vector<ConnectionRecord*> list_records(const std::string& sender_name) const;
  /// Holds the record's sender while a durable store's loss of receipts is not acknowledged.
  void update_hold(ConnectionRecord& record) const;
};

}  // namespace pullwire
