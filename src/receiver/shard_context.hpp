// What all sessions of one shard share.
#pragma once

#include <queue>

#include "base/random.hpp"
#include "budget/budget.hpp"
#include "receiver/receipt_writer.hpp"

namespace pullwire {

struct ShardContext {
  Budget& budget;
  MemoryLedger& memory;
  RandomSource& random;
  BufferPool buffer_pool;
  ReceiptWriter receipt_writer;
  std::size_t kept_stream_count;

  /// As of the latest exchange.
  BudgetState budget_state;
  bool is_draining = false;
  /// How long the latest datagram had been in the socket buffer when the previous read left it
  /// there.
  Duration socket_wait{};
  ShardReport report;
  /// The numbers of the sessions with news for the budget.
  std::vector<std::uint32_t> changed_sessions;
  /// When each session's next control packet is due. Outdated entries are skipped.
  std::priority_queue<std::pair<Instant, std::uint32_t>,
                      std::vector<std::pair<Instant, std::uint32_t>>, std::greater<>>
      control_schedule;
  /// The session of the latest delay sample.
  std::uint32_t sampled_session = 0;

  DeliveryList deliveries;
  /// Settled ones, kept to save their allocation.
  DeliveryList spare_deliveries;
  /// Deliveries that have not come back.
  std::size_t unsettled_count = 0;
  std::vector<Event> events;
  ReceiverStatistics statistics;
  /// Storage for the frames being parsed and written.
  SenderPacket packet;
  OutcomesFrame outcomes;
};

}  // namespace pullwire
