// What shards and sessions measure of the ingress link.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// What a shard measured since its previous exchange with the budget.
struct LinkObservation {
  void record_arrival(Instant arrival_time) {
    if (first_arrival_time != kNever) {
      max_arrival_gap = std::max(max_arrival_gap, arrival_time - last_arrival_time);
    }
    first_arrival_time = std::min(first_arrival_time, arrival_time);
    last_arrival_time = std::max(last_arrival_time, arrival_time);
  }

  /// Wire bytes of the packets that spend credit, and of those that do not.
  std::uint64_t data_bytes = 0;
  std::uint64_t control_bytes = 0;
  /// Credit that senders have given up.
  std::uint64_t expired_bytes = 0;
  /// When the first and the last of those packets reached the host.
  Instant first_arrival_time = kNever;
  Instant last_arrival_time = Instant::min();
  /// The longest time between two of them. A pause of the whole host falls within an observation.
  Duration max_arrival_gap{};
  /// Datagrams of any kind.
  std::uint64_t read_packet_count = 0;
  std::uint64_t sent_packet_count = 0;
  /// The part of `read_packet_count` that spends credit.
  std::uint64_t data_packet_count = 0;
  /// The CPU time of the shard's thread, and the part of it that sent packets.
  Duration cpu_time{};
  Duration send_time{};
  /// The longest time for which a datagram or a timer has waited for the thread, for any reason.
  Duration max_pause{};
  /// The minimum of ShardContext::socket_wait.
  Duration min_socket_wait = Duration::max();
};

/// What a session measured since its previous update.
struct SenderSample {
  /// Identifies the sender name, so that its sessions count once. It is only compared.
  const void* sender = nullptr;
  /// The smallest PathDelay::Sample, and whether any sample was independent.
  Duration min_queue_delay = Duration::max();
  bool has_independent_delay = false;
  std::uint64_t arrived_bytes = 0;
  /// The gaps in its spending, less the gaps that reordered packets have filled.
  std::int64_t lost_bytes = 0;
  /// The same without a bound on each gap, plus the spending that was written off.
  std::int64_t missing_bytes = 0;
};

}  // namespace pullwire
