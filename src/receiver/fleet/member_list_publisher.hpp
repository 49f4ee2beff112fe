// Sends a changed member list to the connections of one session that have asked for it.
#pragma once

#include "receiver/fleet/member_list_cache.hpp"

namespace pullwire {

class ConnectionTable;

/// Each transfer has one fragment in flight, which is repeated until the sender acknowledges it.
class MemberListPublisher {
 public:
  MemberListPublisher(const MemberListCache& cache, const ConnectionTable& connections)
      : cache_(cache), connections_(connections) {}

  /// For an attached connection whose sender has the list with `digest`.
  void add_subscriber(ConnectionId connection_id, std::string group_name, std::uint64_t digest);
  /// Starts a transfer for each list that has changed. Returns when a fragment is due, or kNever.
  Instant update_transfers();
  /// Returns whether the next fragment has become due.
  bool handle_ack(const MemberListAckFrame& frame);
  /// Writes one fragment. Requires that `update_transfers` has returned at most `now`.
  void write_fragment(Instant now, Duration round_trip_time, ByteWriter& writer);

 private:
  struct Subscriber {
    ConnectionId connection_id = 0;
    std::string group_name;
    /// Of the list that the sender has, or will have after the transfer.
    std::uint64_t digest = 0;
    std::uint64_t transfer_number = 0;
    /// Null between transfers.
    std::shared_ptr<const CachedMemberList> list;
    std::uint32_t acked_size = 0;
    Instant send_time = kNever;
  };

  const MemberListCache& cache_;
  const ConnectionTable& connections_;
  std::vector<Subscriber> subscribers_;
  /// Set while no transfer is running: the generation of the cache that every subscriber has.
  std::optional<std::uint64_t> published_generation_;
};

}  // namespace pullwire
